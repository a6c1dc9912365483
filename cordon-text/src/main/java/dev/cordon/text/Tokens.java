package dev.cordon.text;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Locale;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The tokens of one text, as a read-only list that belongs to one thread. A token's string is created when it is first
 * read, so a loop that {@link TokenSkipping skips} it never pays for it.
 */
public final class Tokens extends AbstractList<String> implements RandomAccess {
    private static final int MAX_PROBE_COUNT = 64;

    private final int size;
    private final String text;
    /** The start and the end in {@link #text} of each token. Empty if the tokens were given as strings. */
    private final int[] bounds;

    private final boolean isAscii;
    private @Nullable String @Nullable [] strings;
    private boolean hasAllStrings;
    private char @Nullable [] fingerprints;
    private @Nullable FingerprintUnion union;
    /** As they are, and in lower case; 0 until they are counted. */
    private final int[] distinctCounts = new int[2];

    Tokens(String text, int[] bounds, boolean isAscii) {
        size = bounds.length / 2;
        this.text = text;
        this.bounds = bounds;
        this.isAscii = isAscii;
    }

    /** Keeps {@code strings}, which nobody may modify afterwards. */
    Tokens(String[] strings) {
        size = strings.length;
        text = "";
        bounds = new int[0];
        isAscii = false;
        this.strings = strings;
        hasAllStrings = true;
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public String get(int index) {
        return getElement(Objects.checkIndex(index, size));
    }

    /** As {@link #get}, but throws what an array throws. */
    public String getElement(int index) {
        @Nullable String[] known = getStrings();
        String token = known[index];
        if (token == null) {
            token = createString(index);
            known[index] = token;
        }
        return token;
    }

    @Override
    public Iterator<String> iterator() {
        return new Cursor();
    }

    @Override
    public Object[] toArray() {
        return Arrays.copyOf(getAllStrings(), size, Object[].class);
    }

    /** Returns the tokens in an array that later calls also return. */
    @SuppressWarnings("NullAway")
    String[] getAllStrings() {
        @Nullable String[] known = getStrings();
        for (int index = 0; !hasAllStrings && index < size; index++) {
            if (known[index] == null) {
                known[index] = createString(index);
            }
        }
        hasAllStrings = true;
        return known;
    }

    /** Whether the tokens were cut from a text that has only ASCII characters. */
    boolean isAscii() {
        return isAscii;
    }

    /** Returns the first index from {@code from} on whose fingerprint is in one of the three sets, or {@code end}. */
    int findCandidate(int from, int end, String constants, long[] firstKeys, long[] secondKeys) {
        if (union == null) {
            union = new FingerprintUnion();
        }
        long[] bits = union.combineSets(constants, firstKeys, secondKeys);
        char[] known = fingerprints != null ? fingerprints : computeFingerprints();
        int index = from;
        while (index < end && !Fingerprints.containsFingerprint(bits, known[index])) {
            index++;
        }
        return index;
    }

    /** Counts the distinct tokens, which must be {@link #isAscii ASCII}, without creating their strings. */
    int countDistinct(boolean ignoresCase) {
        int kind = ignoresCase ? 1 : 0;
        if (distinctCounts[kind] == 0) {
            AsciiBuffer buffer = AsciiBuffer.loadAsciiText(text);
            int count = countDistinctBytes(ignoresCase ? buffer.copyLowerCase(text.length()) : buffer.getBytes());
            distinctCounts[kind] = count >= 0 ? count : countDistinctStrings(ignoresCase);
        }
        return distinctCounts[kind];
    }

    /** Returns -1 where too many hash codes collide. */
    private int countDistinctBytes(byte[] bytes) {
        // A slot holds the index of a token's end in bounds, which is never 0.
        int[] slots = new int[4 * Integer.highestOneBit(size | 1)];
        int[] offsets = bounds;
        int count = 0;
        for (int endIndex = 1; endIndex < offsets.length; endIndex += 2) {
            int start = offsets[endIndex - 1];
            int end = offsets[endIndex];
            int hash = hashToken(bytes, start, end);
            for (int probeCount = 0; ; probeCount++) {
                int slot = (hash + probeCount) & (slots.length - 1);
                int other = slots[slot];
                if (other == 0) {
                    slots[slot] = endIndex;
                    count++;
                    break;
                }
                if (areEqual(bytes, start, end - start, offsets[other - 1], offsets[other] - offsets[other - 1])) {
                    break;
                }
                if (probeCount == MAX_PROBE_COUNT) {
                    return -1;
                }
            }
        }
        return count;
    }

    private static int hashToken(byte[] bytes, int start, int end) {
        long mask = getWordMask(end - start);
        long head = AsciiBuffer.readWord(bytes, start) & mask;
        long tail = AsciiBuffer.readWord(bytes, Math.max(start, end - Long.BYTES)) & mask;
        long hash = head * 0x9e3779b97f4a7c15L + tail * 0xc2b2ae3d27d4eb4fL + (end - start);
        return (int) ((hash ^ hash >>> 32) * 0x9e3779b97f4a7c15L >>> 40);
    }

    private static boolean areEqual(byte[] bytes, int start, int length, int otherStart, int otherLength) {
        if (length != otherLength) {
            return false;
        }
        int tail = Math.max(0, length - Long.BYTES);
        long difference = (AsciiBuffer.readWord(bytes, start) ^ AsciiBuffer.readWord(bytes, otherStart))
                | (AsciiBuffer.readWord(bytes, start + tail) ^ AsciiBuffer.readWord(bytes, otherStart + tail));
        return (difference & getWordMask(length)) == 0
                && (length <= 2 * Long.BYTES
                        || Arrays.equals(bytes, start, start + length, bytes, otherStart, otherStart + length));
    }

    /** The bits of the first {@code length} bytes of a word. Two shifts can move 64 bits. */
    private static long getWordMask(int length) {
        int halfShift = 4 * Math.min(length, Long.BYTES);
        return ~(-1L << halfShift << halfShift);
    }

    private int countDistinctStrings(boolean ignoresCase) {
        Set<String> distinct = new HashSet<>();
        forEach(token -> distinct.add(ignoresCase ? token.toLowerCase(Locale.ROOT) : token));
        return distinct.size();
    }

    private @Nullable String[] getStrings() {
        if (strings == null) {
            strings = new String[size];
        }
        return strings;
    }

    private String createString(int index) {
        int start = bounds[2 * index];
        int end = bounds[2 * index + 1];
        return start == end ? "" : text.substring(start, end);
    }

    private char[] computeFingerprints() {
        char[] computed;
        if (isAscii) {
            computed = Fingerprints.computeFingerprints(
                    AsciiBuffer.loadAsciiText(text).getBytes(), bounds);
        } else {
            computed = new char[size];
            for (int index = 0; index < size; index++) {
                computed[index] = bounds.length == 0
                        ? Fingerprints.computeFingerprint(getElement(index))
                        : Fingerprints.computeFingerprint(text, bounds[2 * index], bounds[2 * index + 1]);
            }
        }
        fingerprints = computed;
        return computed;
    }

    private final class Cursor implements Iterator<String>, TokenCursor {
        private int position;

        @Override
        public boolean hasNext() {
            return position < size;
        }

        @Override
        public String next() {
            if (position >= size) {
                throw new NoSuchElementException();
            }
            return getElement(position++);
        }

        @Override
        public Tokens findTokens() {
            return Tokens.this;
        }

        @Override
        public int getPosition() {
            return position;
        }

        @Override
        public void skipTokens(int count) {
            position += count;
        }
    }
}
