package dev.cordon.text;

import dev.cordon.text.Prefixes.Prefix;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the anchors of many {@link Prefilter}s in one pass over an ASCII text. A <em>gram</em> is four consecutive
 * characters, without their case bits. Each prefix lists the grams that it may have at one even and at one odd offset,
 * so the pass reads only the grams at even indexes.
 */
final class GramIndex {
    private static final int GRAM_LENGTH = 4;
    private static final int CASE_BIT = 0x20;
    private static final int CASE_BITS = 0x20202020;
    private static final int MAX_GRAMS_PER_WINDOW = 128;
    private static final int MAX_GRAM_COUNT = 4096;
    private static final int HASH_BITS = 16;
    private static final int CHAIN_SHIFT = 4;
    private static final int[] NO_ANCHORS = {};

    /** By character with its case bit set. */
    private static final double[] FREQUENCIES = new double[CharacterSet.SIZE];

    static {
        Arrays.setAll(
                FREQUENCIES, character -> new Probe.Test(0, 0x7f ^ CASE_BIT, character ^ CASE_BIT).estimateFrequency());
    }

    private final long[] hashes = new long[(1 << HASH_BITS) / Long.SIZE];
    private final @Nullable Entry[] chains = new Entry[1 << (HASH_BITS - CHAIN_SHIFT)];
    private final List<Prefilter> prefilters = new ArrayList<>();
    private int gramCount;

    record Gram(int characters, int offset) {}

    private record Entry(
            int characters,
            int offset,
            int prefilterIndex,
            @Nullable Entry next) {}

    /** Returns grams of which each occurrence of one of {@code prefixes} has one at an even index; none if they are too many. */
    static List<Gram> listGrams(List<Prefix> prefixes) {
        List<Gram> grams = new ArrayList<>();
        for (Prefix prefix : prefixes) {
            for (int parity = 0; parity < 2; parity++) {
                int offset = chooseOffset(prefix, parity);
                if (offset < 0 || grams.size() > MAX_GRAM_COUNT) {
                    return List.of();
                }
                addGrams(prefix, offset, 0, 0, grams);
            }
        }
        return grams.stream().distinct().toList();
    }

    /** Returns the offset of the rarest window with few grams, or -1. Such a window starts within the prefix. */
    private static int chooseOffset(Prefix prefix, int parity) {
        int bestOffset = -1;
        double bestFrequency = Double.MAX_VALUE;
        for (int offset = parity; offset < prefix.sets().size(); offset += 2) {
            double frequency = 1;
            int count = 1;
            for (int index = offset; index < offset + GRAM_LENGTH; index++) {
                int[] characters = listFoldedCharacters(prefix, index);
                count *= characters.length;
                frequency *= Arrays.stream(characters)
                        .mapToDouble(character -> FREQUENCIES[character])
                        .sum();
            }
            if (count <= MAX_GRAMS_PER_WINDOW && frequency < bestFrequency) {
                bestOffset = offset;
                bestFrequency = frequency;
            }
        }
        return bestOffset;
    }

    private static void addGrams(Prefix prefix, int offset, int length, int characters, List<Gram> grams) {
        if (length == GRAM_LENGTH) {
            grams.add(new Gram(characters, offset));
            return;
        }
        for (int character : listFoldedCharacters(prefix, offset + length)) {
            addGrams(prefix, offset, length + 1, characters | character << 8 * length, grams);
        }
    }

    private static int[] listFoldedCharacters(Prefix prefix, int index) {
        CharacterSet set = index < prefix.sets().size() ? prefix.sets().get(index) : CharacterSet.ALL;
        int[] characters = new int[CharacterSet.SIZE];
        int count = 0;
        for (int character = CASE_BIT; character < CharacterSet.SIZE; character = (character + 1) | CASE_BIT) {
            if (set.contains(character) || set.contains(character & ~CASE_BIT)) {
                characters[count++] = character;
            }
        }
        return Arrays.copyOf(characters, count);
    }

    /** Returns the index of {@code prefilter} in later results of {@link #listAnchors}, or -1 if it cannot take part. */
    int addPrefilter(Prefilter prefilter) {
        List<Gram> grams = prefilter.getGrams();
        if (grams.isEmpty() || gramCount + grams.size() > MAX_GRAM_COUNT) {
            return -1;
        }
        for (Gram gram : grams) {
            int hash = hashGram(gram.characters);
            hashes[hash >>> 6] |= 1L << hash;
            chains[hash >>> CHAIN_SHIFT] =
                    new Entry(gram.characters, gram.offset, prefilters.size(), chains[hash >>> CHAIN_SHIFT]);
        }
        gramCount += grams.size();
        prefilters.add(prefilter);
        return prefilters.size() - 1;
    }

    /** Returns, for each prefilter, every index at which an anchor may start, in order; none unless {@code text} is ASCII. */
    int[][] listAnchors(String text) {
        if (!(AsciiBuffer.loadText(text) instanceof AsciiBuffer buffer) || buffer.getWideCount() > 0) {
            return new int[0][];
        }
        int[][] anchors = new int[prefilters.size()][];
        Arrays.fill(anchors, NO_ANCHORS);
        int[] counts = new int[anchors.length];
        int[] candidates = buffer.getIndexes();
        int candidateCount = findCandidates(buffer.getBytes(), text.length(), candidates);
        for (int ordinal = 0; ordinal < candidateCount; ordinal++) {
            addAnchors(text, readGram(buffer.getBytes(), candidates[ordinal]), candidates[ordinal], anchors, counts);
        }
        for (int index = 0; index < anchors.length; index++) {
            if (counts[index] > 0) {
                anchors[index] = Arrays.copyOf(anchors[index], counts[index]);
            }
        }
        return anchors;
    }

    private int findCandidates(byte[] bytes, int length, int[] candidates) {
        long[] bits = hashes;
        int count = 0;
        for (int index = 0; index < length; index += 2) {
            int hash = hashGram(readGram(bytes, index));
            candidates[count] = index;
            count += (int) (bits[hash >>> 6] >>> hash) & 1;
        }
        return count;
    }

    private void addAnchors(String text, int gram, int gramIndex, int[][] anchors, int[] counts) {
        for (Entry entry = chains[hashGram(gram) >>> CHAIN_SHIFT]; entry != null; entry = entry.next) {
            int start = gramIndex - entry.offset;
            int owner = entry.prefilterIndex;
            if (entry.characters == gram && start >= 0 && prefilters.get(owner).matchesWindow(text, start)) {
                if (counts[owner] == anchors[owner].length) {
                    anchors[owner] = Arrays.copyOf(anchors[owner], 2 * counts[owner] + 8);
                }
                counts[owner] = insertInOrder(anchors[owner], counts[owner], start);
            }
        }
    }

    /** Returns the new count. An anchor is at most a few entries out of order, since offsets are small. */
    private static int insertInOrder(int[] sorted, int count, int value) {
        int index = count;
        while (index > 0 && sorted[index - 1] > value) {
            index--;
        }
        if (index > 0 && sorted[index - 1] == value) {
            return count;
        }
        for (int moved = count; moved > index; moved--) {
            sorted[moved] = sorted[moved - 1];
        }
        sorted[index] = value;
        return count + 1;
    }

    private static int readGram(byte[] bytes, int index) {
        return (int) AsciiBuffer.readWord(bytes, index) | CASE_BITS;
    }

    private static int hashGram(int gram) {
        return gram * 0x9e3779b1 >>> (Integer.SIZE - HASH_BITS);
    }
}
