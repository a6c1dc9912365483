package dev.cordon.ingest.label.dictionary;

import static dev.cordon.ingest.label.text.NormalizedText.DISTINCTIVE_LENGTH;
import static dev.cordon.ingest.label.text.NormalizedText.IDENTIFIER_DIGITS;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import dev.cordon.ingest.label.entry.Entries;
import dev.cordon.ingest.label.text.Identifiers;
import dev.cordon.ingest.label.text.NormalizedText;
import dev.cordon.ingest.label.text.PersonNames;
import dev.cordon.ingest.label.text.Subject;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Searches a text for the dictionary's values. A value has a marker for each of its prefixes of 6, 12, 24, ... bytes,
 * and a search extends a match only while it finds markers, so most tokens cost one or two probes. All tokens of a
 * text advance by one prefix at a time, and their {@link Probes} go to the filter together.
 */
public final class ValueMatcher {
    /** A shorter own value of another record does not count in a public field. */
    private static final int MIN_CODE_DIGITS = 3;

    /** A shorter plural of another person's value is too often a word of its own, as with Doe and Thi. */
    private static final int MIN_PLURAL_LENGTH = 5;

    /** A shorter identifier, such as a diagnosis code, is a part of too many public IDs. */
    private static final int MIN_PUBLIC_EMBEDDED_LENGTH = 8;

    /** A longer number is found within a run of digits by this many of its first digits. */
    private static final int MAX_WINDOW_DIGITS = 32;

    /** A longer run of groups is a timestamp or a list. */
    private static final int MAX_GROUPED_DIGITS = 12;

    /** Between two words of a name may be one middle name, or initials and particles of this many bytes, as in "de la". */
    private static final int MAX_INNER_LENGTH = 4;

    /** In the dictionary while it has segments of the first release. */
    private static final long FIRST_RELEASE_KEY = computeLengthKey(1);

    /** A flag of an own key: it was met in a public field. */
    private static final int IN_PUBLIC_FIELD = Entries.PUBLIC_VALUE;

    /** A flag of an own key: it counts only if it is the subject's ID. */
    private static final int ONLY_AS_ID = Entries.IDENTIFIER;

    private static final long[] NO_KEYS = {};

    private static final Splitter LIST_SEPARATOR = Splitter.on(CharMatcher.anyOf(",;|"));

    /** What is searched. */
    public enum Scope {
        PUBLIC,
        SCAN,
        CONSTANT,
        NAME
    }

    private record Word(long key, int firstToken, int endToken, boolean isAllowed) {}

    private final Dictionary dictionary;
    private final @Nullable AbsentPrefixes absentPrefixes;
    private final boolean hasFirstReleaseEntries;
    private final Probes values = new Probes();

    private final MarkedTokens marked = new MarkedTokens();

    /** The words of the text that are someone's own values, and so may be those of a name. */
    private final List<Word> words = new ArrayList<>();

    private NormalizedText text = new NormalizedText();
    private Scope scope = Scope.SCAN;
    private Subject subject = Subject.NONE;
    private long columnKey;
    private @Nullable WithholdingReason reason;
    private boolean dependsOnColumn;
    private long[] ownKeys = new long[16];
    private int ownKeyCount;
    private int matchFirstToken;
    private int matchEndToken;
    private int matchSuffixLength;
    /** When set, the search adds each match and goes on. */
    private @Nullable List<String> matches;

    /** Each search reads all entries that its result depends on. */
    public ValueMatcher(Dictionary dictionary) {
        this(dictionary, null);
    }

    /** @param absentPrefixes what earlier searches of fields have learned about {@code dictionary} */
    public ValueMatcher(Dictionary dictionary, @Nullable AbsentPrefixes absentPrefixes) {
        this.dictionary = dictionary;
        this.absentPrefixes = absentPrefixes;
        hasFirstReleaseEntries = dictionary.getFlags(FIRST_RELEASE_KEY) != 0;
    }

    /** The first release did not record the lengths of its numbers, so each is tried. */
    static long[] listFirstReleaseMarkers() {
        return LongStream.concat(
                        LongStream.of(FIRST_RELEASE_KEY),
                        IntStream.rangeClosed(IDENTIFIER_DIGITS, MAX_WINDOW_DIGITS)
                                .mapToLong(ValueMatcher::computeLengthKey))
                .map(key -> key | Entries.MARKER)
                .sorted()
                .toArray();
    }

    /** Gives the entry of a value with {@code flags}, and the markers through which a search reaches it. */
    public static void addEntries(NormalizedText value, int firstToken, int endToken, int flags, LongConsumer entries) {
        addByteRange(value, value.getTokenStart(firstToken), value.getLength(firstToken, endToken), flags, entries);
    }

    /** As {@link #addEntries}, for {@code size} bytes from {@code start}. */
    public static void addByteRange(NormalizedText value, int start, int size, int flags, LongConsumer entries) {
        entries.accept(value.computeKey(start, size) | flags);
        for (int prefix = DISTINCTIVE_LENGTH; prefix <= size; prefix *= 2) {
            entries.accept(value.computeMarkerKey(start, prefix) | Entries.MARKER);
        }
        if (size >= IDENTIFIER_DIGITS && value.hasOnlyDigits(start, size)) {
            int window = Math.min(size, MAX_WINDOW_DIGITS);
            entries.accept(computeLengthKey(window) | Entries.MARKER);
            if (window < size) {
                entries.accept(value.computeKey(start, window) | flags);
            }
        }
    }

    /**
     * Gives the entries of a value that counts in fewer scopes. They are those of an own value, with {@code flags} on its
     * key within {@link Subject#ANY_KEY}, where the code check does not look. There {@link Entries#SHORT_VALUE} marks a
     * value that counts in scan fields only.
     */
    public static void addFieldEntries(NormalizedText value, int flags, LongConsumer entries) {
        addEntries(value, 0, value.getTokenCount(), Entries.OWN_VALUE | Entries.MARKER, entries);
        entries.accept(Entries.combineKeys(value.computeKey(), Subject.ANY_KEY) | flags);
    }

    /** The key of a code of {@link NormalizedText#MIN_DIGITS} digits, such as 296.32, with the position of its first separator. */
    public static long computeGroupingKey(NormalizedText text, int firstToken, int endToken) {
        return Entries.combineKeys(
                text.computeKey(text.getTokenStart(firstToken), NormalizedText.MIN_DIGITS),
                (long) (endToken - firstToken) * NormalizedText.MIN_DIGITS
                        + text.getLength(firstToken, firstToken + 1));
    }

    private static long computeLengthKey(int digitCount) {
        return Entries.createKey(Entries.mix(digitCount), true);
    }

    List<String> listValues(String code, Scope codeScope) {
        List<String> found = new ArrayList<>();
        matches = found;
        byte[] bytes = code.getBytes(UTF_8);
        text.setText(bytes, 0, bytes.length, UTF_8);
        do {
            findReason(text, codeScope, Subject.NONE, 0);
        } while (text.decodeEscapes());
        if (text.isUndecodable()) {
            found.add(code);
        }
        List<String> items = LIST_SEPARATOR.splitToList(code);
        if (codeScope == Scope.CONSTANT && items.size() > 1) {
            items.forEach(item -> found.addAll(listValues(item, codeScope)));
        }
        return found.stream().distinct().toList();
    }

    /** Searches the current spelling of {@code field}. Returns why it is withheld, or null. */
    public @Nullable WithholdingReason findReason(
            NormalizedText field, Scope fieldScope, Subject fieldSubject, long fieldColumnKey) {
        text = field;
        scope = fieldScope;
        subject = fieldSubject;
        columnKey = fieldColumnKey;
        reason = null;
        words.clear();
        if (matchesNumbers()) {
            return reason;
        }
        addFirstProbes();
        for (int prefix = DISTINCTIVE_LENGTH; !matchesValues(); prefix *= 2) {
            if (marked.getCount() == 0) {
                return matchesName() ? reason : findEmbeddedIdentifier();
            }
            values.clear();
            int candidateCount = marked.findCandidates(text, dictionary, prefix);
            for (int index = 0; index < candidateCount; index++) {
                addLongProbes(marked.getCandidate(index), prefix);
            }
            values.retainCandidates(dictionary);
            marked.retainMarked(text, dictionary, 2 * prefix);
        }
        return reason;
    }

    /** Applies the rules for numbers, and that for the first release's values. Returns whether the search ends. */
    private boolean matchesNumbers() {
        int count = hasFirstReleaseEntries ? text.getTokenCount() : text.getNumberCount();
        for (int index = 0; index < count; index++) {
            int token = hasFirstReleaseEntries ? index : text.getNumberToken(index);
            if ((text.isNumber(token)
                            && (containsLongNumber(token) || matchesPaddedNumber(token) || matchesDigits(token)))
                    || (hasFirstReleaseEntries && matchesFirstReleaseValue(token))) {
                return true;
            }
        }
        return false;
    }

    /** Sets the probes to those short values and first markers of all tokens that pass the dictionary's filter. */
    private void addFirstProbes() {
        values.clear();
        marked.clear(text);
        AbsentPrefixes cache = isInField() ? absentPrefixes : null;
        if (cache != null) {
            cache.listUnknownTokens(text, scope == Scope.PUBLIC, marked);
        } else {
            for (int token = 0; token < text.getTokenCount(); token++) {
                marked.addToken(token, 1);
            }
        }
        for (int index = 0; index < marked.getCount(); index++) {
            addShortProbes(marked.getToken(index));
        }
        values.retainCandidates(dictionary);
        marked.retainMarked(text, dictionary, DISTINCTIVE_LENGTH);
        if (cache != null) {
            cache.mergeTokens(text, values, marked);
        }
    }

    private @Nullable WithholdingReason findEmbeddedIdentifier() {
        int minLength = scope == Scope.PUBLIC ? MIN_PUBLIC_EMBEDDED_LENGTH : DISTINCTIVE_LENGTH;
        if (scope == Scope.NAME || !(Runs.findIdentifier(text, dictionary, minLength) instanceof Runs.Match match)) {
            return null;
        }
        recordMatch(match.firstToken(), match.endToken(), 0);
        return WithholdingReason.DICTIONARY;
    }

    /** Whether a search since {@link #clearOwnKeys} may end otherwise in another column of its class. */
    public boolean dependsOnColumn() {
        return dependsOnColumn;
    }

    public void clearOwnKeys() {
        ownKeyCount = 0;
        dependsOnColumn = false;
    }

    /** The keys of the own values, of whichever subject, that the searches since {@link #clearOwnKeys} have met. */
    public long[] copyOwnKeys() {
        return ownKeyCount == 0 ? NO_KEYS : Arrays.copyOf(ownKeys, ownKeyCount);
    }

    /**
     * Whether searches that found no match, and met the {@link #copyOwnKeys own keys} {@code keys}, would find one for
     * {@code fieldSubject}. It reads the entries that those would read in addition.
     */
    public boolean hasOwnValue(Subject fieldSubject, long[] keys) {
        for (long ownKey : keys) {
            if (belongsToSubject(ownKey, fieldSubject)) {
                return true;
            }
        }
        return false;
    }

    /** The words of the last match, without a plural's suffix, since an allowed word is the dictionary's value. */
    public String formatMatch() {
        String words = text.formatTokens(matchFirstToken, matchEndToken);
        return words.substring(0, words.length() - matchSuffixLength).stripTrailing();
    }

    private void addShortProbes(int token) {
        int start = text.getTokenStart(token);
        boolean skipsAmounts = scope == Scope.PUBLIC;
        for (int end = token + 1; end <= text.getTokenCount(); end++) {
            int size = text.getTokenStart(end) - start;
            addStemProbes(token, end, 0, DISTINCTIVE_LENGTH);
            if (size >= DISTINCTIVE_LENGTH) {
                return;
            }
            skipsAmounts = skipsAmounts && text.isNumber(end - 1);
            if (scope == Scope.SCAN || (size > 1 && !(skipsAmounts && size < MIN_CODE_DIGITS))) {
                values.addProbe(text.computeKey(start, size), token, end);
            }
        }
    }

    /** Adds the values from {@code token} that have at least {@code prefix} bytes, and fewer than twice as many. */
    private void addLongProbes(int token, int prefix) {
        int start = text.getTokenStart(token);
        for (int end = text.findToken(start + prefix - 1) + 1; end <= text.getTokenCount(); end++) {
            int size = text.getTokenStart(end) - start;
            addStemProbes(token, end, prefix, 2 * prefix);
            if (size >= 2 * prefix) {
                return;
            }
            values.addProbe(text.computeKey(start, size), token, end);
        }
    }

    /** Adds the singulars of the tokens that have at least {@code minLength} and fewer than {@code endLength} bytes. */
    private void addStemProbes(int token, int endToken, int minLength, int endLength) {
        for (int count = scope == Scope.NAME ? 0 : text.countSuffixBytes(token, endToken); count > 0; count--) {
            int size = text.getLength(token, endToken) - count;
            if (size >= minLength && size < endLength) {
                values.addProbe(text.computeKey(text.getTokenStart(token), size), token, endToken);
            }
        }
    }

    /** Finds the short values of replaced files, which the first release stored for its code check. */
    private boolean matchesFirstReleaseValue(int token) {
        if (scope != Scope.SCAN && scope != Scope.CONSTANT) {
            return false;
        }
        int minLength = scope == Scope.SCAN && text.isNumber(token) ? NormalizedText.MIN_DIGITS : 3;
        int size = text.getLength(token, token + 1);
        if (size < minLength
                || size >= DISTINCTIVE_LENGTH
                || dictionary.getFlags(text.computeFirstReleaseKey(token, token + 1)) == 0) {
            return false;
        }
        reason = WithholdingReason.DICTIONARY;
        return recordMatch(token, token + 1, 0);
    }

    /** Looks for a value that equals a number from {@code token} on without its leading zeros. Returns whether the search ends. */
    private boolean matchesPaddedNumber(int token) {
        int start = text.getUnpaddedStart(token);
        // Two digits are a part of a date or a time, unless they start a long number such as a French phone's.
        boolean isPadded = text.isPadded(token);
        if (!isPadded && (start == text.getTokenStart(token) || (token > 0 && text.isNumber(token - 1)))) {
            return false;
        }
        for (int end = token + 1; end <= text.getTokenCount() && text.isNumber(end - 1); end++) {
            int size = text.getTokenStart(end) - start;
            if (end > token + 1 && (size > MAX_GROUPED_DIGITS || text.isZero(token))) {
                return false;
            }
            int minSize = end > token + 1 ? DISTINCTIVE_LENGTH : scope == Scope.PUBLIC ? MIN_CODE_DIGITS : 1;
            if (size < (isPadded ? minSize : IDENTIFIER_DIGITS)) {
                continue;
            }
            long key = text.computeKey(start, size);
            int flags = dictionary.getFlags(key);
            if (isSubjectValue(key, flags, size < NormalizedText.MIN_DIGITS)) {
                return reportMatch(WithholdingReason.OWN_SUBJECT, token, end);
            }
            if (size >= DISTINCTIVE_LENGTH
                    && flags != 0
                    && isDictionaryValue(key, addFieldFlags(key, flags), token, end)
                    && !isUnlabeledInItsColumn(text.computeKey(), flags)
                    && reportMatch(WithholdingReason.DICTIONARY, token, end)) {
                return true;
            }
        }
        return false;
    }

    /**
     * Looks for the {@link Identifiers#computeDigitsKey significant digits} of an ID in {@code token}, and in a long number whose
     * groups start there. Returns whether the search ends.
     */
    private boolean matchesDigits(int token) {
        int start = text.getUnpaddedStart(token);
        if (text.getTokenStart(token + 1) - start >= NormalizedText.MIN_DIGITS
                && matchesDigits(start, token, token + 1, false)) {
            return true;
        }
        if (token > 0 && text.isNumber(token - 1)) {
            return false;
        }
        int end = token + 1;
        while (end < text.getTokenCount() && text.isNumber(end)) {
            end++;
        }
        int size = text.getLength(token, end);
        if (end == token + 1 || size < DISTINCTIVE_LENGTH || size > MAX_GROUPED_DIGITS) {
            return false;
        }
        // Other groups are mostly those of an amount or a date.
        boolean isIdentifier = end > token + 2 && size >= IDENTIFIER_DIGITS;
        return (isIdentifier || scope == Scope.SCAN) && matchesDigits(start, token, end, !isIdentifier);
    }

    private boolean matchesDigits(int start, int firstToken, int endToken, boolean isOwnValueOnly) {
        long key = Identifiers.computeDigitsKey(text, start, text.getTokenStart(endToken) - start);
        int flags = scope == Scope.NAME ? 0 : dictionary.getFlags(key);
        if (isSubjectValue(key, flags, false)) {
            return reportMatch(WithholdingReason.OWN_SUBJECT, firstToken, endToken);
        }
        return !isOwnValueOnly
                && countsInScope(flags)
                && (scope != Scope.PUBLIC || isWhole(firstToken, endToken))
                && !(isInField() && Runs.isInRandomId(text, firstToken, endToken))
                && reportMatch(WithholdingReason.DICTIONARY, firstToken, endToken);
    }

    /** Looks for a name among {@link #words}: one after a title, or two that are adjacent. Returns whether the search ends. */
    private boolean matchesName() {
        if (words.isEmpty() || (matches != null && !matches.isEmpty())) {
            return false;
        }
        words.sort(Comparator.comparingInt(Word::firstToken));
        for (int index = 0; index < words.size(); index++) {
            Word word = words.get(index);
            if (word.firstToken() > 0
                    && !word.isAllowed()
                    && PersonNames.isTitle(text, word.firstToken() - 1)
                    && text.findRunStart(word.firstToken()) == word.firstToken()
                    && matchesNameKey(
                            PersonNames.computeTitledKey(word.key()), word.firstToken() - 1, word.endToken())) {
                return true;
            }
            for (int next = index + 1; next < words.size(); next++) {
                Word other = words.get(next);
                int innerCount = other.firstToken() - word.endToken();
                if (innerCount > 1 && text.getLength(word.endToken(), other.firstToken()) > MAX_INNER_LENGTH) {
                    break;
                }
                if (innerCount >= 0
                        && !(word.isAllowed() && other.isAllowed())
                        && text.countDigits(word.endToken(), other.firstToken()) == 0
                        && matchesNameKey(
                                PersonNames.computePairKey(word.key(), other.key()),
                                word.firstToken(),
                                other.endToken())) {
                    return true;
                }
            }
        }
        return false;
    }

    private boolean matchesNameKey(long key, int firstToken, int endToken) {
        int flags = dictionary.getFlags(key);
        return countsInScope(flags)
                && !(scope == Scope.PUBLIC && isUnlabeledInItsColumn(text.computeKey(), flags))
                && reportMatch(WithholdingReason.DICTIONARY, firstToken, endToken);
    }

    /** For the flags of a derived key, on which {@link Entries#SHORT_VALUE} marks a value that counts in scan fields only. */
    private boolean countsInScope(int flags) {
        return (flags & (Entries.VALUE | Entries.PUBLIC_VALUE | (scope == Scope.SCAN ? Entries.SHORT_VALUE : 0))) != 0;
    }

    /** Returns whether the search ends. */
    private boolean reportMatch(WithholdingReason matchReason, int firstToken, int endToken) {
        reason = matchReason;
        return recordMatch(firstToken, endToken, 0);
    }

    /** Looks up the pending values. Returns whether the search ends. */
    private boolean matchesValues() {
        for (int index = 0; index < values.getSize(); index++) {
            if (matchesKey(values.getKey(index), values.getFirstToken(index), values.getEndToken(index))) {
                return true;
            }
        }
        return false;
    }

    /** In a public field punctuation ends a run of digits, since timestamps would otherwise hold random numbers. */
    private boolean containsLongNumber(int token) {
        int end = token + 1;
        if (scope != Scope.PUBLIC) {
            if (token > 0 && text.isNumber(token - 1)) {
                return false;
            }
            while (end < text.getTokenCount() && text.isNumber(end)) {
                end++;
            }
        }
        int start = text.getTokenStart(token);
        int size = text.getLength(token, end);
        for (int window = IDENTIFIER_DIGITS; window < size && window <= MAX_WINDOW_DIGITS; window++) {
            int lastOffset = dictionary.getFlags(computeLengthKey(window)) == 0 ? -1 : size - window;
            for (int offset = 0; offset <= lastOffset; offset++) {
                if (matchesKey(text.computeKey(start + offset, window), token, end)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Returns whether the search ends. */
    private boolean matchesKey(long key, int firstToken, int endToken) {
        int flags = dictionary.getFlags(key);
        if (flags == 0) {
            return false;
        }
        if ((flags & Entries.OWN_VALUE) != 0 && scope != Scope.NAME && !text.isNumber(firstToken)) {
            words.add(new Word(key, firstToken, endToken, (flags & Entries.MARKER) == 0));
        }
        flags = addFieldFlags(key, flags);
        boolean isAmount =
                text.getLength(firstToken, endToken) < NormalizedText.MIN_DIGITS && text.isNumber(firstToken, endToken);
        if (isSubjectValue(key, flags, isAmount)) {
            reason = WithholdingReason.OWN_SUBJECT;
        } else if (isDictionaryValue(key, flags, firstToken, endToken)
                && !(isInField() && Runs.isChanceMatch(text, firstToken, endToken))) {
            reason = WithholdingReason.DICTIONARY;
        } else {
            return false;
        }
        return recordMatch(firstToken, endToken, findSuffixLength(key, firstToken, endToken));
    }

    /** Returns {@code flags} with those of {@link #addFieldEntries}. An allowed word has no marker, so it does not reach them. */
    private int addFieldFlags(long key, int flags) {
        if ((flags & Entries.MARKER) == 0 || !isInField()) {
            return flags;
        }
        int fieldFlags = dictionary.getFlags(Entries.combineKeys(key, Subject.ANY_KEY));
        return flags
                | fieldFlags
                | (scope == Scope.SCAN && (fieldFlags & Entries.SHORT_VALUE) != 0 ? Entries.VALUE : 0);
    }

    /** Returns the length of the suffix without which the tokens have {@code key}, or 0. */
    private int findSuffixLength(long key, int firstToken, int endToken) {
        int length = text.countSuffixBytes(firstToken, endToken);
        while (length > 0
                && key
                        != text.computeKey(
                                text.getTokenStart(firstToken), text.getLength(firstToken, endToken) - length)) {
            length--;
        }
        return length;
    }

    /** Returns whether the search ends. */
    private boolean recordMatch(int firstToken, int endToken, int suffixLength) {
        matchSuffixLength = suffixLength;
        matchFirstToken = firstToken;
        matchEndToken = endToken;
        if (matches != null) {
            matches.add(formatMatch());
        }
        return matches == null;
    }

    /** In a public field without a word, a short number is an amount or a part of a date, unless it is the subject. */
    private boolean isSubjectValue(long key, int flags, boolean isAmount) {
        if ((flags & Entries.OWN_VALUE) == 0) {
            return false;
        }
        if (ownKeyCount == ownKeys.length) {
            ownKeys = Arrays.copyOf(ownKeys, 2 * ownKeyCount);
        }
        long ownKey =
                scope == Scope.PUBLIC ? key | IN_PUBLIC_FIELD | (isAmount && !text.hasWord() ? ONLY_AS_ID : 0) : key;
        ownKeys[ownKeyCount++] = ownKey;
        return belongsToSubject(ownKey, subject);
    }

    private boolean belongsToSubject(long ownKey, Subject owner) {
        long subjectKey = owner.key();
        return subjectKey == Subject.ANY_KEY
                || (subjectKey != Subject.NO_KEY
                        && ((ownKey & ONLY_AS_ID) == 0 || Entries.getKey(ownKey) == owner.idKey())
                        && (hasSubjectEntry(ownKey, subjectKey)
                                || (owner.idKey() != subjectKey && hasSubjectEntry(ownKey, owner.idKey()))
                                || (owner.undecodedKey() != subjectKey
                                        && hasSubjectEntry(ownKey, owner.undecodedKey()))));
    }

    private boolean hasSubjectEntry(long ownKey, long subjectKey) {
        int ignoredFlags = (ownKey & IN_PUBLIC_FIELD) != 0 ? Entries.SHORT_VALUE : 0;
        return (dictionary.getFlags(Entries.combineKeys(Entries.getKey(ownKey), subjectKey)) & ~ignoredFlags) != 0;
    }

    private boolean isDictionaryValue(long key, int flags, int firstToken, int endToken) {
        boolean isOneToken = endToken == firstToken + 1;
        int size = text.getLength(firstToken, endToken);
        boolean isPlural = !text.isNumber(endToken - 1) && key != text.computeKey(text.getTokenStart(firstToken), size);
        if (isPlural) {
            return size >= MIN_PLURAL_LENGTH
                    && (flags & (scope == Scope.PUBLIC ? Entries.IDENTIFIER : Entries.VALUE | Entries.PUBLIC_VALUE))
                            != 0;
        }
        if ((flags & (Entries.VALUE | Entries.PUBLIC_VALUE)) == 0) {
            // Two letters, such as the surname On, are a word of too many phrases.
            int minLength = isOneToken ? 3 : text.countDigits(firstToken, endToken) > 0 ? 4 : DISTINCTIVE_LENGTH;
            return scope == Scope.CONSTANT
                    && (flags & Entries.SHORT_VALUE) != 0
                    && (text.getLength(firstToken, endToken) >= minLength || isWhole(firstToken, endToken));
        }
        return switch (scope) {
            case CONSTANT -> true;
            case SCAN ->
                isOneToken
                        || text.getLength(firstToken, endToken) != NormalizedText.MIN_DIGITS
                        || !text.isNumber(firstToken, endToken)
                        || dictionary.getFlags(computeGroupingKey(text, firstToken, endToken)) != 0;
            case NAME -> text.isDistinctive(firstToken, endToken);
            case PUBLIC ->
                isWhole(firstToken, endToken)
                        ? text.isDistinctive(firstToken, endToken) && !isUnlabeledInItsColumn(key, flags)
                        : (flags & Entries.IDENTIFIER) != 0
                                // Its entries do not say which are identifiers.
                                || (hasFirstReleaseEntries
                                        && (flags & Entries.VALUE) != 0
                                        && text.isIdentifier(firstToken, endToken));
        };
    }

    private boolean isInField() {
        return scope == Scope.PUBLIC || scope == Scope.SCAN;
    }

    private boolean isWhole(int firstToken, int endToken) {
        return firstToken == 0 && endToken == text.getTokenCount();
    }

    /** The field itself shows that the owner leaves the value unlabeled in the public column that labeled it. */
    private boolean isUnlabeledInItsColumn(long key, int flags) {
        if ((flags & Entries.VALUE) != 0 || key != text.computeKey()) {
            return false;
        }
        dependsOnColumn = true;
        return dictionary.getFlags(Entries.combineKeys(key, columnKey)) != 0;
    }
}
