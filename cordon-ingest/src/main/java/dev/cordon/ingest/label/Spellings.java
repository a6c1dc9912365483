package dev.cordon.ingest.label;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The texts that undoing notations in any order gives, breadth first. */
final class Spellings {
    private static final int MAX_COUNT = 128;
    private static final long MAX_TOTAL_LENGTH = 64 << 20;

    private final Set<String> known = new HashSet<>();
    /** The results of {@link Escapes#maskLetters}, which are not decoded further. */
    private final Set<String> masked = new HashSet<>();

    /** The results of {@link PossibleValues}, which are not decoded further either. */
    private final Map<String, PossibleValues.Reading> readingsByText = new HashMap<>();

    private final Queue<String> pending = new ArrayDeque<>();
    private final boolean isValue;
    private long totalLength;
    private boolean isIncomplete;

    /** @param isValue as in {@link Escapes#listDecodings} */
    Spellings(String original, boolean isValue) {
        this.isValue = isValue;
        known.add(original);
    }

    void addDecodings(String spelling) {
        if (masked.contains(spelling) || (readingsByText.containsKey(spelling) && !known.contains(spelling))) {
            return;
        }
        Escapes.maskLetters(spelling, isValue).filter(masked::add).ifPresent(pending::add);
        isIncomplete = isIncomplete || Escapes.isUndecodable(spelling);
        for (String decoded : Escapes.listDecodings(spelling, isValue)) {
            if (known.contains(decoded)) {
                continue;
            }
            if (known.size() == MAX_COUNT || totalLength > MAX_TOTAL_LENGTH) {
                isIncomplete = true;
            } else {
                known.add(decoded);
                pending.add(decoded);
                totalLength += decoded.length();
            }
        }
        if (isValue) {
            PossibleValues.listReadings(spelling)
                    .filter(reading -> readingsByText.putIfAbsent(reading.text(), reading) == null)
                    .forEach(reading -> pending.add(reading.text()));
        }
    }

    boolean isOwnValueOnly(String spelling) {
        return readingsByText.get(spelling) instanceof PossibleValues.Reading reading
                && reading.isOwnValueOnly()
                && !known.contains(spelling);
    }

    /** Returns null when no spelling remains. */
    @Nullable
    String pollSpelling() {
        return pending.poll();
    }

    /** Whether the text may have a spelling that was not produced. */
    boolean isIncomplete() {
        return isIncomplete;
    }
}
