package dev.cordon.ingest.label;

import com.google.common.primitives.Booleans;
import dev.cordon.ingest.table.ByteSearch;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds a policy pattern, trying it only at the characters with which a match can start. */
final class PatternSearch {
    /** One of each kind of preceding text that a word boundary or an anchor can tell apart in ASCII. */
    private static final List<String> CONTEXTS = List.of("", "a", " ", "\n", "\r");

    private static final Pattern READS_MORE_CONTEXT = Pattern.compile("\\(\\?<|\\\\G|\\\\b\\{|\\(\\?[a-zA-Z]*[xc]");

    private final Matcher matcher;
    private final boolean[] canStart = new boolean[128];
    private final char lowestStart;
    private final char highestStart;
    private final boolean filtered;

    PatternSearch(Pattern pattern) {
        matcher = pattern.matcher("").useTransparentBounds(true).useAnchoringBounds(false);
        for (char first = 0; first < canStart.length; first++) {
            for (String context : CONTEXTS) {
                matcher.reset(context + first).region(context.length(), context.length() + 1);
                // A failure that never reached the end of the input is a failure whatever follows.
                canStart[first] |= matcher.lookingAt() || matcher.hitEnd();
            }
        }
        lowestStart = (char) Math.max(0, Booleans.indexOf(canStart, true));
        highestStart = (char) Math.max(0, Booleans.lastIndexOf(canStart, true));
        filtered = !READS_MORE_CONTEXT.matcher(pattern.pattern()).find();
    }

    boolean occursIn(String text, boolean ascii) {
        matcher.reset(new MeteredText(text));
        try {
            if (!filtered) {
                return matcher.find();
            }
            if (!ascii) {
                return occursInUnicode(text);
            }
            byte[] bytes = text.getBytes(StandardCharsets.ISO_8859_1);
            for (int index = 0; index < bytes.length; index++) {
                index = ByteSearch.findInRange(bytes, index, bytes.length, lowestStart, highestStart);
                if (index < bytes.length
                        && canStart[bytes[index] & 0x7F]
                        && matcher.region(index, text.length()).lookingAt()) {
                    return true;
                }
            }
            return matcher.region(text.length(), text.length()).lookingAt();
        } catch (StackOverflowError | CancellationException e) {
            // The search needed too much stack or time. The text may hold a match, so it is withheld.
            return true;
        }
    }

    /** {@link #canStart} does not cover a character outside ASCII, or the one after it. */
    private boolean occursInUnicode(String text) {
        char[] characters = text.toCharArray();
        for (int index = 0, previous = 0; index < characters.length; previous = characters[index++]) {
            char character = characters[index];
            if (((character | previous) >= canStart.length || canStart[character])
                    && matcher.region(index, characters.length).lookingAt()) {
                return true;
            }
        }
        return matcher.region(text.length(), text.length()).lookingAt();
    }

    /** Limits a search to linear time: an ordinary pattern can be quadratic in a long token, or exponential. */
    private static final class MeteredText implements CharSequence {
        private static final int MAX_READS_PER_CHARACTER = 256;
        private static final int MIN_READ_LIMIT = 1 << 18;

        private final String text;
        private long remainingReadCount;

        MeteredText(String text) {
            this.text = text;
            remainingReadCount = MIN_READ_LIMIT + (long) MAX_READS_PER_CHARACTER * text.length();
        }

        @Override
        public char charAt(int index) {
            if (--remainingReadCount < 0) {
                throw new CancellationException(
                        "The search exceeds " + MAX_READS_PER_CHARACTER + " reads for each character");
            }
            return text.charAt(index);
        }

        @Override
        public int length() {
            return text.length();
        }

        @Override
        public CharSequence subSequence(int start, int end) {
            return text.substring(start, end);
        }

        @Override
        public String toString() {
            return text;
        }
    }
}
