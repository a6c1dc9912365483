package dev.cordon.ingest.label.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.cordon.ingest.label.entry.Entries;
import dev.cordon.ingest.table.AsciiClasses;
import dev.cordon.ingest.table.RecordParser;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * A reusable buffer for a field as matching sees it: its tokens (runs of letters or of digits), without case or
 * accents, joined with nothing between them. A text contains a value when the value equals consecutive whole tokens.
 * Lengths count the bytes of the tokens in UTF-8.
 *
 * <p>The dictionary stores hashes of this form, so a change to it needs a rebuild of the dictionary.
 */
public final class NormalizedText extends TokenBuffer {
    /** In a field, a number with exactly this many digits matches only as it is grouped. A shorter one may be an amount. */
    public static final int MIN_DIGITS = 5;

    public static final int DISTINCTIVE_LENGTH = 6;
    /** A number with this many digits is an identifier, and also matches within a longer number. */
    public static final int IDENTIFIER_DIGITS = 9;

    /** A value of fewer bytes is too often the start of another word. */
    private static final int MIN_STEM_LENGTH = 3;

    private static final int MARKER_SALT = 1 << 30;
    private static final int FIRST_RELEASE_SHORT_SALT = 1 << 29;

    /** {@link #hasWord} is asked for each match, and resumes at this token. */
    private int firstPossibleWord;

    private byte[] source = bytes;
    private int sourceOffset;
    private int sourceLength;
    private Charset sourceEncoding = UTF_8;
    private @Nullable String spelling;
    private boolean isFreeText;
    private boolean ascii;
    private int numericForms;
    private boolean mayHaveEscapes;
    private @Nullable Spellings spellings;
    private final SpellingsCache cache = new SpellingsCache();

    /** For a text that is searched. Its tokens also end at camel-case boundaries. */
    public void setText(byte[] text, int offset, int count, Charset encoding) {
        splitsCamelCase = true;
        spellings = null;
        setSource(text, offset, count, encoding);
    }

    public void setText(RecordParser record, int field) {
        setText(
                record.getFieldData(),
                record.getFieldStart(field),
                record.getFieldLength(field),
                record.getFieldEncoding());
    }

    /** For a labeled value. Its tokens are its words. */
    public void setValue(byte[] text, int offset, int count, Charset encoding) {
        splitsCamelCase = false;
        isFreeText = false;
        spellings = null;
        setSource(text, offset, count, encoding);
    }

    public void setValue(RecordParser record, int field) {
        setValue(
                record.getFieldData(),
                record.getFieldStart(field),
                record.getFieldLength(field),
                record.getFieldEncoding());
    }

    public void setValue(String value) {
        byte[] encoded = value.getBytes(UTF_8);
        setValue(encoded, 0, encoded.length, UTF_8);
    }

    /** Declares that the value which was just set is of a scan column. */
    public void markFreeText() {
        isFreeText = true;
    }

    /** Moves to the text's next spelling. Returns false when there is none. */
    public boolean decodeEscapes() {
        if (spellings == null || !spellings.hasEnded()) {
            addSpellings();
        }
        String decoded = spellings == null ? null : spellings.pollSpelling();
        if (decoded == null) {
            return false;
        }
        byte[] encoded = decoded.getBytes(UTF_8);
        setSource(encoded, 0, encoded.length, UTF_8);
        return true;
    }

    private void addSpellings() {
        boolean mayHaveReadings = TypedValues.mayHaveSpellings(this, !splitsCamelCase)
                || (!splitsCamelCase
                        && (mayHaveEscapes
                                || ((spellings == null || !spellings.isCut())
                                        && Pieces.mayHavePieces(source, sourceOffset, sourceOffset + sourceLength))));
        boolean mayBeNumber = !splitsCamelCase && Identifiers.mayHaveReadings(this);
        if (!mayHaveEscapes && !mayHaveReadings && !mayBeNumber) {
            return;
        }
        if (spellings == null) {
            spellings = cache.openSpellings(getSpelling(), !splitsCamelCase, isFreeText);
        }
        if (!spellings.hasEnded() && !spellings.isMasked()) {
            if (mayHaveEscapes) {
                spellings.addDecodings();
            }
            if (mayHaveReadings && splitsCamelCase) {
                spellings.addTexts(TypedValues.listSpellings(this));
            } else if (mayHaveReadings) {
                spellings.addReadings(isFreeText);
            }
            if (mayBeNumber) {
                spellings.addNumbers(Identifiers.listReadings(this));
            }
        }
        mayHaveEscapes = false;
    }

    /** Returns false only if the current spelling has no notation to undo. */
    boolean mayHaveEscapes() {
        return mayHaveEscapes;
    }

    /** Whether the current spelling is one of the {@link PossibleValues} that stay out of the dictionary. */
    public boolean isOwnValueOnly() {
        return spellings != null && spellings.getCurrentReading().isOwnValueOnly();
    }

    public Reading.Origin getOrigin() {
        return spellings == null
                ? Reading.Origin.WHOLE
                : spellings.getCurrentReading().origin();
    }

    /** Whether the current spelling has the ASCII {@code character}. */
    public boolean hasCharacter(char character) {
        for (int index = sourceOffset; index < sourceOffset + sourceLength; index++) {
            if (source[index] == character) {
                return true;
            }
        }
        return false;
    }

    /** Whether the current spelling may have one of the {@link NumericForms}. */
    boolean mayHaveForm(int form) {
        if (numericForms < 0) {
            numericForms = NumericForms.findForms(source, sourceOffset, sourceOffset + sourceLength);
        }
        return (numericForms & form) != 0;
    }

    /** The current piece as the value spells it. */
    public String getPiece() {
        return spellings == null ? getSpelling() : spellings.getCurrentPiece();
    }

    public boolean isDecoded() {
        return spellings != null;
    }

    /** After the last spelling: whether the text may hide a value that no spelling shows. */
    public boolean isUndecodable() {
        return spellings != null && spellings.isIncomplete();
    }

    public String getSpelling() {
        if (spelling == null) {
            spelling = new String(source, sourceOffset, sourceLength, sourceEncoding);
        }
        return spelling;
    }

    private void setSource(byte[] text, int offset, int count, Charset encoding) {
        source = text;
        sourceOffset = offset;
        sourceLength = count;
        sourceEncoding = encoding;
        spelling = null;
        firstPossibleWord = 0;
        numericForms = -1;
        ascii = splitAscii(text, offset, offset + count);
        if (!ascii && !(encoding.equals(UTF_8) && splitFoldableUtf8(text, offset, offset + count))) {
            splitFolded(getSpelling());
        }
        mayHaveEscapes = !ascii
                || hasEscapeCharacter(text, offset, offset + count)
                || (mayBeWidened() && !NumericForms.isTimestampAfterMidnight(text, offset, offset + count))
                || mayBeLiteral(text, offset, offset + count)
                || mayBeHexadecimalText();
    }

    private boolean hasEscapeCharacter(byte[] text, int offset, int end) {
        for (int index = 0; index < numberCount; index++) {
            int next = numberTokens[index] + 1;
            // As in 1e9.
            if (next < tokenCount && continuesRun[next] && bytes[starts[next]] == 'e') {
                return true;
            }
        }
        if (!hasRareSymbol) {
            return false;
        }
        for (int index = offset; index < end; index++) {
            byte previous = index == offset ? 0 : text[index - 1];
            boolean isEscape = switch (text[index]) {
                case '%', '&', '<', '=', '?', '[', '\\' -> true;
                case 'x' -> previous == '_';
                case ';', '{', '|' -> !splitsCamelCase;
                case ',' -> !splitsCamelCase && AsciiClasses.isDigit(previous);
                default -> false;
            };
            if (isEscape) {
                return true;
            }
        }
        return false;
    }

    private boolean mayBeHexadecimalText() {
        boolean hasAccent = false;
        for (int index = 0; index < length && !splitsCamelCase; index += 2) {
            if (bytes[index] >= 'c' && bytes[index] <= 'f') {
                hasAccent = true;
            } else if (bytes[index] < '2' || bytes[index] > '7') {
                return false;
            }
        }
        return hasAccent;
    }

    /** Whether the text ends with a quote or a bracket, as {@code b'Name'} does. */
    private static boolean mayBeLiteral(byte[] text, int offset, int end) {
        // A delimited field still has its enclosing quotes.
        int last = end > offset && text[offset] == '"' ? end - 2 : end - 1;
        while (last > offset && text[last] == ' ') {
            last--;
        }
        return last > offset && (text[last] == '\'' || text[last] == '"' || text[last] == ')');
    }

    /** Whether the text may be a whole number with a fraction of zeros, or a date with a time of zeros. */
    private boolean mayBeWidened() {
        if (tokenCount == 2 && isNumber(0) && isZero(1) && (starts[1] >= 5 || !splitsCamelCase)) {
            return true;
        }
        // As in the value 1961-03-15Z.
        if (!splitsCamelCase && (tokenCount == 4 || tokenCount == 5) && starts[1] == 4 && starts[3] == 8) {
            return true;
        }
        // As in the value 9,046.00.
        if (!splitsCamelCase && tokenCount > 2 && isZero(tokenCount - 1) && isNumber(0, tokenCount)) {
            return true;
        }
        for (int token = 1; token < Math.min(tokenCount, 8); token++) {
            if (starts[token] >= 5 && getLength(token, token + 1) >= 2 && isZero(token)) {
                return true;
            }
        }
        // As in 19610315000000.
        return tokenCount > 0 && starts[1] >= 12 && (int) (long) LONGS.get(bytes, 8) == 0x30303030;
    }

    public boolean isZero(int token) {
        return bytes[getUnpaddedStart(token)] == '0';
    }

    public boolean isAscii() {
        return ascii;
    }

    /** The tokens, followed by other bytes. The array must not be changed. */
    public byte[] getBytes() {
        return bytes;
    }

    public int getLength() {
        return length;
    }

    public int getTokenCount() {
        return tokenCount;
    }

    /** The number of tokens that are {@link #isNumber numbers}. */
    public int getNumberCount() {
        return numberCount;
    }

    /** The tokens that are numbers, ascending by {@code index}. */
    public int getNumberToken(int index) {
        return numberTokens[index];
    }

    /** Also valid for {@code token == getTokenCount()}, where it gives the length. */
    public int getTokenStart(int token) {
        return starts[token];
    }

    /** The first token of the run of letters and digits that has {@code token}. */
    public int findRunStart(int token) {
        int first = token;
        while (first > 0 && continuesRun[first]) {
            first--;
        }
        return first;
    }

    /** The token after the run of letters and digits that has {@code token}. */
    public int findRunEnd(int token) {
        int end = token + 1;
        while (end < tokenCount && continuesRun[end]) {
            end++;
        }
        return end;
    }

    /** The token that has the byte at {@code position}. */
    public int findToken(int position) {
        int index = Arrays.binarySearch(starts, 0, tokenCount, position);
        return index >= 0 ? index : -index - 2;
    }

    public boolean isHexadecimal(int firstToken, int endToken) {
        for (int position = starts[firstToken]; position < starts[endToken]; position++) {
            if ((bytes[position] & 0xFF) > 'f') {
                return false;
            }
        }
        return true;
    }

    public int getLength(int firstToken, int endToken) {
        return starts[endToken] - starts[firstToken];
    }

    public byte[] copyTokens(int firstToken, int endToken) {
        return Arrays.copyOfRange(bytes, starts[firstToken], starts[endToken]);
    }

    /** The tokens, separated by spaces. */
    public String formatTokens(int firstToken, int endToken) {
        StringJoiner words = new StringJoiner(" ");
        for (int token = firstToken; token < endToken; token++) {
            words.add(new String(bytes, starts[token], getLength(token, token + 1), UTF_8));
        }
        return words.toString();
    }

    /** The two bytes from {@code start}. */
    public int getBigram(int start) {
        return (int) (long) LONGS.get(bytes, start) & 0xFFFF;
    }

    /** The eight bytes from {@code start}, with zeros after the text. */
    public long getWindow(int start) {
        return (long) LONGS.get(bytes, start);
    }

    /** The start of the token without the leading zeros that a spreadsheet or a numeric column drops. */
    public int getUnpaddedStart(int token) {
        int start = starts[token];
        while (start < starts[token + 1] - 1 && bytes[start] == '0') {
            start++;
        }
        return start;
    }

    /** Whether the token is a number with leading zeros, and is longer than a part of a date or time. */
    public boolean isPadded(int token) {
        return bytes[starts[token]] == '0' && getLength(token, token + 1) >= 3;
    }

    public byte[] copyUnpaddedToken(int token) {
        return Arrays.copyOfRange(bytes, getUnpaddedStart(token), starts[token + 1]);
    }

    /** Whether {@code value}, or its plural, equals whole tokens from {@code token} on. */
    public boolean matchesAt(int token, byte[] value) {
        int end = starts[token] + value.length;
        if (end > length || !Arrays.equals(bytes, starts[token], end, value, 0, value.length)) {
            return false;
        }
        int position = Arrays.binarySearch(starts, token, tokenCount + 1, end);
        int endToken = -position - 1;
        return position >= 0 || starts[endToken] - end <= countSuffixBytes(token, endToken);
    }

    /**
     * Whether {@code value} equals the significant digits of {@code token}, or is a long number that equals those of the groups
     * from {@code token} on.
     */
    public boolean matchesUnpaddedAt(int token, byte[] value) {
        int start = getUnpaddedStart(token);
        int end = start + value.length;
        return end <= length
                && Arrays.equals(bytes, start, end, value, 0, value.length)
                && (end == starts[token + 1]
                        || (value.length >= DISTINCTIVE_LENGTH
                                && Arrays.binarySearch(starts, token, tokenCount + 1, end) >= 0));
    }

    /** The length of the longest ending of a plural that the tokens have: 2 as in Joneses, 1 as in Smiths, or 0. */
    public int countSuffixBytes(int firstToken, int endToken) {
        int end = starts[endToken];
        int size = end - starts[firstToken];
        if (bytes[end - 1] != 's' || size <= MIN_STEM_LENGTH) {
            return 0;
        }
        return size > MIN_STEM_LENGTH + 2 && bytes[end - 2] == 'e' && "sxzho".indexOf(bytes[end - 3]) >= 0 ? 2 : 1;
    }

    /** Whether the text has more than numbers, and the single letters of a timestamp. */
    public boolean hasWord() {
        while (firstPossibleWord < tokenCount
                && (isNumber(firstPossibleWord) || getLength(firstPossibleWord, firstPossibleWord + 1) == 1)) {
            firstPossibleWord++;
        }
        return firstPossibleWord < tokenCount;
    }

    public boolean isNumber(int token) {
        return (bytes[starts[token]] & 0xFF) <= '9';
    }

    public boolean hasOnlyDigits(int start, int count) {
        for (int position = start; position < start + count; position++) {
            if ((bytes[position] & 0xFF) > '9') {
                return false;
            }
        }
        return true;
    }

    public int countDigits(int firstToken, int endToken) {
        if (endToken - firstToken == tokenCount) {
            return totalDigitCount;
        }
        int digitCount = 0;
        for (int token = firstToken; token < endToken; token++) {
            digitCount += isNumber(token) ? getLength(token, token + 1) : 0;
        }
        return digitCount;
    }

    public boolean isNumber(int firstToken, int endToken) {
        return countDigits(firstToken, endToken) == getLength(firstToken, endToken);
    }

    /** Whether the tokens are long enough to count as a word, or as a piece of a malformed record. */
    public boolean isOwnValue(int firstToken, int endToken) {
        int size = getLength(firstToken, endToken);
        return size >= 3 || (size == 2 && countDigits(firstToken, endToken) == 0);
    }

    public boolean isDistinctive(int firstToken, int endToken) {
        return getLength(firstToken, endToken) >= DISTINCTIVE_LENGTH || isIdentifier(firstToken, endToken);
    }

    /** The groups of a number, such as a date or an amount, are not words. */
    public boolean isIdentifier(int firstToken, int endToken) {
        int size = getLength(firstToken, endToken);
        int digitCount = countDigits(firstToken, endToken);
        if (digitCount == 0) {
            return size >= DISTINCTIVE_LENGTH && endToken - firstToken > 1;
        }
        return size >= (digitCount < size ? 3 : IDENTIFIER_DIGITS);
    }

    /** Small and round numbers are in most programs. Codes such as 042 and 2139 are not. */
    public boolean isCommonNumber(int firstToken, int endToken) {
        int start = starts[firstToken];
        int size = getLength(firstToken, endToken);
        boolean isRound = true;
        for (int position = start + 2; position < start + size; position++) {
            isRound &= bytes[position] == '0';
        }
        return isNumber(firstToken, endToken) && (isRound || (size <= 3 && bytes[start] != '0'));
    }

    public long computeKey() {
        return computeKey(0, length);
    }

    /** The key of the text without the leading zeros that a spreadsheet or a numeric column drops. */
    long computeUnpaddedKey() {
        int start = 0;
        while (start < length - 1 && bytes[start] == '0') {
            start++;
        }
        return computeKey(start, length - start);
    }

    /** The key of {@code count} bytes from {@code start}, as a value. */
    public long computeKey(int start, int count) {
        return hashRange(start, count, 0);
    }

    /** As {@link #computeKey(int, int)}. Below 24 bytes, its branches depend only on {@code minCount}, which is at most {@code count}. */
    public long computeKey(int start, int count, int minCount) {
        if (count >= (minCount & -Long.BYTES) + 2 * Long.BYTES) {
            return computeKey(start, count);
        }
        long hash = hashWords(start, minCount, count);
        long longerHash = Entries.mix(hash ^ getWindow(start + (minCount & -Long.BYTES)));
        long isLonger = (minCount >> 3) - (count >> 3);
        return finishHash(hash ^ ((hash ^ longerHash) & isLonger), start + (count & -Long.BYTES), count);
    }

    /** The key of {@code count} bytes from {@code start}, as the prefix of a value. */
    public long computeMarkerKey(int start, int count) {
        return hashRange(start, count, MARKER_SALT);
    }

    /** The key under which the first release stored a value that was not distinctive. */
    public long computeFirstReleaseKey(int firstToken, int endToken) {
        return hashRange(starts[firstToken], getLength(firstToken, endToken), FIRST_RELEASE_SHORT_SALT);
    }

    private long hashRange(int start, int count, int salt) {
        return finishHash(hashWords(start, count, count | salt), start + (count & -Long.BYTES), count);
    }

    /** Hashes the whole words among {@code count} bytes. Most keys have at most one, and enter no loop. */
    private long hashWords(int start, int count, int seed) {
        long hash = seed * 0x9E3779B97F4A7C15L;
        if (count >= Long.BYTES) {
            hash = Entries.mix(hash ^ getWindow(start));
        }
        for (int position = start + Long.BYTES; position <= start + count - Long.BYTES; position += Long.BYTES) {
            hash = Entries.mix(hash ^ getWindow(position));
        }
        return hash;
    }

    /** Apart from {@link #hashRange}, so that both are within the workers' limit for inlining. */
    private long finishHash(long hash, int position, int count) {
        long tail = (long) LONGS.get(bytes, position) & ((1L << (8 * (count & 7))) - 1);
        return Entries.createKey(Entries.mix(hash ^ tail), count <= DISTINCTIVE_LENGTH);
    }
}
