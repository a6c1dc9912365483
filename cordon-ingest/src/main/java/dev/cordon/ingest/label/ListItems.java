package dev.cordon.ingest.label;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import dev.cordon.ingest.label.Reading.Origin;
import dev.cordon.ingest.table.FieldKinds;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Cuts a labeled value into items. Any punctuation may separate them, so no list needs a known syntax for its items to
 * be withheld from its subject's notes. The syntax only decides how certain an item is; see {@link Origin}.
 */
final class ListItems {
    /** A longer part is a clause of prose. */
    private static final int MAX_PART_WORDS = 8;
    /** Shorter codes between spaces are often the groups of one value, such as a postal code or a phone number. */
    private static final int MIN_SPACED_CODE_LENGTH = 6;

    private static final Pattern COLLECTION = Pattern.compile("(?s)[\\w.]*+[\\[{(].*[\\]})]");

    private static final Pattern QUOTED_COLLECTION = Pattern.compile("(?s)[\"']++(?<collection>[\\[{].*[\\]}])[\"']++");
    private static final Pattern TRUNCATED_COLLECTION =
            Pattern.compile("(?s)[\\w.]*+[\\[{(]++(?:\\s*+[\"'].*|[^\\]})]*+)");
    private static final Pattern TYPE_AND_PARENTHESIS = Pattern.compile("(?<![\\w.])[\\w.]*+\\(");

    /** A string with its type or prefix, or bare text. The suffix marks a member's name, or a collection's type. */
    private static final Pattern ELEMENT = Pattern.compile(
            "(?:(?:(?<name>[\\w.]++)=|[\\w.]*+[(=]|[buN])*+"
                    + "(?:\"(?<double>(?:[^\"\\\\]++|\\\\.)*+)\"|'(?<single>(?:[^'\\\\]++|\\\\.|(?<=\\w)''(?=\\w))*+)')(?!\\w)"
                    + "(?<colon>\\s*+(?::(?!:)|=>))?|(?<bare>[^,{}\\[\\]\\s:](?:[^,{}\\[\\]:]++|:(?!\\s*+[\"']))*+)(?<opening>[\\[{:])?)");

    /** The start of a string with an unescaped inner quote, which {@link #ELEMENT} matches as bare text. */
    private static final Pattern QUOTED_PREFIX = Pattern.compile("([\"'])(?<text>[^\"']{3,}+)\\1");

    /** An unquoted entry of a map, with any key. A colon between digits is part of a time. */
    private static final Pattern MAP_ENTRY =
            Pattern.compile("(?s)\\A(?<key>[^=:]+?)(?:=>?|->|(?<!\\d):|:(?!\\d))(?<value>.*)");

    private static final Pattern MEMBER = Pattern.compile("(?sU)\\W*+\\p{L}[\\w ]{0,40}+(?::|=>?)\\s*+(?<value>.+)");
    private static final Set<String> KEYWORDS = Set.of("true", "false", "null", "none");
    private static final Pattern AMOUNT = Pattern.compile("[^\\d,]{0,4}\\d{1,2}(?:,\\d{3})++(?:\\.\\d++)?");
    private static final Pattern NAME = Pattern.compile("\\p{Lu}\\S*+(?:\\s++\\p{Lu}\\S*+){0,8}");
    /** Several capitalized words, between which particles such as "van der" may stand. */
    private static final Pattern FULL_NAME =
            Pattern.compile("\\p{Lu}\\S*+(?:(?:\\s++\\p{Ll}{1,3}){0,2}\\s++\\p{Lu}\\S*+){1,8}");

    private static final Pattern GROUPED_CODE = Pattern.compile("(?=\\D*+\\d)[A-Z\\d /.-]{7,}+");
    private static final Pattern CODE =
            Pattern.compile("(?=.*\\d)(?:(?=.*[A-Za-z])[\\w.-]{3,}+|[\\w.-]{7,}+)|(?=(?:\\D*+\\d){5})[\\w.-]++"
                    + "|(?=(?:\\D*+\\d){9})[\\d ().-]++|[^\\s@]++@\\S++");

    private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');
    private static final CharMatcher ENCLOSING =
            CharMatcher.anyOf("\"'()[]{}<>.+").or(CharMatcher.whitespace());
    private static final CharMatcher WITHIN_WORD = CharMatcher.anyOf("._@-")
            .or(CharMatcher.forPredicate(character -> Character.isUnicodeIdentifierPart(character) && character > ' '))
            .or(CharMatcher.inRange(Character.MIN_SURROGATE, Character.MAX_SURROGATE))
            .precomputed();
    private static final CharMatcher WITHIN_PHRASE =
            WITHIN_WORD.or(CharMatcher.anyOf(" \u00A0\u2010\u2011'’?\uFFFD")).precomputed();

    private static final CharMatcher LIST_SEPARATOR = CharMatcher.anyOf(";|");
    private static final Splitter LIST = createSplitter(LIST_SEPARATOR);
    private static final Splitter COMMA = createSplitter(CharMatcher.is(','));
    private static final Splitter SPACE = createSplitter(CharMatcher.whitespace());
    private static final Splitter DASH = Splitter.on(" - ").trimResults();

    private ListItems() {}

    private static Splitter createSplitter(CharMatcher separator) {
        return Splitter.on(separator).trimResults().omitEmptyStrings();
    }

    /** Returns false only if the ASCII text in {@code bytes[start, end)} has no items. It may be a quoted field. */
    static boolean mayHaveItems(byte[] bytes, int start, int end) {
        int quoteCount = end - start > 1 && bytes[start] == '"' && bytes[end - 1] == '"' ? 1 : 0;
        boolean hasWords = false;
        boolean hasCode = false;
        boolean hasLetter = false;
        int digitCount = 0;
        for (int index = start + quoteCount; index < end - quoteCount; index++) {
            char character = (char) bytes[index];
            boolean isInner = index > start && index + 1 < end;
            if (WITHIN_WORD.matches(character)) {
                hasLetter |= Character.isLetter(character);
                digitCount += DIGIT.matches(character) ? 1 : 0;
                hasCode |= character == '@'
                        || digitCount >= (hasLetter ? 1 : ValueMatcher.MIN_DIGITS)
                        || (character == '-' && isInner && bytes[index - 1] == ' ');
            } else if (WITHIN_PHRASE.matches(character)
                    || (character == '/' && isInner && areDigits(bytes[index - 1], bytes[index + 1]))) {
                hasWords = true;
                hasLetter = false;
                digitCount = 0;
            } else {
                return true;
            }
        }
        return hasWords && hasCode;
    }

    private static boolean areDigits(int first, int second) {
        return Character.isDigit(first) && Character.isDigit(second);
    }

    /** Cuts {@code text} at each character that is neither {@code kept} nor one of {@code keptInNumbers} between digits. */
    private static List<String> splitAtOthers(String text, CharMatcher kept, String keptInNumbers) {
        List<String> pieces = new ArrayList<>();
        for (int start = 0, end = 0; end <= text.length(); end++) {
            if (end < text.length()
                    && (kept.matches(text.charAt(end))
                            || (keptInNumbers.indexOf(text.charAt(end)) >= 0
                                    && end > 0
                                    && end + 1 < text.length()
                                    && areDigits(text.charAt(end - 1), text.charAt(end + 1))))) {
                continue;
            }
            if (end > start) {
                pieces.add(text.substring(start, end));
            }
            start = end + 1;
        }
        return pieces;
    }

    /** An item may be a list itself. */
    static Stream<Reading> listItems(String value) {
        Matcher quoted = QUOTED_COLLECTION.matcher(value);
        if (quoted.matches()) {
            return Stream.concat(
                    listItems(quoted.group("collection")), splitText(value).flatMap(ListItems::demoteKeyword));
        }
        boolean isClosed = CharMatcher.anyOf("]})").matchesAnyOf(value)
                && COLLECTION.matcher(value).matches();
        if (!isClosed && !TRUNCATED_COLLECTION.matcher(value).matches()) {
            return splitText(value).flatMap(ListItems::demoteKeyword);
        }
        Stream<Reading> elements = Stream.concat(
                ELEMENT.matcher(value).results().flatMap(element -> readElement(element, value)),
                listParenthesizedElements(value));
        // A list such as "Ng(mother), Al;Wu(father)" also matches COLLECTION.
        return !isClosed || (LIST_SEPARATOR.matchesAnyOf(value) && !value.startsWith("[") && !value.startsWith("{"))
                ? Stream.concat(elements, splitText(value).flatMap(ListItems::demoteKeyword))
                : elements;
    }

    /** The unquoted elements of {@code collection} if its parentheses are brackets too, without the names of types. */
    private static Stream<Reading> listParenthesizedElements(String collection) {
        if (!collection.contains("(")) {
            return Stream.of();
        }
        String bracketed =
                TYPE_AND_PARENTHESIS.matcher(collection).replaceAll("[").replace(')', ']');
        return ELEMENT.matcher(bracketed)
                .results()
                .filter(element -> element.group("bare") != null)
                .flatMap(element -> readElement(element, bracketed));
    }

    /** Whether {@code text} is a collection, has a list separator, or has only codes between its commas. */
    static boolean isExplicitList(String text) {
        return LIST_SEPARATOR.matchesAnyOf(text)
                || COLLECTION.matcher(text).matches()
                || COMMA.splitToStream(text).allMatch(ListItems::isCode);
    }

    /** Whether {@link #listItems} reads {@code text} as a collection in brackets. */
    static boolean isCollection(String text) {
        return Stream.of(COLLECTION, QUOTED_COLLECTION, TRUNCATED_COLLECTION)
                .anyMatch(pattern -> pattern.matcher(text).matches());
    }

    private static boolean isKeyword(String text) {
        return KEYWORDS.contains(text.toLowerCase(Locale.ROOT));
    }

    /** Drops an unquoted keyword in lower case. In another case it may be a surname, such as True or Null. */
    static Stream<Reading> demoteKeyword(Reading item) {
        if (KEYWORDS.contains(item.text())) {
            return Stream.of();
        }
        return Stream.of(isKeyword(item.text()) ? new Reading(item.text(), Origin.PART) : item);
    }

    private static Stream<Reading> readElement(MatchResult element, String collection) {
        if (element.group("bare") instanceof String bare) {
            Matcher quoted = QUOTED_PREFIX.matcher(bare);
            return Stream.concat(
                            readBareElement(bare.strip(), element, collection),
                            quoted.lookingAt()
                                    ? Stream.of(new Reading(quoted.group("text").strip(), Origin.ELEMENT))
                                    : Stream.of())
                    .flatMap(ListItems::demoteKeyword);
        }
        String text = Objects.requireNonNullElse(element.group("double"), element.group("single"))
                .strip();
        if (element.group("colon") instanceof String colon && colon.endsWith(":")) {
            return Stream.of(readKey(text));
        }
        return Stream.concat(
                Stream.of(new Reading(text, isKeyword(text) ? Origin.GUESS : Origin.ELEMENT)),
                Stream.ofNullable(element.group("colon") != null ? text : element.group("name"))
                        .map(ListItems::readKey));
    }

    private static Stream<Reading> readBareElement(String text, MatchResult element, String collection) {
        if (text.equals(collection)) {
            return splitText(text);
        }
        if (element.group("opening") != null && element.start() == 0) {
            return Stream.of(new Reading(text, Origin.PART));
        }
        if (":".equals(element.group("opening"))) {
            return Stream.of(readKey(text), new Reading(text, Origin.PART));
        }
        List<String> words = SPACE.splitToList(text);
        Stream<Reading> items = Stream.concat(
                        Stream.of(text), words.stream().allMatch(DIGIT::matchesAnyOf) ? words.stream() : Stream.of())
                .flatMap(item -> readMember(item, Origin.ELEMENT));
        return Stream.concat(
                items,
                MAP_ENTRY
                        .matcher(text)
                        .results()
                        .flatMap(entry -> Stream.of(
                                readKey(entry.group("key").strip()),
                                new Reading(entry.group("value").strip(), Origin.ELEMENT))));
    }

    /** An ID or a full name is data however often it occurs. */
    private static Reading readKey(String key) {
        return new Reading(key, !FieldKinds.isPropertyName(key) && isCodeOrName(key) ? Origin.ELEMENT : Origin.KEY);
    }

    /** Gives {@code text}, and its value if it has the form {@code name=value}. */
    private static Stream<Reading> readMember(String text, Origin origin) {
        Matcher member = MEMBER.matcher(text);
        return (member.matches() ? Stream.of(text, member.group("value")) : Stream.of(text))
                .map(item -> new Reading(item, origin));
    }

    /** The semicolon of an entity separates nothing; the decoded spelling of {@code text} is split instead. */
    static boolean hasEntity(String text) {
        return text.contains(";") && !Escapes.decodeEntities(text).equals(text);
    }

    private static Stream<Reading> splitText(String text) {
        if (hasEntity(text)) {
            return Stream.of();
        }
        if (LIST_SEPARATOR.matchesAnyOf(text)) {
            return splitList(text);
        }
        if (WITHIN_WORD.matchesAllOf(text) || AMOUNT.matcher(text).matches()) {
            return Stream.of();
        }
        List<String> pieces = COMMA.splitToStream(text).distinct().toList();
        List<String> words = splitAtOthers(text, WITHIN_WORD, ":");
        Stream<String> parts = Stream.of(
                        pieces.stream(),
                        splitAtOthers(text, WITHIN_PHRASE, "/:").stream().flatMap(DASH::splitToStream),
                        words.stream().filter(ListItems::isCode))
                .flatMap(stream -> stream)
                .filter(part -> part.length() < text.length())
                .distinct()
                .filter(ListItems::isPart);
        return Stream.concat(
                selectItems(pieces, words)
                        .filter(item -> item.length() < text.length())
                        .map(item -> new Reading(item, Origin.ITEM)),
                parts.map(part -> new Reading(part, Origin.PART)));
    }

    /** In prose, or after a heading as in {@code Neck: Supple}, a capitalized word is seldom a name. */
    private static Stream<Reading> splitList(String text) {
        List<String> items = LIST.splitToList(text);
        boolean isProse = items.stream().anyMatch(item -> isLongClause(item) || item.contains(": "));
        return items.stream()
                .flatMap(item -> readMember(item, Origin.ITEM))
                .map(item -> isProse && isClause(item.text()) ? new Reading(item.text(), Origin.GUESS) : item);
    }

    /** Whether an {@code item} of prose is one word, is long, has a heading, or is ordinary but for its first letter. */
    private static boolean isClause(String item) {
        return item.chars().allMatch(character -> Character.isLetter(character) || character == '.')
                || (!isCodeOrName(item)
                        && (isLongClause(item) || item.contains(": ") || isOrdinaryText(item.substring(1))));
    }

    static boolean isLongClause(String text) {
        return countWords(text) > MAX_PART_WORDS;
    }

    static int countWords(String text) {
        return CharMatcher.is(' ').countIn(text) + 1;
    }

    /** Commas and spaces also occur within names and addresses, so they make a list only of codes or full names. */
    private static Stream<String> selectItems(List<String> pieces, List<String> words) {
        if (words.stream().allMatch(word -> word.length() >= MIN_SPACED_CODE_LENGTH && isCode(word))) {
            return words.stream();
        }
        List<String> codes = pieces.stream().filter(ListItems::isCode).toList();
        if (pieces.stream().allMatch(FULL_NAME.asMatchPredicate())
                || pieces.stream().allMatch(GROUPED_CODE.asMatchPredicate())) {
            return pieces.stream();
        }
        return 2 * codes.size() >= pieces.size() ? codes.stream() : Stream.of();
    }

    static boolean isPart(String piece) {
        long length = piece.codePoints().filter(Character::isLetterOrDigit).count();
        return length >= (DIGIT.matchesAnyOf(piece) ? 3 : 2) && !isLongClause(piece);
    }

    static boolean isCode(String item) {
        return (DIGIT.matchesAnyOf(item) || item.contains("@"))
                && CODE.matcher(ENCLOSING.trimFrom(item)).matches();
    }

    /** Whether {@code item} is no code, and has only letters in lower case and few digits. */
    static boolean isOrdinaryText(String item) {
        return item.codePoints().filter(Character::isLetter).allMatch(Character::isLowerCase)
                && DIGIT.countIn(item) < ValueMatcher.MIN_DIGITS
                && !isCode(item);
    }

    private static boolean isCodeOrName(String item) {
        return isCode(item) || NAME.matcher(ENCLOSING.trimFrom(item)).matches();
    }
}
