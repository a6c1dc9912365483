package dev.cordon.ingest.label;

import com.google.common.base.CharMatcher;
import dev.cordon.ingest.label.text.Identifiers;
import dev.cordon.ingest.label.text.NormalizedText;
import dev.cordon.ingest.label.text.PersonNames;
import dev.cordon.ingest.label.text.Reading;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The labeled values of one record, behind a filter of their first two bytes. */
final class OwnValues {
    /** In a signature, stands for a number that may hold another or be held by one. */
    private static final long LONG_NUMBER_BIT = 1;

    /** The digits of a shorter code, such as E11.9, are a measurement of too many notes. */
    private static final int MIN_SERIAL_DIGITS = 4;

    /** Fewer digits after a code make another code, as in E11.95; this many are the next field of a fixed-width line. */
    private static final int MIN_FOLLOWING_DIGITS = 3;

    private final NormalizedText word = new NormalizedText();
    private final PrefixIndex<Value> values =
            new PrefixIndex<>(Value::bytes, Comparator.comparing(Value::publicFields));
    private final PrefixIndex<byte[]> longNumbers = new PrefixIndex<>(Function.identity(), (_, _) -> 0);
    private final long[] filter = new long[64];

    private long signature;

    /** As {@link #signature}, for the values that count in a public field. */
    private long publicSignature;

    /**
     * The public fields in which a value counts; in a scan field, every value does. Short values equal public ones by
     * chance, and withholding each such field would tell the value by the fields that remain.
     */
    private enum PublicFields {
        ALL,
        WITH_WORD_OR_EQUAL,
        WITH_WORD,
        NONE
    }

    @SuppressWarnings("ArrayRecordComponent")
    private record Value(byte[] bytes, PublicFields publicFields) {
        boolean countsIn(NormalizedText publicText, int token) {
            return switch (publicFields) {
                case ALL -> true;
                case WITH_WORD_OR_EQUAL -> publicText.hasWord() || (token == 0 && isWholeField(publicText));
                case WITH_WORD -> publicText.hasWord();
                case NONE -> false;
            };
        }

        /** Whether the value is a code of letters and digits that starts at {@code token}, and that other digits follow. */
        boolean precedesDigits(NormalizedText text, int token) {
            int end = text.getTokenStart(token) + bytes.length;
            return bytes.length >= 3
                    && !text.isNumber(token)
                    && end + MIN_FOLLOWING_DIGITS <= text.getLength()
                    && Arrays.equals(text.getBytes(), text.getTokenStart(token), end, bytes, 0, bytes.length)
                    && text.hasOnlyDigits(end - 1, 1)
                    && text.getTokenStart(text.findToken(end - 1) + 1) >= end + MIN_FOLLOWING_DIGITS;
        }

        /** For a text that starts with the value. A fraction of zeros may follow it. */
        private boolean isWholeField(NormalizedText text) {
            int lastToken = text.getTokenCount() - 1;
            return lastToken == 0
                    || text.getLength() == bytes.length
                    || (text.isZero(lastToken) && (lastToken == 1 || text.getTokenStart(lastToken) == bytes.length));
        }
    }

    /** Receives a value as a range of tokens. */
    interface TokenRangeConsumer {
        void acceptTokens(int firstToken, int endToken);
    }

    /** Gives the words of a value in a match_words column. A particle, as in O'Brien, also counts with the next word. */
    static void listWords(NormalizedText value, TokenRangeConsumer words) {
        for (int token = 0; token < value.getTokenCount() && value.getTokenCount() > 1; token++) {
            if (value.isOwnValue(token, token + 1)) {
                words.acceptTokens(token, token + 1);
            }
            if (value.getLength(token, token + 1) <= 2
                    && token + 1 < value.getTokenCount()
                    && value.getLength(token, token + 2) > 3) {
                words.acceptTokens(token, token + 2);
            }
        }
    }

    void clear() {
        values.clear();
        longNumbers.clear();
        Arrays.fill(filter, 0);
        signature = 0;
        publicSignature = 0;
    }

    /** Adds a field's current spelling, its significant digits, and the words of a name. */
    void addValue(NormalizedText value, Reading.Origin origin, boolean isSubject) {
        int tokenCount = value.getTokenCount();
        if (tokenCount == 0) {
            return;
        }
        boolean isNumber = value.isNumber(0, tokenCount);
        boolean isPart = !origin.countsInPublicFields();
        // As in the blood group O+.
        boolean hasSign = value.getLength() == 1
                && !isNumber
                && CharMatcher.anyOf("+-\u2212").matchesAnyOf(value.getSpelling());
        addBytes(value.copyTokens(0, tokenCount), isNumber, isSubject, hasSign, isPart);
        if (tokenCount == 1 && value.getUnpaddedStart(0) > 0) {
            addBytes(value.copyUnpaddedToken(0), true, isSubject, false, isPart);
        } else if (!isNumber && tokenCount > 1) {
            addSerialNumber(value, isPart);
        }
        if (tokenCount > 1 && origin.mayBeName()) {
            List<String> words = PersonNames.listWords(value);
            for (int index = 0; index < words.size(); index++) {
                word.setValue(words.get(index));
                boolean isInnerWord = !NameEntries.isOuterWord(words, index);
                addBytes(word.copyTokens(0, word.getTokenCount()), false, false, false, isPart || isInnerWord);
            }
        }
    }

    private void addSerialNumber(NormalizedText value, boolean isPart) {
        int token = Identifiers.findSerialToken(value);
        if (token >= 0 && value.getTokenStart(token + 1) - value.getUnpaddedStart(token) >= MIN_SERIAL_DIGITS) {
            byte[] digits = value.copyUnpaddedToken(token);
            addBytes(digits, true, false, false, isPart || digits.length < NormalizedText.MIN_DIGITS);
        }
    }

    void addWord(NormalizedText value, int firstToken, int endToken) {
        addBytes(value.copyTokens(firstToken, endToken), value.isNumber(firstToken, endToken), false, false, false);
    }

    private void addBytes(byte[] bytes, boolean isNumber, boolean isSubject, boolean hasSign, boolean isPart) {
        PublicFields publicFields = isPart
                ? PublicFields.NONE
                : isSubject ? PublicFields.ALL : choosePublicFields(bytes.length, isNumber, hasSign);
        values.addElement(new Value(bytes, publicFields));
        int bit = getFilterBit(bytes.length == 1 ? bytes[0] & 0xFF : bytes[0] & 0xFF | (bytes[1] & 0xFF) << 8);
        filter[bit >> 6] |= 1L << bit;
        long bits = 1L << bit;
        if (bytes.length >= NormalizedText.IDENTIFIER_DIGITS && isNumber) {
            longNumbers.addElement(bytes);
            bits |= LONG_NUMBER_BIT;
        }
        signature |= bits;
        publicSignature |= publicFields == PublicFields.NONE ? 0 : bits;
    }

    private static PublicFields choosePublicFields(int length, boolean isNumber, boolean hasSign) {
        if (length == 1) {
            return hasSign ? PublicFields.WITH_WORD_OR_EQUAL : PublicFields.NONE;
        }
        if (!isNumber || length >= NormalizedText.MIN_DIGITS) {
            return PublicFields.ALL;
        }
        return length == 2 ? PublicFields.WITH_WORD : PublicFields.WITH_WORD_OR_EQUAL;
    }

    /** Summarizes a text for {@link #mayOccurIn}, with one bit for the start of each token. */
    static long computeSignature(NormalizedText text) {
        long bits = text.countDigits(0, text.getTokenCount()) > NormalizedText.IDENTIFIER_DIGITS ? LONG_NUMBER_BIT : 0;
        for (int token = 0; token < text.getTokenCount(); token++) {
            bits |= 1L << getFilterBit(text.getBigram(text.getTokenStart(token))) | 1L << getTailBit(text, token);
            bits |= text.isPadded(token) ? 1L << getFilterBit(text.getBigram(text.getUnpaddedStart(token))) : 0;
        }
        return bits;
    }

    /** Returns false only if {@link #occursIn} would for a text with {@code textSignature}. */
    boolean mayOccurIn(long textSignature, boolean isPublic) {
        return (textSignature & (isPublic ? publicSignature : signature)) != 0;
    }

    boolean occursIn(NormalizedText text, boolean isPublic) {
        int runStart = 0;
        for (int token = 0; token < text.getTokenCount(); token++) {
            if ((hasFilterBit(getFilterBit(text.getBigram(text.getTokenStart(token))))
                            || hasFilterBit(getTailBit(text, token))
                            || text.isPadded(token))
                    && occursAt(text, token, isPublic)) {
                return true;
            }
            if (!text.isNumber(token)) {
                runStart = token + 1;
            } else if ((token + 1 == text.getTokenCount() || !text.isNumber(token + 1))
                    && containsLongNumber(text, runStart, token + 1)) {
                return true;
            }
        }
        return false;
    }

    private boolean occursAt(NormalizedText text, int token, boolean isPublic) {
        if (values.anyMatch(
                text.getBytes(),
                text.getTokenStart(token),
                text.getLength(),
                value -> text.matchesAt(token, value.bytes)
                        ? !isPublic || value.countsIn(text, token)
                        : !isPublic && value.precedesDigits(text, token))) {
            return true;
        }
        if (!text.isPadded(token)) {
            return false;
        }
        int start = text.getUnpaddedStart(token);
        return values.anyMatch(
                text.getBytes(),
                start,
                text.getLength(),
                value -> text.matchesUnpaddedAt(token, value.bytes) && (!isPublic || value.countsIn(text, token)));
    }

    private boolean containsLongNumber(NormalizedText text, int firstToken, int endToken) {
        if (text.getLength(firstToken, endToken) <= NormalizedText.IDENTIFIER_DIGITS || longNumbers.isEmpty()) {
            return false;
        }
        byte[] digits = text.copyTokens(firstToken, endToken);
        return IntStream.rangeClosed(0, digits.length - NormalizedText.IDENTIFIER_DIGITS)
                .anyMatch(start -> longNumbers.anyMatch(digits, start, digits.length, number -> {
                    int end = Math.min(digits.length, start + number.length);
                    return Arrays.equals(digits, start, end, number, 0, number.length);
                }));
    }

    private boolean hasFilterBit(int bit) {
        return (filter[bit >> 6] & (1L << bit)) != 0;
    }

    /** The bit of a value that is the token without its leading zeros, which may be a single byte. */
    private static int getTailBit(NormalizedText text, int token) {
        int start = text.isPadded(token) ? text.getUnpaddedStart(token) : text.getTokenStart(token);
        return getFilterBit(text.getBigram(start) & (text.getTokenStart(token + 1) - start == 1 ? 0xFF : 0xFFFF));
    }

    private static int getFilterBit(int bigram) {
        return (bigram * 0x9E3779B1) >>> 20;
    }
}
