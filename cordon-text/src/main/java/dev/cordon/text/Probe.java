package dev.cordon.text;

import static dev.cordon.text.AsciiBuffer.EACH_BYTE;
import static dev.cordon.text.AsciiBuffer.HIGH_BITS;

import dev.cordon.text.Prefixes.Prefix;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A necessary condition for a prefix: at four of its offsets, the bits on which all characters of the set agree. The test
 * is written on words of 8 characters, in a loop that the JIT compiler vectorizes.
 */
record Probe(Test first, Test second, Test third, Test fourth) {
    private static final int TEST_COUNT = 4;
    private static final int ASCII_BITS = 0x7f;
    private static final String LETTERS_BY_FREQUENCY = "etaoinsrhldcumfpgwybvkxjqz";

    /** Holds where {@code (text[start + offset] & mask) == value}. */
    record Test(int offset, int mask, int value) {
        static Test create(int offset, CharacterSet set) {
            int commonOnes = ASCII_BITS;
            int commonZeros = ASCII_BITS;
            for (int character = 0; character < CharacterSet.SIZE; character++) {
                if (set.contains(character)) {
                    commonOnes &= character;
                    commonZeros &= ~character;
                }
            }
            return new Test(offset, commonOnes | commonZeros, commonOnes);
        }

        /** A rough share of the characters of prose that pass. It affects only speed. */
        double estimateFrequency() {
            double frequency = 0;
            for (int character = 0; character < CharacterSet.SIZE; character++) {
                if ((character & mask) == value) {
                    int rank = LETTERS_BY_FREQUENCY.indexOf(character);
                    frequency += rank >= 0
                            ? 0.1 * Math.pow(0.88, rank)
                            : CharacterSet.of(character).estimateFrequency();
                }
            }
            return frequency;
        }
    }

    static Probe create(Prefix prefix) {
        List<Test> tests = IntStream.range(0, Math.max(TEST_COUNT, prefix.sets().size()))
                .mapToObj(offset -> Test.create(
                        offset, offset < prefix.sets().size() ? prefix.sets().get(offset) : CharacterSet.ALL))
                .sorted(Comparator.comparingDouble(Test::estimateFrequency))
                .toList();
        return new Probe(tests.get(0), tests.get(1), tests.get(2), tests.get(3));
    }

    double estimateFrequency() {
        return first.estimateFrequency()
                * second.estimateFrequency()
                * third.estimateFrequency()
                * fourth.estimateFrequency();
    }

    /**
     * Sets the high bit of byte {@code i} of {@code marks} wherever the probe holds at index {@code i}, and at a few
     * other indexes. {@code bytes} must be ASCII, its padding included.
     */
    void markStarts(byte[] bytes, long[] marks, int wordCount) {
        int offset0 = first.offset;
        int offset1 = second.offset;
        int offset2 = third.offset;
        int offset3 = fourth.offset;
        long mask0 = first.mask * EACH_BYTE;
        long mask1 = second.mask * EACH_BYTE;
        long mask2 = third.mask * EACH_BYTE;
        long mask3 = fourth.mask * EACH_BYTE;
        long value0 = first.value * EACH_BYTE;
        long value1 = second.value * EACH_BYTE;
        long value2 = third.value * EACH_BYTE;
        long value3 = fourth.value * EACH_BYTE;
        for (int word = 0; word < wordCount; word++) {
            long difference = ((AsciiBuffer.readWord(bytes, 8 * word + offset0) & mask0) ^ value0)
                    | ((AsciiBuffer.readWord(bytes, 8 * word + offset1) & mask1) ^ value1)
                    | ((AsciiBuffer.readWord(bytes, 8 * word + offset2) & mask2) ^ value2)
                    | ((AsciiBuffer.readWord(bytes, 8 * word + offset3) & mask3) ^ value3);
            marks[word] |= (difference - EACH_BYTE) & HIGH_BITS;
        }
    }
}
