package dev.cordon.text;

import dev.cordon.text.Expression.Alternation;
import dev.cordon.text.Expression.Sequence;
import dev.cordon.text.Expression.Single;
import dev.cordon.text.Prefixes.Prefix;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds where a match may start. Each branch of the pattern is cut into a <em>lead</em> and a rest that begins with rare
 * characters, the <em>anchor</em>. A shift-or scan finds anchors, and a match starts at most one lead before one.
 *
 * <p>The anchors' prefixes are merged into 8 buckets of 8 positions. Bit {@code 8 * d + b} of a character's mask is set
 * when bucket {@code b} cannot have that character {@code d} positions before its end.
 */
final class Prefilter {
    static final int NO_ANCHOR = -1;
    /** The scan met a surrogate. One set may match two of them, so positions cannot be counted. */
    static final int UNDECIDED = -2;

    private static final int LAST_ENTRY = 255;
    private static final int BUCKET_COUNT = 8;
    private static final int WINDOW = Prefixes.MAX_LENGTH;
    private static final int MAX_CUTS = 12;
    /** Above this many expected attempts for each character, the JDK's own search is as fast. */
    private static final double MAX_ATTEMPT_RATE = 0.06;

    private static final double MAX_EXPECTED_LEAD = 1000;

    /** Past these limits, the scan is faster than the probes. */
    private static final int MAX_PROBE_COUNT = 16;

    private static final double MAX_PROBE_FREQUENCY = 0.01;
    private static final int MIN_PROBED_LENGTH = 256;
    private static final long[] ZEROS = new long[4096];

    private record Cut(Expression lead, Set<Prefix> anchors, double attemptRate) {}

    private final long[] masks = new long[LAST_ENTRY + 1];
    private final boolean[] leadCharacters = new boolean[LAST_ENTRY + 1];
    private final int maxLeadLength;

    /** One of them holds at each anchor. Empty if they are too many or too frequent. */
    private final Probe[] probes;

    private final List<Prefix> prefixes;
    private volatile @Nullable List<GramIndex.Gram> grams;

    private Prefilter(CharacterSet[][] buckets, List<Prefix> anchors, Expression lead) {
        prefixes = anchors;
        Probe[] distinct = anchors.stream().map(Probe::create).distinct().toArray(Probe[]::new);
        boolean areSelective = distinct.length <= MAX_PROBE_COUNT
                && Arrays.stream(distinct).mapToDouble(Probe::estimateFrequency).sum() <= MAX_PROBE_FREQUENCY;
        probes = areSelective ? distinct : new Probe[0];
        maxLeadLength = lead.getMaxLength();
        CharacterSet leadAlphabet = lead.getAlphabet();
        Arrays.fill(leadCharacters, true);
        for (int character = 0; character < CharacterSet.SIZE; character++) {
            leadCharacters[character] = leadAlphabet.contains(character);
            for (int bit = 0; bit < Long.SIZE; bit++) {
                if (!buckets[bit % BUCKET_COUNT][WINDOW - 1 - bit / BUCKET_COUNT].contains(character)) {
                    masks[character] |= 1L << bit;
                }
            }
        }
    }

    /** Returns null when the expression has no selective anchor. Otherwise it cannot match the empty string. */
    static @Nullable Prefilter create(Expression expression) {
        List<Expression> leads = new ArrayList<>();
        List<Prefix> anchors = new ArrayList<>();
        for (Expression branch : expression instanceof Alternation top ? top.branches() : List.of(expression)) {
            Cut cut = chooseCut(branch instanceof Sequence sequence ? sequence.items() : List.of(branch));
            leads.add(cut.lead());
            anchors.addAll(cut.anchors());
        }
        CharacterSet[][] buckets = fillBuckets(anchors);
        Expression lead = new Alternation(leads);
        double frequency =
                Arrays.stream(buckets).mapToDouble(Prefilter::estimateFrequency).sum();
        return frequency * estimateAttempts(lead) > MAX_ATTEMPT_RATE ? null : new Prefilter(buckets, anchors, lead);
    }

    private static Cut chooseCut(List<Expression> items) {
        Cut best = createCut(items, 0);
        int cutCount = 0;
        for (int index = 1; index < items.size() && cutCount < MAX_CUTS; index++) {
            // A run of single characters is cut only where it starts.
            if (!(items.get(index - 1) instanceof Single && items.get(index) instanceof Single)) {
                cutCount++;
                Cut cut = createCut(items, index);
                // The estimates are rough, so a lead must promise a clear gain.
                best = 4 * cut.attemptRate() + 1e-6 < best.attemptRate() ? cut : best;
            }
        }
        return best;
    }

    private static Cut createCut(List<Expression> items, int index) {
        Expression lead = new Sequence(items.subList(0, index));
        Set<Prefix> anchors = Prefixes.listPrefixes(new Sequence(items.subList(index, items.size())));
        double frequency =
                anchors.stream().mapToDouble(Prefix::estimateFrequency).sum();
        return new Cut(lead, anchors, frequency * estimateAttempts(lead));
    }

    private static double estimateAttempts(Expression lead) {
        double run = 1 / Math.max(1 - lead.getAlphabet().estimateFrequency(), 1 / MAX_EXPECTED_LEAD);
        return Math.min(lead.getMaxLength() + 1, run);
    }

    /** Adds each prefix, the most frequent first, to the bucket whose frequency it raises least. */
    private static CharacterSet[][] fillBuckets(List<Prefix> prefixes) {
        CharacterSet[][] buckets = new CharacterSet[BUCKET_COUNT][WINDOW];
        Arrays.stream(buckets).forEach(bucket -> Arrays.fill(bucket, CharacterSet.NONE));
        prefixes.sort(Comparator.comparingDouble(Prefix::estimateFrequency).reversed());
        for (Prefix prefix : prefixes) {
            int bestIndex = 0;
            double bestIncrease = Double.MAX_VALUE;
            for (int index = 0; index < BUCKET_COUNT; index++) {
                double increase = estimateFrequency(merge(buckets[index], prefix)) - estimateFrequency(buckets[index]);
                if (increase < bestIncrease) {
                    bestIndex = index;
                    bestIncrease = increase;
                }
            }
            buckets[bestIndex] = merge(buckets[bestIndex], prefix);
        }
        return buckets;
    }

    private static CharacterSet[] merge(CharacterSet[] bucket, Prefix prefix) {
        CharacterSet[] merged = new CharacterSet[WINDOW];
        Arrays.setAll(
                merged,
                i -> i < prefix.sets().size() ? bucket[i].union(prefix.sets().get(i)) : CharacterSet.ALL);
        return merged;
    }

    private static double estimateFrequency(CharacterSet[] bucket) {
        double frequency = 1;
        for (CharacterSet set : bucket) {
            frequency *= set.estimateFrequency();
        }
        return frequency;
    }

    /** Returns every index at which an anchor may start, in order; null where only {@link #findAnchor} applies. */
    int @Nullable [] listAnchors(String text) {
        if (text.length() < MIN_PROBED_LENGTH) {
            return null;
        }
        return RoundCache.findAnchors() instanceof SharedAnchors shared
                ? shared.listAnchors(this, text)
                : probeText(text);
    }

    /** What a search of this pattern alone costs, in probes. */
    int getProbeCost() {
        return probes.length == 0 ? MAX_PROBE_COUNT : probes.length;
    }

    List<GramIndex.Gram> getGrams() {
        List<GramIndex.Gram> known = grams;
        if (known == null) {
            known = GramIndex.listGrams(prefixes);
            grams = known;
        }
        return known;
    }

    /** As {@link #listAnchors}, for this pattern alone. */
    int @Nullable [] probeText(String text) {
        if (probes.length == 0 || !(AsciiBuffer.loadText(text) instanceof AsciiBuffer buffer)) {
            return null;
        }
        byte[] bytes = buffer.getBytes();
        long[] marks = buffer.getMarks();
        int[] anchors = buffer.getIndexes();
        int wordCount = Math.ceilDiv(text.length(), Long.BYTES);
        int anchorCount = 0;
        for (Probe probe : probes) {
            probe.markStarts(bytes, marks, wordCount);
        }
        // A wide character may be in any set.
        for (int ordinal = 0; ordinal < buffer.getWideCount(); ordinal++) {
            int wideIndex = buffer.getWideIndex(ordinal);
            for (int index = Math.max(0, wideIndex - WINDOW + 1); index <= wideIndex; index++) {
                marks[index / Long.BYTES] |= 0x80L << 8 * (index % Long.BYTES);
            }
        }
        for (int word = 0; word < wordCount; ) {
            int count = Math.min(wordCount - word, ZEROS.length);
            int skipped = Arrays.mismatch(marks, word, word + count, ZEROS, 0, count);
            word += skipped < 0 ? count : skipped;
            if (skipped >= 0) {
                for (long bits = marks[word]; bits != 0; bits &= bits - 1) {
                    int index = word * Long.BYTES + Long.numberOfTrailingZeros(bits) / 8;
                    if (index < text.length() && matchesWindow(text, index)) {
                        anchors[anchorCount++] = index;
                    }
                }
                marks[word++] = 0;
            }
        }
        return Arrays.copyOf(anchors, anchorCount);
    }

    boolean matchesWindow(String text, int start) {
        long excludedBuckets = 0;
        for (int offset = 0; offset < WINDOW; offset++) {
            char character = start + offset < text.length() ? text.charAt(start + offset) : 0;
            excludedBuckets |= masks[Math.min(character, LAST_ENTRY)] >>> 8 * (WINDOW - 1 - offset);
        }
        return (byte) excludedBuckets != -1;
    }

    /** Returns the first index from {@code from} on at which an anchor may start, or a negative constant. */
    int findAnchor(String text, int from) {
        long[] table = masks;
        // Byte k of a step's state is for the window that ends k characters into the step.
        long carry = -1L >>> 8;
        int index = from;
        for (; index <= text.length() - WINDOW; index += WINDOW) {
            char c0 = text.charAt(index);
            char c1 = text.charAt(index + 1);
            char c2 = text.charAt(index + 2);
            char c3 = text.charAt(index + 3);
            char c4 = text.charAt(index + 4);
            char c5 = text.charAt(index + 5);
            char c6 = text.charAt(index + 6);
            char c7 = text.charAt(index + 7);
            int union = c0 | c1 | c2 | c3 | c4 | c5 | c6 | c7;
            if (union > LAST_ENTRY) {
                break;
            }
            long m0 = table[c0 & LAST_ENTRY];
            long m1 = table[c1 & LAST_ENTRY];
            long m2 = table[c2 & LAST_ENTRY];
            long m3 = table[c3 & LAST_ENTRY];
            long m4 = table[c4 & LAST_ENTRY];
            long m5 = table[c5 & LAST_ENTRY];
            long m6 = table[c6 & LAST_ENTRY];
            long m7 = table[c7 & LAST_ENTRY];
            long state = carry | m0 | m1 << 8 | m2 << 16 | m3 << 24 | m4 << 32 | m5 << 40 | m6 << 48 | m7 << 56;
            if (state != -1) {
                return index + Long.numberOfTrailingZeros(~state) / 8 - (WINDOW - 1);
            }
            carry = m1 >>> 56 | m2 >>> 48 | m3 >>> 40 | m4 >>> 32 | m5 >>> 24 | m6 >>> 16 | m7 >>> 8;
        }
        return findAnchorByCharacter(text, index, carry);
    }

    private int findAnchorByCharacter(String text, int from, long state) {
        long carry = state;
        for (int index = from; index < text.length() + WINDOW - 1; index++) {
            // Past the end stands a character that only the positions after a short prefix need to accept.
            char character = index < text.length() ? text.charAt(index) : 0;
            if (Character.isSurrogate(character)) {
                return UNDECIDED;
            }
            carry |= masks[Math.min(character, LAST_ENTRY)];
            if ((byte) carry != -1) {
                return index - (WINDOW - 1);
            }
            carry >>>= 8;
        }
        return NO_ANCHOR;
    }

    /** Returns the first index from {@code from} on at which a match with this anchor may start. */
    int findLeadStart(String text, int from, int anchor) {
        int limit = maxLeadLength == Expression.UNBOUNDED ? from : Math.max(from, anchor - maxLeadLength);
        int start = anchor;
        while (start > limit && leadCharacters[Math.min(text.charAt(start - 1), LAST_ENTRY)]) {
            start--;
        }
        return start;
    }
}
