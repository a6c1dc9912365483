package dev.cordon.ingest.label.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import dev.cordon.ingest.table.AsciiClasses;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.nio.charset.Charset;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.unbescape.html.HtmlEscape;

/**
 * Undoes the ways in which exporters spell a text. Each notation is undone by itself, since text that only resembles
 * one, as in {@code dob=1961%2D03}, must not spoil another.
 */
public final class Escapes {
    /** The character of each byte in windows-1252. The five that it lacks stand for themselves, as on Windows. */
    private static final String WINDOWS_1252 = IntStream.range(0, 256)
            .mapToObj(value -> new String(new byte[] {(byte) value}, Charset.forName("windows-1252"))
                    .replace('\uFFFD', (char) value))
            .collect(Collectors.joining());

    private static final Pattern ESCAPED_BYTE = Pattern.compile("[%='x](\\p{XDigit}{2})|\\\\([0-3][0-7]{2})");
    private static final Pattern URL = Pattern.compile("(?:%\\p{XDigit}{2}){1,200}|%u(?<code>\\p{XDigit}{4})");
    private static final Pattern BACKSLASH = Pattern.compile("(?:\\\\[x']\\p{XDigit}{2}|\\\\[0-3][0-7]{2}){1,200}"
            + "|\\\\(?<code>u\\p{XDigit}{4}|U\\p{XDigit}{8}|[ux]\\{\\p{XDigit}{1,6}})|\\\\(?<character>.)");
    private static final Pattern QUOTED_PRINTABLE = Pattern.compile("(?:=\\p{XDigit}{2}){1,200}");
    private static final Pattern SOFT_LINE_BREAK =
            Pattern.compile("=[ \\t]*+(?:\\r\\n?|\\n|$)|\\?=\\s*+=\\?[\\w-]++\\?[qQ]\\?");
    private static final Pattern SPREADSHEET = Pattern.compile("_x(\\p{XDigit}{4})_");

    /** R's {@code <U+00FC>} and {@code <fc>}, and HL7's bytes, delimiters and formatting. */
    private static final Pattern ENCLOSED = Pattern.compile("<U\\+(?<code>\\p{XDigit}{4,8})>"
            + "|(?<bytes>(?:<[89a-fA-F]\\p{XDigit}>){1,200}|(?:\\\\X(?:\\p{XDigit}{2}){1,50}\\\\){1,50})"
            + "|\\\\(?:[EFHNRST]|\\.[a-z]{2})\\\\");

    private static final Pattern ENTITY = Pattern.compile("&([A-Za-z][A-Za-z0-9]{1,31});");

    /** HTML and XML tags and comments, BBCode, and a terminal's color codes. */
    private static final Pattern MARKUP =
            Pattern.compile("</?[A-Za-z][\\w:.-]*+(?:[\\s/][^<>]*+)?>|<!--[^<>]*+>|<!\\[CDATA\\["
                    + "|\\[/?(?:[bius]|color|size|font|url)(?:=[^\\[\\]]*+)?]|\\e\\[[\\d;]*+m");

    /** A character with its substitute, or any other control word. */
    private static final Pattern RTF =
            Pattern.compile("\\\\u(-?\\d{1,5}) ?(?:\\\\'\\p{XDigit}{2}|[^\\\\{}])?|\\\\[a-z]{1,32}-?\\d{0,10}");

    private static final String CONTINUATION = "[" + WINDOWS_1252.substring(0x80, 0xC0) + "]";

    /** UTF-8 that was read as windows-1252 or ISO 8859-1. A closing quote has often lost its last byte. */
    private static final Pattern MISDECODED =
            Pattern.compile("(?:[\\xC2-\\xDF]|[\\xE0-\\xEF]#|[\\xF0-\\xF4]##)#|(?<quote>â€)"
                    .replace("#", "[\\x80-\\x9F" + CONTINUATION + "]"));

    /** A sequence of {@link #MISDECODED} in a text whose case was changed afterwards. */
    private static final Pattern RECASED =
            Pattern.compile("([\\xC0-\\xFE])([\\x80-\\x9F" + CONTINUATION + "\u039C\u0191\u00FF]{1,3})");

    /** Such a sequence with a later byte that is not known: both cases of its letter are bytes. */
    private static final Pattern AMBIGUOUS_CASE =
            Pattern.compile("[\\xC3-\\xC5\\xCE-\\xD1][ŠŒŽ]|[\\xE3-\\xE5\\xEE-\\xF1](?:[šœž](?!#)|\\?\\p{L})"
                    .concat("|[\\xC0-\\xCF\\xE0-\\xEF&&[^\\xC2\\xE2]](?:#[ŠŒŽšœž]|[ŠŒŽšœž]#)")
                    .replace("#", CONTINUATION));

    /** A whole text as a program prints it, such as {@code b'Name'}, {@code Decimal('42')} or {@code Some(Name)}. */
    private static final Pattern LITERAL = Pattern.compile("(?s)\\s*+\"?+(?:"
            + "(?:\\[?[buN]|[A-Za-z][\\w.]*+\\(b?)['\"]++(?<quoted>.*?[^'\"])['\"]++[)\\]]?"
            + "|(?:Some|Optional|np\\.\\w++)[(\\[](?<bare>.+)[)\\]])\"?\\s*+");

    private static final List<CodePage> OTHER_CODE_PAGES =
            Stream.of("x-MacRoman", "IBM437", "IBM850").map(CodePage::new).toList();

    /**
     * Lost letters within a word, but not a URL's query or the apostrophe of a contraction. In a value they may also start or
     * end the word.
     */
    private static final Pattern LOST_IN_TEXT =
            Pattern.compile("(?i)\\?(?<=\\p{L}\\?)\\??+(?!(?:[stdm]|ll|ve|re)\\b)(?=\\p{L}++(?![\\w-]{0,64}+=))");

    private static final Pattern LOST_IN_VALUE =
            Pattern.compile("(?<=\\p{L})[?\\uFFFD]{1,3}+|[?\\uFFFD]{1,3}+(?=\\p{L})");

    /** What people type for the accented letters of names. */
    private static final List<String> UNACCENTED_LETTERS = List.of("a c e i l n o r s u y z ae oe ue ss".split(" "));

    private static final int MAX_FILLED_VALUE_LENGTH = 64;

    private static final Pattern FLOATING_POINT = Pattern.compile(
            "(?<![\\w.])(?:\\d?\\.\\d{1,30}[eE]\\+?\\d{1,2}|\\d[eE]\\+\\d{2}|\\d{5,30}\\.0+)(?![\\w.]*\\w)");
    private static final Pattern WHOLE_NUMBER =
            Pattern.compile("\\s*\"?([-+]?\\d+(?:,\\d{3}){0,9})(?:\\.0+|,00?)\"?\\s*");

    /** A date in any order that was exported as a timestamp, with or without a zone. */
    private static final Pattern MIDNIGHT = Pattern.compile("(?i)\\s*\"?(?:"
            + "(?<date>\\d{1,4}[-/. ]{0,2}(?:\\d{1,2}|\\p{L}{3,9})[-/., ]{0,2}\\d{1,4}|[\\p{L}., ]{3,24}\\d{1,2},? +\\d{4})"
            + "(?:T|[\\h,:_.-]{1,3}(?:\\p{L}{1,3}\\.?\\h?)?)"
            + "(?:0?0(?:[:.]?00){1,2}|(?:(?<=(?:上午|午前|오전)\\h?)|(?=[\\d:.,]++\\h?A\\.?\\h?M))12(?:[:.]00){1,2})(?:[.,:]0+)?"
            + "|(?<compact>[12]\\d{3}[01]\\d[0-3]\\d)0000(?:00(?:\\.0+)?)?)"
            + "(?:\\h*[-+\\[(\"\\p{L}].{0,60})?\\s*");

    /** A date of XML Schema. */
    private static final Pattern ZONED_DATE =
            Pattern.compile("\\s*\"?(\\d{4}-\\d\\d-\\d\\d)(?:Z|[-+]\\d\\d:\\d\\d)\"?\\s*");

    /** A letter that was replaced or has lost a byte, an encoded word in Base64, and bytes of another code page. */
    private static final Pattern UNDECODABLE = Pattern.compile("(?<=\\p{L})\\uFFFD|(?<!â€)\\uFFFD\\p{L}"
            + "|(?:[\\xC3-\\xC5\\xD0\\xD1]|\\xE1[\\xBA\\xBB])[?\\uFFFD]"
            + "|=\\?(?i:(?!(?:utf-8|iso-8859-1|us-ascii|windows-1252)\\?q\\?)[\\w-]++\\?[bq]\\?)"
            + "|\\\\ansicpg(?!1252)\\d");

    private static final int MAX_SUBJECT_LEVELS = 3;

    private Escapes() {}

    /**
     * Returns {@code text} with one level of one notation less, for each notation. Those that it lacks give the text.
     *
     * @param features the {@link TextFeatures} of {@code text}, here and in the other methods
     * @param isValue whether the text is a labeled value, which must not shrink to a part of itself
     */
    static List<String> listDecodings(String text, int features, boolean isValue) {
        List<String> decodings = new ArrayList<>(List.of(
                decodeUrl(text),
                decodeBackslashes(text),
                decodeEntities(text),
                decodeSpreadsheet(text),
                (features & TextFeatures.MISREAD_PAIR) != 0 ? decodeMisdecoded(text) : text,
                (features & TextFeatures.MISREAD_PAIR) != 0 ? decodeRecased(text) : text,
                decodeLiteral(text),
                decodeWidened(text, isValue)));
        if (hasMatchAt(QUOTED_PRINTABLE, text, "=") || hasMatchAt(SOFT_LINE_BREAK, text, "=?")) {
            decodings.add(replaceMatches(
                    QUOTED_PRINTABLE, SOFT_LINE_BREAK.matcher(text).replaceAll(""), Escapes::decodeEscapedBytes));
        }
        if (hasMatchAt(ENCLOSED, text, "<\\")) {
            decodings.add(replaceMatches(ENCLOSED, text, Escapes::decodeEnclosed));
        }
        if ((features & TextFeatures.NON_ASCII_PAIR) != 0) {
            OTHER_CODE_PAGES.forEach(codePage -> decodings.add(codePage.restoreUtf8(text)));
        }
        if ((text.contains("<") || text.contains("[")) && hasMatchAt(MARKUP, text, "<[\u001B")) {
            // A tag may separate two words, or be within the text that a pattern describes.
            decodings.add(MARKUP.matcher(text).replaceAll(" "));
            if (!isValue) {
                decodings.add(MARKUP.matcher(text).replaceAll(""));
            }
        }
        if (text.contains(isValue ? "{\\rtf" : "\\")) {
            decodings.add(replaceMatches(
                    RTF,
                    text,
                    match -> match.group(1) == null ? " " : String.valueOf((char) Integer.parseInt(match.group(1)))));
        }
        if ((features & TextFeatures.HIDDEN_SYNTAX) != 0) {
            // Full-width escapes appear only after folding, and an invisible character may separate two words.
            decodings.add(Folding.foldUnicode(text.replaceAll("\\p{Cf}", " ")));
        }
        return decodings;
    }

    /** One spelling for all of those that exporters give to one subject. */
    static String decodeSubject(String subject) {
        String decoded = subject;
        for (int level = 0; level < MAX_SUBJECT_LEVELS; level++) {
            decoded = decodeSpreadsheet(decodeEscapes(decodeLiteral(decodeMisdecoded(decoded))));
        }
        return decodeWidened(decoded, true);
    }

    /** The spelling under which the second release stored a subject whose other notations it did not undo. */
    static String decodeEarlierSubject(String subject) {
        String decoded = subject;
        for (int level = 0; level < MAX_SUBJECT_LEVELS; level++) {
            decoded = decodeEscapes(decoded);
        }
        return decoded;
    }

    private static String decodeEscapes(String text) {
        return decodeEntities(decodeUrl(decodeBackslashes(text)));
    }

    /**
     * Replaces accented letters, and those that a wrong encoding turned into {@code ?} or U+FFFD, by two placeholders. A
     * value has them swapped, so that a lost letter matches an accented one, and different accented ones do not match.
     */
    static Optional<String> maskLetters(String text, int features, boolean isValue) {
        if (!text.contains("?") && (features & TextFeatures.NON_ASCII_LETTER) == 0) {
            return Optional.empty();
        }
        String composed = Normalizer.normalize(text, Normalizer.Form.NFC);
        StringBuilder masked = new StringBuilder(composed.length() + composed.length() / 8);
        boolean isMasked = false;
        for (int index = 0; index < composed.length(); ) {
            int wordStart = masked.length();
            int plainCount = 0;
            int codePoint = ' ';
            for (; index < composed.length(); index += Character.charCount(codePoint)) {
                // String.toLowerCase takes quadratic time in the number of letters that expand.
                codePoint = composed.codePointAt(index);
                codePoint = codePoint < 0x80 ? codePoint : Character.toLowerCase(codePoint);
                if (AsciiClasses.isLetter(codePoint)) {
                    masked.append((char) (codePoint | ' '));
                    plainCount++;
                } else if (isLost(codePoint) || (codePoint >= 0x80 && Character.isLetter(codePoint))) {
                    masked.appendCodePoint(codePoint);
                } else {
                    break;
                }
            }
            if (plainCount >= 2 && plainCount < masked.length() - wordStart) {
                maskWord(masked, wordStart, isValue);
                isMasked = true;
            }
            if (index < composed.length()) {
                masked.appendCodePoint(codePoint);
                index += Character.charCount(codePoint);
            }
        }
        return isMasked ? Optional.of(masked.toString()) : Optional.empty();
    }

    /** Replaces each run of lost letters, and each of accented ones, from {@code wordStart} on. */
    private static void maskWord(StringBuilder text, int wordStart, boolean isValue) {
        String word = text.substring(wordStart);
        text.setLength(wordStart);
        String previous = "";
        for (int index = 0; index < word.length(); index++) {
            char character = word.charAt(index);
            String placeholder = AsciiClasses.isLetter(character) ? "" : isLost(character) == isValue ? "qxq" : "qzq";
            if (placeholder.isEmpty()) {
                text.append(character);
            } else if (!placeholder.equals(previous)) {
                text.append(placeholder);
            }
            previous = placeholder;
        }
    }

    private static boolean isLost(int codePoint) {
        return codePoint == '?' || codePoint == '\uFFFD';
    }

    /**
     * Returns {@code text} with each of the {@link #UNACCENTED_LETTERS} in place of its lost letters. The first lost letter of
     * a value is filled independently of the others.
     */
    static List<String> fillLetters(String text, boolean isValue) {
        if ((!text.contains("?") && !text.contains("\uFFFD")) || (isValue && text.length() > MAX_FILLED_VALUE_LENGTH)) {
            return List.of();
        }
        Pattern lost = isValue ? LOST_IN_VALUE : LOST_IN_TEXT;
        if (!lost.matcher(text).find(Math.max(0, isValue ? 0 : text.indexOf('?')))) {
            return List.of();
        }
        Stream<String> texts = isValue
                ? UNACCENTED_LETTERS.stream().map(letter -> fillFirstLetter(text, letter))
                : Stream.of(selectDamagedParts(text));
        return texts.flatMap(partial -> UNACCENTED_LETTERS.stream()
                        .map(letter -> lost.matcher(partial).replaceAll(letter)))
                .distinct()
                .toList();
    }

    /** Returns {@code text} with a placeholder for each part that is too far from a lost letter to be in the same value. */
    private static String selectDamagedParts(String text) {
        StringBuilder parts = new StringBuilder();
        int end = 0;
        for (Matcher lost = LOST_IN_TEXT.matcher(text); lost.find(); ) {
            int start = Math.max(end, lost.start() - MAX_FILLED_VALUE_LENGTH);
            // The placeholder joins a word that is cut, whose rest must not match as a word.
            parts.append(start > end ? "qxq" : "");
            end = Math.min(text.length(), lost.end() + MAX_FILLED_VALUE_LENGTH);
            parts.append(text, Math.min(start, end), end);
        }
        return parts.append(end < text.length() ? "qxq" : "").toString();
    }

    /** A letter that starts the value is a capital, so that the value keeps the form of a name. */
    private static String fillFirstLetter(String value, String letter) {
        return LOST_IN_VALUE
                .matcher(value)
                .replaceFirst(match -> match.start() == 0 ? letter.toUpperCase(Locale.ROOT) : letter);
    }

    /** Whether {@code text} has a notation or a damage that may hide a value, and that no decoding undoes. */
    static boolean isUndecodable(String text, int features) {
        return ((text.contains("=?")
                                || text.contains("\uFFFD")
                                || text.contains("\\ansicpg")
                                || (features & TextFeatures.LOST_BYTE) != 0)
                        && UNDECODABLE.matcher(text).find())
                || ((features & (TextFeatures.MISREAD_PAIR | TextFeatures.LOST_BYTE)) != 0
                        && AMBIGUOUS_CASE.matcher(text).find())
                || (text.contains("&")
                        && ENTITY.matcher(text)
                                .results()
                                .anyMatch(entity -> findEntity(entity.group(1)).isEmpty()));
    }

    /** Whether {@code pattern}, which has no lookbehind, matches at one of {@code firstCharacters}. A search would try every index. */
    private static boolean hasMatchAt(Pattern pattern, String text, String firstCharacters) {
        for (int position = 0; position < firstCharacters.length(); position++) {
            char first = firstCharacters.charAt(position);
            for (int index = text.indexOf(first); index >= 0; index = text.indexOf(first, index + 1)) {
                if (pattern.matcher(text).region(index, text.length()).lookingAt()) {
                    return true;
                }
            }
        }
        return false;
    }

    private static String replaceMatches(Pattern pattern, String text, Function<MatchResult, String> decoder) {
        return pattern.matcher(text).replaceAll(match -> Matcher.quoteReplacement(decoder.apply(match)));
    }

    private static String decodeUrl(String text) {
        return hasMatchAt(URL, text, "%")
                ? replaceMatches(
                        URL,
                        text,
                        match -> match.group("code") != null
                                ? decodeCodePoint(match.group("code"))
                                : decodeEscapedBytes(match))
                : text;
    }

    private static String decodeBackslashes(String text) {
        return text.contains("\\") ? replaceMatches(BACKSLASH, text, Escapes::decodeBackslash) : text;
    }

    private static String decodeBackslash(MatchResult match) {
        if (match.group("code") instanceof String code) {
            return decodeCodePoint(CharMatcher.anyOf("{}").removeFrom(code.substring(1)));
        }
        if (match.group("character") instanceof String character) {
            // A letter is a control character or a class of a regular expression, as in \n and \b.
            return Character.isLetter(character.charAt(0)) ? " " : character;
        }
        return decodeEscapedBytes(match);
    }

    private static String decodeCodePoint(String hexadecimal) {
        int codePoint = Integer.parseUnsignedInt(hexadecimal, 16);
        return Character.isValidCodePoint(codePoint) ? Character.toString(codePoint) : " ";
    }

    private static String decodeEscapedBytes(MatchResult match) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        for (Matcher escaped = ESCAPED_BYTE.matcher(match.group()); escaped.find(); ) {
            output.write(
                    escaped.group(1) != null
                            ? Integer.parseInt(escaped.group(1), 16)
                            : Integer.parseInt(escaped.group(2), 8));
        }
        return decodeBytes(output.toByteArray());
    }

    static String decodeBytes(byte[] bytes) {
        if (Utf8.isWellFormed(bytes)) {
            return new String(bytes, UTF_8);
        }
        StringBuilder decoded = new StringBuilder();
        for (byte value : bytes) {
            decoded.append(WINDOWS_1252.charAt(value & 0xFF));
        }
        return decoded.toString();
    }

    static String decodeEntities(String text) {
        return text.contains("&")
                ? HtmlEscape.unescapeHtml(replaceMatches(
                        ENTITY, text, entity -> findEntity(entity.group(1)).orElse(entity.group())))
                : text;
    }

    /** Returns the entity as HTML spells it, since a text's case may have been changed after it was escaped. */
    private static Optional<String> findEntity(String name) {
        return Stream.of(name, name.toLowerCase(Locale.ROOT))
                .map(spelling -> "&" + spelling + ";")
                // An entity has at most two characters; the library also decodes a known prefix of an unknown name.
                .filter(entity -> HtmlEscape.unescapeHtml(entity).length() <= 2)
                .findFirst();
    }

    private static String decodeMisdecoded(String text) {
        if (AsciiClasses.isAscii(text)) {
            return text;
        }
        return replaceMatches(MISDECODED, text, match -> {
            byte[] bytes = new byte[match.group().length()];
            for (int index = 0; index < bytes.length; index++) {
                char character = match.group().charAt(index);
                bytes[index] = (byte) (character <= 0xFF ? character : WINDOWS_1252.indexOf(character));
            }
            return match.group("quote") != null ? " " : decodeBytes(bytes);
        });
    }

    /** The number of bytes that follow the first tells the case that it had. */
    private static String decodeRecased(String text) {
        return decodeMisdecoded(replaceMatches(RECASED, text, match -> {
            char first = match.group(1).charAt(0);
            return (match.group(2).length() == 1 ? Character.toUpperCase(first) : Character.toLowerCase(first))
                    + match.group(2)
                            .replace('\u039C', 'µ')
                            .replace('\u0191', 'ƒ')
                            .replace('\u00FF', 'Ÿ');
        }));
    }

    private static String decodeSpreadsheet(String text) {
        return text.contains("_x") ? replaceMatches(SPREADSHEET, text, match -> decodeCodePoint(match.group(1))) : text;
    }

    private static String decodeEnclosed(MatchResult match) {
        if (match.group("bytes") instanceof String bytes) {
            return decodeBytes(
                    HexFormat.of().parseHex(CharMatcher.anyOf("<>\\X").removeFrom(bytes)));
        }
        return match.group("code") instanceof String code ? decodeCodePoint(code) : " ";
    }

    private static String decodeLiteral(String text) {
        Matcher literal = LITERAL.matcher(text);
        return literal.matches() ? Objects.requireNonNullElse(literal.group("quoted"), literal.group("bare")) : text;
    }

    /** Writes floating-point whole numbers as integers, and midnight as a date. */
    private static String decodeWidened(String text, boolean isValue) {
        if (mayBeMidnight(text) && MIDNIGHT.matcher(text) instanceof Matcher midnight && midnight.matches()) {
            return Objects.requireNonNullElse(midnight.group("date"), midnight.group("compact"));
        }
        Matcher zoned = ZONED_DATE.matcher(text);
        if (zoned.matches()) {
            return zoned.group(1);
        }
        Matcher number = WHOLE_NUMBER.matcher(text);
        if (isValue && number.matches()) {
            return number.group(1);
        }
        return mayHaveFloatingPoint(text)
                ? replaceMatches(
                        FLOATING_POINT,
                        text,
                        match -> new BigDecimal(match.group())
                                .stripTrailingZeros()
                                .toPlainString())
                : text;
    }

    /** Returns false only if {@link #FLOATING_POINT} has no match. */
    private static boolean mayHaveFloatingPoint(String text) {
        for (int index = 0, digitCount = 0; index + 1 < text.length(); index++) {
            char character = text.charAt(index);
            if (digitCount > 0 && ((character | ' ') == 'e' || (digitCount >= 5 && text.startsWith(".0", index)))) {
                return true;
            }
            digitCount = AsciiClasses.isDigit(character) ? digitCount + 1 : 0;
        }
        return false;
    }

    /** Returns false only if {@link #MIDNIGHT}, which is slow to reject a timestamp, does not match. */
    private static boolean mayBeMidnight(String text) {
        for (int index = text.indexOf("00", 1); index >= 0; index = text.indexOf("00", index + 1)) {
            int hourEnd = ":.".indexOf(text.charAt(index - 1)) >= 0 ? index - 1 : index;
            if (text.startsWith("0", hourEnd - 1) || text.startsWith("12", hourEnd - 2)) {
                return true;
            }
        }
        return false;
    }
}
