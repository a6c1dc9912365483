package dev.cordon.ingest.label.text;

import static dev.cordon.ingest.label.text.CutText.DIGIT;
import static dev.cordon.ingest.label.text.CutText.LIST_SEPARATOR;
import static dev.cordon.ingest.label.text.CutText.startsInLowerCase;
import static dev.cordon.ingest.table.AsciiClasses.countDigits;
import static dev.cordon.ingest.table.AsciiClasses.hasDigit;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import dev.cordon.ingest.label.text.CutText.Gap;
import dev.cordon.ingest.label.text.CutText.Range;
import dev.cordon.ingest.label.text.Reading.Origin;
import dev.cordon.ingest.table.AsciiClasses;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Lists the pieces, names and codes of a labeled value. No notation is parsed: the {@link Origin} of a piece depends only on
 * its letters, on the separators beside it, and on whether it is within prose.
 */
public final class Pieces {
    /** Shorter codes between spaces are often the groups of one value, such as a postal code or a phone number. */
    private static final int MIN_SPACED_CODE_LENGTH = 6;

    /** A period after a longer word ends a sentence, and one after a shorter name is an abbreviation's. */
    private static final int MAX_ABBREVIATION_LENGTH = 3;

    /** A longer text after a heading is a sentence. */
    private static final int MAX_HEADING_VALUE_WORDS = 4;

    private static final Splitter SUBWORDS = Splitter.on(CharMatcher.anyOf("._@?\u2010\u2011-'’"));
    private static final CharMatcher NAME_SEPARATOR = CharMatcher.anyOf(".\u2010\u2011-");
    private static final Pattern KEY_SUFFIX = Pattern.compile("[\"'\\s]*+(?::(?!:|//)|=|->|\\x03)");
    private static final Pattern HEADING_SUFFIX = Pattern.compile("\\h*+[:\\r\\n\\\\]");
    private static final Pattern INTRODUCTION = Pattern.compile(
            "(?i)(?: (?:(?:grand|step|god)-?)?"
                    + "(?:son|daughter|child|mother|father|parent|sister|brother|wife|husband|spouse|partner|fianc[eé]e?|mom|dad"
                    + "|aunt|uncle|niece|nephew|cousin|(?:boy|girl)?friend|neighbou?r|roommate|guardian|caregiver|baby|named|called|met)s?"
                    + "(?:-in-law)?|(?:spoke|talked|lives|living|met) (?:with|to)|(?:accompanied|visited|brought) by|name is)$");
    private static final Pattern AMOUNT = Pattern.compile("[^\\d,]{0,4}\\d{1,2}(?:,\\d{3})++(?:\\.\\d++)?");
    private static final Pattern QUANTITY = Pattern.compile("\\d{1,3}(?:\\.\\d++)?\\p{Ll}{1,3}");
    private static final Pattern TIME = Pattern.compile("\\d\\d?:\\d\\d");

    /** Unlike a date, a blood pressure or a word such as COVID-19. */
    private static final Pattern PERSONAL_CODE = Pattern.compile(".@|\\d{6}|^(?:\\D*+\\d){9}");

    private static final Set<String> KEYWORDS = Set.of("true", "false", "null", "none");
    private static final Set<String> KEYWORD_SURNAMES = Set.of("true", "null");
    private static final CharMatcher KEY_OPERATOR = CharMatcher.anyOf(":=>");
    private static final CharMatcher OPERATOR =
            CutText.SPACE_OR_COMMA.or(LIST_SEPARATOR).or(CutText.QUOTE).negate();

    /**
     * An item may contain a delimiter, as AB/12345 and AT&T do. So the value is also cut at only the first of these sets of
     * separators, at only the first two, and so on.
     */
    private static final List<CharMatcher> OUTER_SEPARATORS = List.of(
            CharMatcher.anyOf("\"'"),
            LIST_SEPARATOR.or(CharMatcher.anyOf("[]{}<>=")),
            CharMatcher.is(','),
            CharMatcher.is('&'),
            CharMatcher.anyOf("() "));

    private final CutText words;
    private final List<Reading> readings = new ArrayList<>();

    private Pieces(CutText words) {
        this.words = words;
    }

    /** Returns false only if the ASCII text in {@code bytes[start, end)} has no pieces. It may be a quoted field. */
    static boolean mayHavePieces(byte[] bytes, int start, int end) {
        int quoteCount = end - start > 1 && bytes[start] == '"' && bytes[end - 1] == '"' ? 1 : 0;
        boolean hasSpace = false;
        boolean isOneName = true;
        boolean hasNameOrCode = false;
        for (int index = start + quoteCount, previous = ' '; index < end - quoteCount; previous = bytes[index++]) {
            int character = bytes[index];
            if (character == ' '
                    ? previous == ' '
                    : !AsciiClasses.isLetterOrDigit(character) && "._@-".indexOf(character) < 0) {
                return true;
            }
            if (previous == '-' && AsciiClasses.isUpperCase(character) && !hasNameOrCode) {
                return true;
            }
            hasNameOrCode |= AsciiClasses.isDigit(character)
                    || character == '@'
                    || (hasSpace && AsciiClasses.isUpperCase(character));
            isOneName &= AsciiClasses.isLetter(character)
                    ? previous != ' ' || AsciiClasses.isUpperCase(character)
                    : character == ' ';
            hasSpace |= character == ' ';
        }
        return hasSpace && hasNameOrCode && !isOneName;
    }

    /**
     * Returns a new list.
     *
     * @param isFreeText as in {@link CutText}
     */
    static List<Reading> listReadings(String value, boolean isFreeText) {
        // The semicolon of an entity separates nothing; the decoded spelling is cut instead.
        if ((value.contains(",") && AMOUNT.matcher(value).matches())
                || (value.contains(";") && !Escapes.decodeEntities(value).equals(value))) {
            return new ArrayList<>();
        }
        Pieces pieces = new Pieces(new CutText(value, isFreeText));
        pieces.addPieces();
        if (pieces.words.getWordCount() > 1 && pieces.words.hasDelimiter()) {
            pieces.addCompoundItems();
            pieces.addPlainListItems();
        }
        if (pieces.words.hasDelimiter() || pieces.words.hasProse()) {
            pieces.addInnerValues(value, isFreeText);
        }
        return pieces.readings;
    }

    /** Whether {@code text} is in brackets, or has a semicolon or bar but as {@code delimiter}, or only codes between that. */
    public static boolean isExplicitList(String text, char delimiter) {
        return CutText.COLLECTION.matcher(text).matches()
                || CharMatcher.anyOf(";|").and(CharMatcher.isNot(delimiter)).matchesAnyOf(text)
                || Splitter.on(delimiter).trimResults().splitToStream(text).allMatch(Pieces::isCode);
    }

    /** Whether {@code piece} is no code, and has only letters in lower case and few digits. */
    static boolean isOrdinaryText(String piece) {
        for (int index = 0; index < piece.length(); index++) {
            int codePoint = piece.codePointAt(index);
            if (Character.isLetter(codePoint) && !Character.isLowerCase(codePoint)) {
                return false;
            }
        }
        return !isCode(piece);
    }

    /** A mail address, or has 5 digits, or is one word with 3 characters that mix letters and digits. */
    private static boolean isCode(String word) {
        int digitCount = countDigits(word);
        return digitCount >= NormalizedText.MIN_DIGITS
                || ((word.indexOf('@') > 0 || (digitCount > 0 && word.length() >= 3 && hasLetter(word)))
                        && word.indexOf(' ') < 0);
    }

    private static boolean hasLetter(String word) {
        for (int index = 0; index < word.length(); index++) {
            if (Character.isLetter(word.codePointAt(index))) {
                return true;
            }
        }
        return false;
    }

    private static boolean hasUpperCase(String word) {
        for (int index = 0; index < word.length(); index++) {
            if (Character.isUpperCase(word.codePointAt(index))) {
                return true;
            }
        }
        return false;
    }

    private static boolean isName(String word) {
        return !word.isEmpty()
                && Character.isLetter(word.codePointAt(0))
                && !startsInLowerCase(word)
                && !hasDigit(word);
    }

    private void addPieces() {
        List<Range> pieces = words.listRanges(index -> words.getGap(index) != Gap.SPACE);
        boolean isList = pieces.size() > 1
                && (words.isEnclosed
                        || pieces.stream().allMatch(this::isFullName)
                        || 2 * pieces.stream().filter(this::isGroupedCode).count() >= pieces.size());
        for (Range piece : pieces) {
            boolean isItem = words.isBesideDelimiter(piece)
                    || isLongNumber(piece)
                    || (isList
                            && !words.isWithinProse(piece)
                            && (words.isEnclosed || isFullName(piece) || isGroupedCode(piece)));
            if (!piece.isClause() || (isItem && (words.isBetweenDelimiters(piece) || !words.isWithinProse(piece)))) {
                addReading(piece, isItem ? Origin.ITEM : Origin.PART);
            }
            addNames(piece);
            addCodes(piece, isItem);
        }
        // A comma may also be part of an item, as in "Quill, Zelda".
        for (Range item : words.listRanges(words::isDelimiter)) {
            if (words.hasInnerGap(item, Gap.PUNCTUATION) && (!item.isClause() || words.isBesideDelimiter(item))) {
                addReading(item, Origin.ITEM);
                List<Range> names = words.listRanges(item, index -> words.getGap(index) != Gap.SPACE);
                if (!words.isWithinProse(item) && names.stream().allMatch(this::isFullName)) {
                    names.forEach(name -> addReading(name, Origin.ITEM));
                }
            }
        }
    }

    private void addCompoundItems() {
        boolean[] isCut = new boolean[words.getWordCount()];
        for (CharMatcher separators : OUTER_SEPARATORS) {
            boolean hasNewCut = false;
            for (int index = 1; index < isCut.length; index++) {
                boolean mayCut =
                        words.isDelimiter(index) || (words.getGap(index) != Gap.SPACE && !words.isProseGap(index));
                if (!isCut[index] && mayCut && separators.matchesAnyOf(words.getSeparator(index))) {
                    isCut[index] = true;
                    hasNewCut = true;
                }
            }
            for (Range item : hasNewCut ? words.listRanges(index -> isCut[index]) : List.<Range>of()) {
                if (words.hasInnerGap(item, Gap.DELIMITER)) {
                    addReading(item, Origin.ITEM);
                }
            }
        }
    }

    private void addInnerValues(String value, boolean isFreeText) {
        for (String part : InnerValues.listParts(value, words.hasProse())) {
            Pieces inner = new Pieces(new CutText(part, isFreeText));
            if (InnerValues.isCollection(part) || !inner.words.hasProse()) {
                inner.addPieces();
                inner.addCompoundItems();
                if (!inner.words.hasDelimiter() && inner.words.getWordCount() > 0) {
                    inner.addReading(new Range(0, inner.words.getWordCount()), Origin.ITEM);
                }
                readings.addAll(inner.readings);
            }
        }
    }

    /** A list of one word labels it in any case, and so does a list of several, such as {@code drevany;pell}. */
    private void addPlainListItems() {
        String separator = words.getSeparator(1);
        if (separator.length() == 1
                && LIST_SEPARATOR.matchesAllOf(separator)
                && IntStream.range(1, words.getWordCount())
                        .allMatch(index -> words.getSeparator(index).equals(separator))) {
            for (int index = 0; index < words.getWordCount(); index++) {
                if (startsInLowerCase(words.getWord(index))) {
                    addReading(new Range(index, index + 1), Origin.WORD);
                }
            }
        }
    }

    private boolean isFullName(Range piece) {
        return piece.getWordCount() > 1
                && !piece.isClause()
                && isName(words.getWord(piece.first()))
                && isName(words.getWord(piece.end() - 1));
    }

    /** Such as a phone number in groups. */
    private boolean isLongNumber(Range piece) {
        return piece.getWordCount() > 1
                && DIGIT.matchesAllOf(words.getWord(piece.end() - 1))
                && isGroupedCode(piece)
                && countDigits(words.getText(piece)) >= NormalizedText.IDENTIFIER_DIGITS;
    }

    /** One code, or groups of digits and capitals such as {@code SW1A 9XZ}. */
    private boolean isGroupedCode(Range piece) {
        String text = words.getText(piece);
        return piece.getWordCount() == 1
                ? isCode(text)
                : hasDigit(text) && text.codePoints().noneMatch(Character::isLowerCase);
    }

    /** Adds each run of capitalized words, and the capitalized parts of other words. */
    private void addNames(Range piece) {
        boolean splitsAtSpaces = isBetweenOperators(piece);
        for (int first = piece.first(), end; first < piece.end(); first = end) {
            end = first + 1;
            String word = words.getWord(first);
            if (!isName(word)) {
                if (hasUpperCase(word) && !isCode(word)) {
                    Origin origin = words.isWithinProse(new Range(first, end)) ? Origin.PART : Origin.WORD;
                    SUBWORDS.splitToStream(word).filter(Pieces::isName).forEach(subword -> addText(subword, origin));
                }
                continue;
            }
            while (end < piece.end() && isName(words.getWord(end)) && !startsSentence(end)) {
                end++;
            }
            Range name = new Range(first, end);
            if (name.isClause() || (name.getWordCount() == 1 && end < piece.end() && startsSentence(first))) {
                continue;
            }
            if (words.isWithinProse(name)) {
                addReading(name, isPersonalName(name, piece) ? Origin.WORD : Origin.PART);
                if (name.getWordCount() > 1 && PersonNames.isTitle(words.getWord(first))) {
                    addText(words.getText(new Range(first + 1, end)), Origin.AMBIGUOUS);
                } else if (isValueOfHeading(name, piece) || isIntroduced(name)) {
                    addText(words.getText(name), Origin.AMBIGUOUS);
                }
                continue;
            }
            addWords(name);
            if (name.equals(piece)) {
                addNameParts(words.getText(name));
            }
            for (int index = first; index < end && name.getWordCount() > 1 && splitsAtSpaces; index++) {
                addWords(new Range(index, index + 1));
            }
        }
    }

    /** As in "Kin=Drevany Role=wife", where the spaces separate entries. */
    private boolean isBetweenOperators(Range piece) {
        String operator = words.getSeparator(piece.end()).strip();
        return !operator.isEmpty() && operator.equals(OPERATOR.retainFrom(words.getSeparator(piece.first())));
    }

    /** In prose, one capitalized word, an acronym or a heading is in too many other texts. */
    private boolean isPersonalName(Range name, Range piece) {
        return name.getWordCount() > 1
                && !HEADING_SUFFIX.matcher(words.getSeparator(piece.end())).lookingAt()
                && IntStream.of(name.first(), name.end() - 1)
                        .allMatch(index -> words.getWord(index).codePoints().anyMatch(Character::isLowerCase));
    }

    /** Whether a relation or a verb of contact precedes {@code name} in its sentence, as in "her son, Tobiah" or "spoke with Drevany". */
    private boolean isIntroduced(Range name) {
        int first = name.first();
        if (first == 0
                || !CutText.SPACE_OR_COMMA.or(CharMatcher.is('(')).matchesAllOf(words.getSeparator(first))
                || words.getSeparator(first).contains(".")) {
            return false;
        }
        String before = (first > 1 ? words.getWord(first - 2) : "") + " " + words.getWord(first - 1);
        return INTRODUCTION.matcher(before).find();
    }

    /** Whether {@code name} ends a short piece after a colon, as in {@code kin: van Drevany}, or follows an equals sign. */
    private boolean isValueOfHeading(Range name, Range piece) {
        String before = words.getSeparator(piece.first());
        return KEY_OPERATOR.matchesAnyOf(before)
                && (words.isProseGap(piece.first()) || CutText.QUOTE.matchesNoneOf(before))
                && !isKeyword(words.getText(name))
                && ((name.first() == piece.first() && before.contains("="))
                        || (name.end() - piece.first() <= MAX_HEADING_VALUE_WORDS
                                && (name.end() == piece.end() || startsSentence(name.end()))
                                && !words.getSeparator(name.end()).startsWith(":")));
    }

    /** As in {@code Mrs. Drevany} or {@code Pell-Drevany}. A short part is too often a word, as in {@code Self-Pay}. */
    private void addNameParts(String name) {
        if (NAME_SEPARATOR.matchesAnyOf(name)) {
            for (String part : Splitter.on(NAME_SEPARATOR).trimResults().split(name)) {
                if (part.length() >= NormalizedText.DISTINCTIVE_LENGTH && isName(part)) {
                    addText(part, Origin.WORD);
                }
            }
        }
    }

    private boolean startsSentence(int index) {
        if (index == 0) {
            return words.isProseGap(1) || !words.hasDelimiter();
        }
        String separator = words.getSeparator(index);
        String previous = words.getWord(index - 1);
        return separator.startsWith(".")
                ? previous.length() > MAX_ABBREVIATION_LENGTH || !isName(previous)
                : words.isProseGap(index + 1) && (!words.isProseGap(index) || separator.contains("\n"));
    }

    private void addCodes(Range piece, boolean isItem) {
        boolean hasOnlyCodes = isItem || !words.isWithinProse(piece);
        for (int index = piece.first(); index < piece.end() && hasOnlyCodes; index++) {
            String word = words.getWord(index);
            hasOnlyCodes = isItem ? hasDigit(word) : word.length() >= MIN_SPACED_CODE_LENGTH && isCode(word);
        }
        for (int index = piece.first(); index < piece.end(); index++) {
            String word = words.getWord(index);
            if ((!hasOnlyCodes && !isCode(word)) || startsWithTime(word)) {
                continue;
            }
            Range range = new Range(index, index + 1);
            boolean isOrdinary = words.isWithinProse(range)
                    ? !PERSONAL_CODE.matcher(word).find()
                    : QUANTITY.matcher(word).matches();
            if (index + 1 < piece.end() && startsWithTime(words.getWord(index + 1))) {
                // The date of a timestamp equals everyone's.
                addReading(range, Origin.PART);
            } else if (hasOnlyCodes) {
                addReading(range, Origin.ITEM);
            } else if (isOrdinary) {
                addReading(range, Origin.PART);
            } else {
                addWords(range);
            }
            for (String subword : word.contains("/") ? Splitter.on('/').split(word) : List.<String>of()) {
                if (isCode(subword)) {
                    addText(subword, isOrdinary ? Origin.PART : Origin.WORD);
                }
            }
        }
    }

    private static boolean startsWithTime(String word) {
        return word.indexOf(':') > 0 && TIME.matcher(word).lookingAt();
    }

    /** Adds a name or a code, which is an item if it is beside a delimiter. */
    private void addWords(Range range) {
        addReading(range, words.isBesideDelimiter(range) ? Origin.ITEM : Origin.WORD);
    }

    private void addReading(Range range, Origin origin) {
        String text = words.getText(range);
        String before = words.getSeparator(range.first());
        String after = words.getSeparator(range.end());
        boolean isKey = origin == Origin.ITEM && KEY_SUFFIX.matcher(after).lookingAt();
        // No notation spells a literal as Null. Python's True, a constant of most programs, is a name only in markup.
        if (isKeyword(text) && !text.equals("Null") && !(text.equals("True") && isInMarkup(before, after))) {
            boolean isItem = origin == Origin.ITEM && text.equals("True") && !isValueOfKey(before);
            addKeyword(text, isItem || before.endsWith("\"") || before.endsWith("'"), isKey);
        } else if (text.equals("Patient") && after.equals("/")) {
            // The prefix of a FHIR reference is a word of most notes.
            return;
        } else if (origin != Origin.ITEM) {
            addText(text, origin);
        } else if (isPrefix(range)) {
            addText(text, isName(text) && !words.isWithinProse(range) ? Origin.WORD : Origin.PART);
        } else if (isKey && !words.isProseGap(range.end())) {
            addText(text, Origin.KEY);
        } else if (words.isWithinProse(range) && !words.isBetweenDelimiters(range) && !isItemOfProse(range)) {
            addText(text, Origin.PART);
        } else if (text.length() > 1
                || (words.isEnclosed && !after.startsWith("'"))
                || LIST_SEPARATOR.matchesAnyOf(before + after)) {
            readings.add(new Reading(
                    text, words.isWithinProse(range) && !isItemOfProse(range) ? Origin.GUESS : Origin.ITEM));
        }
    }

    private static boolean isKeyword(String text) {
        return text.length() <= "false".length() && KEYWORDS.contains(text.toLowerCase(Locale.ROOT));
    }

    private static boolean isInMarkup(String before, String after) {
        return (before.endsWith(">") && after.startsWith("<"))
                || (before.endsWith("]") && after.startsWith("["))
                || after.startsWith("]]>");
    }

    private static boolean isValueOfKey(String separator) {
        String operator = separator.strip();
        return operator.endsWith(":") || operator.endsWith("=");
    }

    /** Unless it is in lower case and unquoted, a keyword may be a surname. */
    private void addKeyword(String text, boolean countsInPublicFields, boolean isKey) {
        if (countsInPublicFields) {
            addText(text, isKey ? Origin.KEY : Origin.GUESS);
        }
        if (!KEYWORDS.contains(text)) {
            boolean isSurname = KEYWORD_SURNAMES.contains(text.toLowerCase(Locale.ROOT));
            addText(text, isSurname ? Origin.AMBIGUOUS : Origin.PART);
        }
    }

    /** Whether {@code range}, which is beside a delimiter in prose, is the value of a key, or more than a word or a short sentence. */
    private boolean isItemOfProse(Range range) {
        String text = words.getText(range);
        return (isFullName(range) && isPersonalName(range, range))
                || (isGroupedCode(range) && !QUANTITY.matcher(text).matches())
                || (words.isBetweenDelimiters(range)
                        && !range.isClause()
                        && (words.getSeparator(range.first()).contains("=")
                                || (!text.codePoints().allMatch(Character::isLetter)
                                        && !text.contains(": ")
                                        && !isOrdinaryText(text.substring(1)))));
    }

    /** As in {@code Member/17} or {@code SNOMED:44054006}. A public column may hold such a prefix on purpose. */
    private boolean isPrefix(Range range) {
        return range.end() < words.getWordCount()
                && switch (words.getSeparator(range.end())) {
                    case "/" -> hasDigit(words.getWord(range.end()));
                    case ":" -> isCode(words.getWord(range.end()));
                    default -> false;
                }
                && !hasDigit(words.getText(range));
    }

    private void addText(String text, Origin origin) {
        if (text.length() >= (hasDigit(text) ? 3 : 2)) {
            readings.add(new Reading(text, origin));
        }
    }
}
