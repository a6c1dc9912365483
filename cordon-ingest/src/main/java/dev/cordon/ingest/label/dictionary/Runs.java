package dev.cordon.ingest.label.dictionary;

import static dev.cordon.ingest.label.text.NormalizedText.DISTINCTIVE_LENGTH;
import static dev.cordon.ingest.label.text.NormalizedText.IDENTIFIER_DIGITS;

import dev.cordon.ingest.label.entry.Entries;
import dev.cordon.ingest.label.text.NormalizedText;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The rules for a run of letters and digits without a separator, whose tokens need not be its fields: a fixed-width line
 * joins several fields in one token, and a UUID has tokens by chance.
 */
final class Runs {
    /** An identifier that ends within a run may start this many tokens before it. */
    private static final int MAX_PRECEDING_TOKENS = 4;

    private static final int MAX_IDENTIFIER_LENGTH = 64;

    /** The length of the longest diagnosis code. A value of 8 characters may be a UUID's first group on purpose. */
    private static final int MAX_CHANCE_LENGTH = 7;

    private static final int[] UUID_GROUP_LENGTHS = {8, 4, 4, 4, 12};

    private static final Pattern TIMESTAMP_TOKENS = Pattern.compile("\\d{4} \\d\\d \\d\\d t \\d\\d \\d\\d");

    /** MD5, SHA-1 and SHA-256. */
    private static final Set<Integer> HASH_LENGTHS = Set.of(32, 40, 64);

    /** The tokens that overlap an identifier. */
    record Match(int firstToken, int endToken) {}

    private Runs() {}

    /**
     * Finds an identifier of at least {@code minLength} bytes that has a letter, and that starts or ends within a token of
     * a run with a digit. Words are no such runs: Ted Well is not in "tolerated well".
     */
    static @Nullable Match findIdentifier(NormalizedText text, Dictionary dictionary, int minLength) {
        if (text.getLength() <= minLength || text.isNumber(0, text.getTokenCount())) {
            return null;
        }
        for (int index = 0, end = 0; index < text.getNumberCount(); index++) {
            int token = text.getNumberToken(index);
            if (token < end) {
                continue;
            }
            int first = text.findRunStart(token);
            end = text.findRunEnd(token);
            if (text.getLength(first, end) < DISTINCTIVE_LENGTH) {
                continue;
            }
            for (int preceding = Math.max(0, first - MAX_PRECEDING_TOKENS); preceding < first; preceding++) {
                if (findIdentifierAt(text, dictionary, text.getTokenStart(preceding), minLength)
                        instanceof Match match) {
                    return match;
                }
            }
            for (int start = text.getTokenStart(first); start < text.getTokenStart(end); start++) {
                if (findIdentifierAt(text, dictionary, start, minLength) instanceof Match match) {
                    return match;
                }
            }
        }
        return null;
    }

    private static @Nullable Match findIdentifierAt(
            NormalizedText text, Dictionary dictionary, int start, int minLength) {
        int maxLength = Math.min(MAX_IDENTIFIER_LENGTH, text.getLength() - start);
        if (maxLength < minLength || text.hasOnlyDigits(start, maxLength)) {
            return null;
        }
        for (int length = DISTINCTIVE_LENGTH, prefix = length; length <= maxLength; length++) {
            if (length == prefix) {
                if (dictionary.getFlags(text.computeMarkerKey(start, prefix)) == 0) {
                    return null;
                }
                prefix *= 2;
            }
            if (length < minLength
                    || text.hasOnlyDigits(start, length)
                    || (dictionary.getFlags(text.computeKey(start, length)) & Entries.IDENTIFIER) == 0) {
                continue;
            }
            int first = text.findToken(start);
            int last = text.findToken(start + length - 1);
            boolean isEmbedded = text.getTokenStart(last + 1) == start + length
                    ? text.getTokenStart(first) != start
                    : text.countDigits(text.findRunStart(last), text.findRunEnd(last)) > 0;
            if (isEmbedded && (length >= IDENTIFIER_DIGITS || !isInRandomId(text, first, last + 1))) {
                return new Match(first, last + 1);
            }
        }
        return null;
    }

    /** Whether the tokens are too few to be a copy, and are the T and the hour of a timestamp, or are within a UUID or a text that is one hash. */
    static boolean isChanceMatch(NormalizedText text, int firstToken, int endToken) {
        return text.getLength(firstToken, endToken) <= MAX_CHANCE_LENGTH
                && (isInRandomId(text, firstToken, endToken) || isHour(text, firstToken, endToken));
    }

    private static boolean isHour(NormalizedText text, int firstToken, int endToken) {
        return firstToken >= 3
                && firstToken + 2 < text.getTokenCount()
                && text.findRunStart(firstToken + 1) == firstToken - 1
                && TIMESTAMP_TOKENS
                        .matcher(text.formatTokens(firstToken - 3, firstToken + 3))
                        .matches()
                && text.isNumber(firstToken + 1, endToken);
    }

    static boolean isInRandomId(NormalizedText text, int firstToken, int endToken) {
        if (!text.isHexadecimal(firstToken, endToken)) {
            return false;
        }
        if (HASH_LENGTHS.contains(text.getLength()) && text.findRunEnd(0) == text.getTokenCount()) {
            // A line of numbers and codes has few letters.
            return text.isHexadecimal(0, text.getTokenCount())
                    && text.getLength() - text.countDigits(0, text.getTokenCount()) >= text.getLength() / 5;
        }
        int first = text.findRunStart(firstToken);
        for (int group = 0; group < UUID_GROUP_LENGTHS.length; group++) {
            if (findUuidEnd(text, first) >= endToken) {
                return true;
            }
            first = text.findRunStart(Math.max(0, first - 1));
        }
        return false;
    }

    /** Returns the token after the UUID that starts at {@code firstToken}, or -1 if none starts there. */
    private static int findUuidEnd(NormalizedText text, int firstToken) {
        int end = firstToken;
        for (int length : UUID_GROUP_LENGTHS) {
            if (end == text.getTokenCount() || text.getLength(end, text.findRunEnd(end)) != length) {
                return -1;
            }
            end = text.findRunEnd(end);
        }
        return text.isHexadecimal(firstToken, end) ? end : -1;
    }
}
