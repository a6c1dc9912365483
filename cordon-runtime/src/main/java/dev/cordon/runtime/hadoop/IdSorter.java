package dev.cordon.runtime.hadoop;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Stable sorts of IDs. */
public final class IdSorter {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final int INSERTION_SORT_LIMIT = 12;
    private static final int RADIX_SORT_MINIMUM = 128;
    private static final int MAX_DIGIT_BITS = 11;

    /** Keys with a longer common prefix are compared, which bounds the recursion. */
    private static final int MAX_RADIX_DEPTH = 64;

    private final int[] ids;
    private final int[] scratchIds;

    /** For each index of the range being sorted: the leading bits that vary between its keys, and then the index. */
    private final long[] packedKeys;

    private final long[] scratchKeys;
    private final WordReader words;
    private final IdComparator comparator;

    interface IdComparator {
        int compare(int firstId, int secondId);
    }

    private interface WordReader {
        /** Returns eight bytes of the key from offset {@code depth} on, as an unsigned number. */
        long readWord(int id, int depth);
    }

    private IdSorter(int[] ids, WordReader words, IdComparator comparator) {
        this.ids = ids;
        this.words = words;
        this.comparator = comparator;
        scratchIds = new int[ids.length];
        packedKeys = new long[ids.length];
        scratchKeys = new long[ids.length];
    }

    /** Radix-sorts integer or text keys. */
    public static void sortNaturally(EntryTable keys, EntryKind kind, int[] ids) {
        EntryRef key = new EntryRef();
        EntryRef other = new EntryRef();
        IdComparator comparator = kind.hasSymbols()
                ? (first, second) -> KeyOrder.compareBytes(keys.getEntry(first, key), keys.getEntry(second, other))
                : (first, second) -> Long.compare(keys.getEntry(first, key).value, keys.getEntry(second, other).value);
        new IdSorter(ids, (id, depth) -> readPrefix(kind, keys.getEntry(id, key), depth), comparator)
                .sortRange(0, ids.length, 0);
    }

    /** Sorts {@code ids} by {@code values[id]}. */
    public static void sortByValue(int[] ids, long[] values) {
        new IdSorter(
                        ids,
                        (id, depth) -> depth == 0 ? values[id] ^ Long.MIN_VALUE : 0,
                        (first, second) -> Long.compare(values[first], values[second]))
                .sortRange(0, ids.length, 0);
    }

    static void mergeSort(int[] ids, int from, int to, int[] scratch, IdComparator comparator) {
        if (to - from <= INSERTION_SORT_LIMIT) {
            for (int next = from + 1; next < to; next++) {
                int id = ids[next];
                int index = next;
                for (; index > from && comparator.compare(ids[index - 1], id) > 0; index--) {
                    ids[index] = ids[index - 1];
                }
                ids[index] = id;
            }
            return;
        }
        int middle = (from + to) >>> 1;
        mergeSort(ids, from, middle, scratch, comparator);
        mergeSort(ids, middle, to, scratch, comparator);
        if (comparator.compare(ids[middle - 1], ids[middle]) <= 0) {
            return;
        }
        System.arraycopy(ids, from, scratch, from, middle - from);
        int left = from;
        int right = middle;
        for (int index = from; left < middle; index++) {
            boolean takesLeft = right == to || comparator.compare(scratch[left], ids[right]) <= 0;
            ids[index] = takesLeft ? scratch[left++] : ids[right++];
        }
    }

    /** Sorts by the bits that vary within 16 bytes from offset {@code depth}; a decimal digit has only four. */
    private void sortRange(int from, int to, int depth) {
        if (to - from <= INSERTION_SORT_LIMIT || depth >= MAX_RADIX_DEPTH) {
            mergeSort(ids, from, to, scratchIds, comparator);
            return;
        }
        // One loop in each method, since the JIT compiles a method again for each of its long loops.
        long highMask = readWords(from, to, depth, packedKeys);
        long lowMask = readWords(from, to, depth + Long.BYTES, scratchKeys);
        int indexBits = Integer.SIZE - Integer.numberOfLeadingZeros(to - from);
        int excessBits = Math.max(0, Long.bitCount(highMask) + Long.bitCount(lowMask) + indexBits - (Long.SIZE - 1));
        highMask = clearLowestBits(highMask, excessBits - Long.bitCount(lowMask));
        lowMask = clearLowestBits(lowMask, excessBits);
        packKeys(from, to, highMask, lowMask, indexBits);
        sortPackedKeys(from, to, indexBits, Long.bitCount(highMask) + Long.bitCount(lowMask));
        permuteIds(from, to, indexBits);
        // Within a tie fewer bits vary, so the bits that were dropped get their turn.
        sortTies(from, to, indexBits, excessBits > 0 ? depth : depth + 2 * Long.BYTES);
    }

    /** Returns the bits that vary between the words. */
    private long readWords(int from, int to, int depth, long[] target) {
        long mask = 0;
        for (int index = from; index < to; index++) {
            target[index] = words.readWord(ids[index], depth);
            mask |= target[index] ^ target[from];
        }
        return mask;
    }

    private static long clearLowestBits(long mask, int count) {
        return count >= Long.SIZE ? 0 : Long.expand(-1L << Math.max(0, count), mask);
    }

    private void packKeys(int from, int to, long highMask, long lowMask, int indexBits) {
        int lowBits = Long.bitCount(lowMask);
        for (int index = from; index < to; index++) {
            long bits =
                    Long.compress(packedKeys[index], highMask) << lowBits | Long.compress(scratchKeys[index], lowMask);
            packedKeys[index] = bits << indexBits | (index - from);
        }
    }

    private void permuteIds(int from, int to, int indexBits) {
        System.arraycopy(ids, from, scratchIds, from, to - from);
        for (int index = from; index < to; index++) {
            ids[index] = scratchIds[from + (int) (packedKeys[index] & ((1L << indexBits) - 1))];
        }
    }

    private void sortTies(int from, int to, int indexBits, int depth) {
        for (int start = from, end; start < to; start = end) {
            end = start + 1;
            while (end < to && (packedKeys[end] ^ packedKeys[start]) >>> indexBits == 0) {
                end++;
            }
            if (end - start > 1) {
                sortRange(start, end, depth);
            }
        }
    }

    private void sortPackedKeys(int from, int to, int firstBit, int bitCount) {
        if (to - from < RADIX_SORT_MINIMUM) {
            Arrays.sort(packedKeys, from, to);
            return;
        }
        int passCount = Math.ceilDiv(bitCount, Math.min(MAX_DIGIT_BITS, firstBit));
        long[] source = packedKeys;
        long[] target = scratchKeys;
        for (int pass = 0; pass < passCount; pass++) {
            int digitBits = Math.ceilDiv(bitCount, passCount);
            distribute(source, target, from, to, Math.min(Long.SIZE - 1, firstBit + pass * digitBits), digitBits);
            long[] sorted = target;
            target = source;
            source = sorted;
        }
        System.arraycopy(source, from, packedKeys, from, to - from);
    }

    private static void distribute(long[] source, long[] target, int from, int to, int shift, int digitBits) {
        int mask = (1 << digitBits) - 1;
        int[] starts = new int[mask + 2];
        starts[0] = from;
        for (int index = from; index < to; index++) {
            starts[1 + ((int) (source[index] >>> shift) & mask)]++;
        }
        for (int digit = 1; digit < starts.length; digit++) {
            starts[digit] += starts[digit - 1];
        }
        for (int index = from; index < to; index++) {
            target[starts[(int) (source[index] >>> shift) & mask]++] = source[index];
        }
    }

    /** Returns an unsigned number whose order agrees with the keys' order wherever two of them differ. */
    static long readPrefix(EntryKind kind, EntryRef entry, int depth) {
        if (!kind.hasSymbols()) {
            return depth == 0 ? entry.value ^ Long.MIN_VALUE : 0;
        }
        return readWord(entry.bytes, entry.offset + depth, entry.length - depth);
    }

    /** Returns the first eight of {@code length} bytes as a big-endian number, padded with zeros. */
    public static long readWord(byte[] bytes, int offset, int length) {
        if (length <= 0) {
            return 0;
        }
        if (offset <= bytes.length - Long.BYTES) {
            return (long) WORDS.get(bytes, offset) & -1L << (Byte.SIZE * Math.max(0, Long.BYTES - length));
        }
        long word = 0;
        for (int index = 0; index < Long.BYTES; index++) {
            word = word << Byte.SIZE | (index < length ? bytes[offset + index] & 0xFF : 0);
        }
        return word;
    }
}
