package dev.cordon.text;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Cuts ASCII text as a function that has a {@link TokenizerProof} does. */
final class CharacterMapping {
    /** In the table, for a character that ends a word. Any other entry is what a word has in place of its index. */
    static final char SEPARATOR = 0x80;

    private static final int MAX_CACHED_COUNT = 1024;
    private static final Map<String, CharacterMapping> MAPPINGS = new ConcurrentHashMap<>();

    private final String table;
    private final ByteRanges wordCharacters;
    private final boolean keepsCharacters;
    private final boolean lowersCase;

    private CharacterMapping(String table) {
        this.table = table;
        wordCharacters = new ByteRanges(character -> table.charAt(character) != SEPARATOR);
        keepsCharacters = mapsAs(table, character -> character);
        lowersCase = mapsAs(table, Character::toLowerCase);
    }

    static CharacterMapping getMapping(String table) {
        if (MAPPINGS.size() >= MAX_CACHED_COUNT) {
            MAPPINGS.clear();
        }
        return MAPPINGS.computeIfAbsent(table, CharacterMapping::new);
    }

    private static boolean mapsAs(String table, IntUnaryOperator function) {
        return IntStream.range(0, CharacterSet.SIZE)
                .allMatch(
                        index -> table.charAt(index) == SEPARATOR || table.charAt(index) == function.applyAsInt(index));
    }

    /** Returns null unless {@code text} is ASCII, and {@link AsciiBuffer} accepts it. */
    @Nullable
    @SuppressWarnings("deprecation") // That constructor widens bytes without a charset, and is right for ASCII.
    Tokens cutTokens(String text) {
        if (!(AsciiBuffer.loadText(text) instanceof AsciiBuffer buffer) || buffer.getWideCount() > 0) {
            return null;
        }
        int length = text.length();
        int[] bounds = ByteRanges.listRuns(wordCharacters.markMembers(buffer, length));
        // A token that spans the whole text must not be that object.
        if (keepsCharacters && bounds.length > 2) {
            return new Tokens(text, bounds, true);
        }
        byte[] mapped = lowersCase ? buffer.copyLowerCase(length) : mapCharacters(buffer.getBytes(), length);
        return new Tokens(new String(mapped, 0, 0, length), bounds, true);
    }

    private byte[] mapCharacters(byte[] bytes, int length) {
        byte[] mapped = new byte[length];
        for (int index = 0; index < length; index++) {
            mapped[index] = (byte) (table.charAt(bytes[index]) & ~SEPARATOR);
        }
        return mapped;
    }
}
