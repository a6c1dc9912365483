package dev.cordon.api;

import java.io.IOException;
import java.io.Reader;
import java.util.ArrayDeque;
import java.util.Deque;

/** Remembers which lines start with a quote, since the CSV parser reports {@code " "} and a blank line alike. */
final class LeadingQuotes extends Reader {
    private final Reader input;
    private final Deque<Long> positions = new ArrayDeque<>();
    private long position;
    private char previous = '\n';

    LeadingQuotes(Reader input) {
        this.input = input;
    }

    @Override
    public int read(char[] target, int offset, int length) throws IOException {
        int count = input.read(target, offset, length);
        for (int index = offset; index < offset + count; index++, position++) {
            if (target[index] == '"' && (previous == '\n' || previous == '\r')) {
                positions.add(position);
            }
            previous = target[index];
        }
        return count;
    }

    /** Forgets the earlier lines, so {@code lineStart} must not decrease. */
    boolean startsWithQuote(long lineStart) {
        while (!positions.isEmpty() && positions.getFirst() < lineStart) {
            positions.removeFirst();
        }
        return !positions.isEmpty() && positions.getFirst() == lineStart;
    }

    @Override
    public void close() throws IOException {
        input.close();
    }
}
