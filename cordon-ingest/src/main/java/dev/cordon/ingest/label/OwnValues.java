package dev.cordon.ingest.label;

import com.google.common.base.CharMatcher;
import dev.cordon.ingest.label.text.Identifiers;
import dev.cordon.ingest.label.text.NormalizedText;
import dev.cordon.ingest.label.text.PersonNames;
import dev.cordon.ingest.label.text.Reading;
import dev.cordon.ingest.table.ByteSearch;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/** The labeled values of one record, behind a filter of their first three bytes. */
final class OwnValues {
    /** In a signature, stands for a number that may hold another or be held by one. */
    private static final long LONG_NUMBER_BIT = 1 << 5;

    /** In a text's signature, shows that it has more than one spelling. */
    private static final long DECODED_BIT = 1 << 4;

    /** The lowest bits of a signature hold the text's length, up to this. */
    private static final int MAX_SIGNATURE_LENGTH = 15;

    private static final int PREFIX_LENGTH = 3;
    private static final int FILTER_BITS = 13;

    /** The digits of a shorter code, such as E11.9, are a measurement of too many notes. */
    private static final int MIN_SERIAL_DIGITS = 4;

    /** Fewer digits after a code make another code, as in E11.95; this many are the next field of a fixed-width line. */
    private static final int MIN_FOLLOWING_DIGITS = 3;

    private final NormalizedText word = new NormalizedText();
    private final PrefixIndex<Value> values =
            new PrefixIndex<>(Value::bytes, Comparator.comparing(Value::publicFields));
    private final PrefixIndex<byte[]> longNumbers = new PrefixIndex<>(Function.identity(), (_, _) -> 0);
    private final long[] filter = new long[(1 << FILTER_BITS) / Long.SIZE];

    /** As {@link #filter}, for the values that count in a public field. */
    private final long[] publicFilter = new long[filter.length];

    /** By a text's length: the bits of the values that are no longer. */
    private final long[] signatures = new long[MAX_SIGNATURE_LENGTH + 1];

    /** As {@link #signatures}, for the values that count in a public field. */
    private final long[] publicSignatures = new long[MAX_SIGNATURE_LENGTH + 1];

    /** Whether a value is shorter than {@link #PREFIX_LENGTH}. */
    private boolean hasShortValue;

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
        Arrays.fill(publicFilter, 0);
        Arrays.fill(signatures, 0);
        Arrays.fill(publicSignatures, 0);
        hasShortValue = false;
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
        // A word of a name may consist of lost letters or apostrophes.
        if (bytes.length == 0) {
            return;
        }
        PublicFields publicFields = isPart
                ? PublicFields.NONE
                : isSubject ? PublicFields.ALL : choosePublicFields(bytes.length, isNumber, hasSign);
        values.addElement(new Value(bytes, publicFields));
        int bit = getFilterBit(ByteSearch.readWord(bytes, 0, bytes.length), Math.min(bytes.length, PREFIX_LENGTH));
        filter[bit >> 6] |= 1L << bit;
        publicFilter[bit >> 6] |= publicFields == PublicFields.NONE ? 0 : 1L << bit;
        hasShortValue |= bytes.length < PREFIX_LENGTH;
        long bits = getSignatureBit(bit, bytes.length);
        boolean isLongNumber = bytes.length >= NormalizedText.IDENTIFIER_DIGITS && isNumber;
        if (isLongNumber) {
            longNumbers.addElement(bytes);
            bits |= LONG_NUMBER_BIT;
        }
        // Within a longer number, every long number counts.
        long publicBits = publicFields == PublicFields.NONE ? bits & LONG_NUMBER_BIT : bits;
        for (int length = Math.min(bytes.length, MAX_SIGNATURE_LENGTH); length <= MAX_SIGNATURE_LENGTH; length++) {
            signatures[length] |= bits;
            publicSignatures[length] |= publicBits;
        }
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

    /** Adds a spelling to the summary of a text for {@link #mayOccurIn}, which has bits for the start of each token. */
    static long addToSignature(long signature, NormalizedText text) {
        long bits = text.countDigits(0, text.getTokenCount()) > NormalizedText.IDENTIFIER_DIGITS ? LONG_NUMBER_BIT : 0;
        for (int token = 0; token < text.getTokenCount(); token++) {
            bits |= computeSignatureBits(text, token, text.getTokenStart(token));
            bits |= text.isPadded(token) ? computeSignatureBits(text, token, text.getUnpaddedStart(token)) : 0;
        }
        return bits
                | (text.isDecoded() ? DECODED_BIT : 0)
                | (signature & ~MAX_SIGNATURE_LENGTH)
                | Math.clamp(text.getLength(), (int) signature & MAX_SIGNATURE_LENGTH, MAX_SIGNATURE_LENGTH);
    }

    static boolean hasSeveralSpellings(long signature) {
        return (signature & DECODED_BIT) != 0;
    }

    /** A value that is shorter than a prefix ends with a token. */
    private static long computeSignatureBits(NormalizedText text, int token, int start) {
        long bits = 0;
        int minLength = Math.min(text.getTokenStart(token + 1) - start, PREFIX_LENGTH);
        for (int length = minLength; length <= PREFIX_LENGTH && start + length <= text.getLength(); length++) {
            bits |= getSignatureBit(getFilterBit(text.getWindow(start), length), length);
        }
        return bits;
    }

    /** Returns false only if {@link #occursIn} would for a text with {@code textSignature}. */
    boolean mayOccurIn(long textSignature, boolean isPublic) {
        return (textSignature & (isPublic ? publicSignatures : signatures)[(int) textSignature & MAX_SIGNATURE_LENGTH])
                != 0;
    }

    boolean occursIn(NormalizedText text, boolean isPublic) {
        if (signatures[Math.min(text.getLength(), MAX_SIGNATURE_LENGTH)] == 0) {
            return false;
        }
        long[] bits = isPublic ? publicFilter : filter;
        for (int token = findCandidate(text, 0, bits);
                token < text.getTokenCount();
                token = findCandidate(text, token + 1, bits)) {
            if (occursAt(text, token, isPublic)) {
                return true;
            }
        }
        for (int index = 0, runStart = 0; index < text.getNumberCount(); index++) {
            int token = text.getNumberToken(index);
            runStart = token > 0 && text.isNumber(token - 1) ? runStart : token;
            if ((text.isPadded(token) && occursUnpaddedAt(text, token, isPublic))
                    || ((token + 1 == text.getTokenCount() || !text.isNumber(token + 1))
                            && containsLongNumber(text, runStart, token + 1))) {
                return true;
            }
        }
        return false;
    }

    /** The first token from {@code firstToken} on at which a value may start, or the number of tokens. */
    private int findCandidate(NormalizedText text, int firstToken, long[] bits) {
        int token = firstToken;
        while (token < text.getTokenCount() && !mayStartAt(text, text.getTokenStart(token), bits)) {
            token++;
        }
        return token;
    }

    private boolean mayStartAt(NormalizedText text, int start, long[] bits) {
        long window = text.getWindow(start);
        return hasFilterBit(bits, window, PREFIX_LENGTH)
                || (hasShortValue && (hasFilterBit(bits, window, 1) || hasFilterBit(bits, window, 2)));
    }

    private boolean occursAt(NormalizedText text, int token, boolean isPublic) {
        return values.anyMatch(
                text.getBytes(),
                text.getTokenStart(token),
                text.getLength(),
                value -> text.matchesAt(token, value.bytes)
                        ? !isPublic || value.countsIn(text, token)
                        : !isPublic && value.precedesDigits(text, token));
    }

    private boolean occursUnpaddedAt(NormalizedText text, int token, boolean isPublic) {
        int start = text.getUnpaddedStart(token);
        return mayStartAt(text, start, isPublic ? publicFilter : filter)
                && values.anyMatch(
                        text.getBytes(),
                        start,
                        text.getLength(),
                        value -> text.matchesUnpaddedAt(token, value.bytes)
                                && (!isPublic || value.countsIn(text, token)));
    }

    private boolean containsLongNumber(NormalizedText text, int firstToken, int endToken) {
        int end = text.getTokenStart(endToken);
        if (text.getLength(firstToken, endToken) <= NormalizedText.IDENTIFIER_DIGITS || longNumbers.isEmpty()) {
            return false;
        }
        for (int start = text.getTokenStart(firstToken); start <= end - NormalizedText.IDENTIFIER_DIGITS; start++) {
            if (hasFilterBit(filter, text.getWindow(start), PREFIX_LENGTH)
                    && startsWithLongNumber(text.getBytes(), start, end)) {
                return true;
            }
        }
        return false;
    }

    private boolean startsWithLongNumber(byte[] digits, int start, int end) {
        return longNumbers.anyMatch(
                digits,
                start,
                end,
                number -> Arrays.equals(digits, start, Math.min(end, start + number.length), number, 0, number.length));
    }

    private static boolean hasFilterBit(long[] bits, long window, int length) {
        int bit = getFilterBit(window, length);
        return (bits[bit >> 6] & (1L << bit)) != 0;
    }

    /** The bit of the first {@code length} bytes of {@code window}. */
    private static int getFilterBit(long window, int length) {
        return (((int) window & ((1 << (Byte.SIZE * length)) - 1)) * 0x9E3779B1) >>> (Integer.SIZE - FILTER_BITS);
    }

    /** The short values, which few records have, take the 10 bits above {@link #LONG_NUMBER_BIT}, and the others the highest 48. */
    private static long getSignatureBit(int filterBit, int length) {
        return length < PREFIX_LENGTH
                ? LONG_NUMBER_BIT << 1 << (filterBit * 10 >> FILTER_BITS)
                : Long.MIN_VALUE >>> (filterBit * 48 >> FILTER_BITS);
    }
}
