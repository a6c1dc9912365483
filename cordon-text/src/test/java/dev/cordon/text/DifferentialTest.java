package dev.cordon.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares every accelerated call with the JDK. The property {@code patternCount} makes the run longer. */
class DifferentialTest {
    private static final int PATTERN_COUNT = Integer.getInteger("patternCount", 15_000);
    private static final String PADDING = "-".repeat(30);
    private static final Pattern NON_ASCII = Pattern.compile("\\P{ASCII}");
    private static final String[] ATOMS =
            ("a b c A ab bc abc 1 _ \\? é \\. . \\d \\w \\W \\s \\S [ab] [^a] [a-c&&[^b]] "
                            + "[^\\w] \\p{Lu} \\x61 \\u0062 \\n \\Qa.\\E \\b \\B ^ $ \\A \\z \\Z \\G \\1 \\R (?i) (?-i) (?m) (?s) ] }")
                    .split(" ");
    private static final String[] GROUPS = "( ( ( (?: (?: (?i: (?= (?! (?<= (?<! (?>".split(" ");
    private static final String[] QUANTIFIERS = "? * + {2} {0,1} {1,3} {2,} {9} {0} ?? *? +? {0,2}? ?+ *+".split(" ");
    private static final String[] PIECES = {
        "a", "a", "b", "b", "c", "ab", "abc", "A", "B", "1", " ", " ", "\n", "\r\n", ".", "?", "_", "\0", "]", "-----"
    };
    private static final String[] WIDE_PIECES = {"é", "É", "\u212a", "\ud83d\ude00", "\ud83d", "\u0301"};

    private final Random random = new Random(1);

    @ParameterizedTest
    @CsvSource(delimiterString = " on ", quoteCharacter = '"', textBlock = """
                    \\bpain\\b on xpain pain painx
                    (?<=no )pain on pain no pain
                    (?m)^pain on xpain pain
                    x|^pain on pain
                    \\Gab on abab ab
                    (?=(a))ax|b on ab
                    (?>(a))x|b on ab
                    (a)?+x|b on ab
                    (?:(a)c)*x|b on acb
                    (ab)\\1 on abab
                    [^a]pain on \ud83d\ude00pain
                    a.bcd on a\ud83d\ude00bcd
                    (?iu)kelvin on \u212aelvin
                    (?x)p a i n on pain
                    \\w+itis on gastritis and otitis itis
                    .*pain.* on no pain here
                    pain(?<=^.{5}) on xpain
                    pain$ on pain pain
                    """)
    void findsWhatTheJdkFinds(String regex, String text) {
        Pattern pattern = Pattern.compile(regex);
        analyzeNow(pattern);
        for (String padded :
                List.of(text + PADDING, PADDING + text, text + PADDING.repeat(9), PADDING.repeat(9) + text)) {
            compareFindLoop(pattern, padded);
        }
    }

    @Test
    void keepsInitialFlagsThatThePatternClears() {
        Pattern pattern = Pattern.compile("pain(?-i)x", Pattern.CASE_INSENSITIVE);
        analyzeNow(Pattern.compile("pain(?-i)x"));
        assertThat(TextCalls.matcher(pattern, PADDING + "PAINx").find()).isTrue();
    }

    @Test
    void agreesOnGeneratedPatternsAndCallSequences() throws Exception {
        int filteredCount = 0;
        for (int i = 0; i < PATTERN_COUNT; i++) {
            Pattern pattern;
            try {
                pattern = Pattern.compile(generateRegex(2), random.nextInt(5) == 0 ? Pattern.CASE_INSENSITIVE : 0);
            } catch (PatternSyntaxException e) {
                continue;
            }
            if (analyzeNow(pattern).prefilter() == null) {
                continue;
            }
            filteredCount++;
            for (int j = 0; j < 8; j++) {
                compareFindLoop(pattern, generateText());
            }
            compareFindLoop(pattern, NON_ASCII.matcher(generateLongText()).replaceAll(""));
            compareFindLoop(pattern, generateLongText());
            compareCallSequence(pattern);
            compareStringCalls(pattern.pattern());
        }
        assertThat(filteredCount).isGreaterThan(PATTERN_COUNT / 10);
    }

    @Test
    void agreesWhenThePatternsOfARoundShareOneScan() {
        List<Pattern> patterns = new ArrayList<>();
        while (patterns.size() < PATTERN_COUNT / 30) {
            try {
                Pattern pattern = Pattern.compile(
                        generateRegex(1)
                                + pick(new String[] {"ab", "a-", "c"})
                                + pick(ATOMS)
                                + "b".repeat(random.nextInt(3)),
                        random.nextBoolean() ? Pattern.CASE_INSENSITIVE : 0);
                if (analyzeNow(pattern).prefilter() instanceof Prefilter filter
                        && !filter.getGrams().isEmpty()) {
                    patterns.add(pattern);
                }
            } catch (PatternSyntaxException _) {
                // The next pattern takes its place.
            }
        }
        for (int start = 0; start + 20 <= patterns.size(); start += 20) {
            try (RoundCache cache = RoundCache.open()) {
                for (int round = 0; round < 40; round++) {
                    String text = NON_ASCII.matcher(generateLongText()).replaceAll(round % 8 == 0 ? "$0" : "");
                    // Some patterns join late.
                    for (Pattern pattern : patterns.subList(start, start + Math.min(20, 15 + round))) {
                        cache.beginTurn();
                        compareFindLoop(pattern, text);
                    }
                    cache.endRound();
                }
            }
        }
    }

    @Test
    void ordersAnchorsWhoseGramsAreFoundInAnotherOrder() {
        GramIndex index = new GramIndex();
        index.addPrefilter(Objects.requireNonNull(
                analyzeNow(Pattern.compile("eeeezqxj|eezq")).prefilter()));
        assertThat(index.listAnchors("eeeezqxj-eeeezqxj")[0]).containsExactly(0, 2, 9, 11);
    }

    @Test
    void splitsReplacesAndFindsSeparatorClasses() throws Exception {
        for (String regex : List.of(
                "\\s+", "\\W+", "\\W", "[^a-z]+", "[ab]", "\\p{Punct}+", " +", "[\\s\\]]+", "\\p{L}+", "[é ]")) {
            assertThat(analyzeNow(Pattern.compile(regex)).separators())
                    .as(regex)
                    .isNotNull();
            for (int i = 0; i < 500; i++) {
                compareStringCalls(regex);
                compareCallSequence(Pattern.compile(regex));
                String text = generateText();
                Matcher expected = Pattern.compile(regex).matcher(text);
                FilteredMatcher actual = TextCalls.matcher(Pattern.compile(regex), text);
                while (expected.find()) {
                    assertThat(List.of(actual.find(), actual.start(), actual.end(), actual.group()))
                            .isEqualTo(List.of(true, expected.start(), expected.end(), expected.group()));
                }
                assertThat(actual.find()).isFalse();
                String longText = generateLongText();
                assertThat(TextCalls.split(longText, regex, 0)).isEqualTo(longText.split(regex));
                assertThat(TextCalls.matcher(Pattern.compile(regex), longText)
                                .consumeResults()
                                .map(match -> match.group() + describeMatch(match)))
                        .isEqualTo(Pattern.compile(regex)
                                .matcher(longText)
                                .results()
                                .map(match -> match.group() + describeMatch(match))
                                .toList());
            }
        }
    }

    @Test
    void hasEveryMethodOfMatcher() throws NoSuchMethodException {
        for (Method method : Matcher.class.getDeclaredMethods()) {
            if (Modifier.isPublic(method.getModifiers())) {
                assertThat(FilteredMatcher.class
                                .getMethod(method.getName(), method.getParameterTypes())
                                .getReturnType())
                        .isEqualTo(
                                method.getReturnType() == Matcher.class
                                        ? FilteredMatcher.class
                                        : method.getReturnType());
            }
        }
    }

    /** The probes search such a text: it is long, and has no surrogate and few other characters that are not ASCII. */
    private String generateLongText() {
        String text = Stream.generate(this::generateText).limit(12).collect(Collectors.joining());
        return NON_ASCII
                .matcher(text)
                .replaceAll(match -> match.group().chars().allMatch(character -> character < Character.MIN_SURROGATE)
                                && random.nextInt(3) == 0
                        ? "$0"
                        : "");
    }

    private static PatternProfile.Analysis analyzeNow(Pattern pattern) {
        return PatternProfile.getProfile(pattern).getAnalysis(" ".repeat(20_000));
    }

    private static void compareFindLoop(Pattern pattern, String text) {
        List<String> actual = new ArrayList<>();
        for (FilteredMatcher matcher = TextCalls.matcher(pattern, text); matcher.find(); ) {
            actual.add(describeMatch(matcher));
        }
        assertThat(actual)
                .as("%s on %s", pattern, text)
                .isEqualTo(pattern.matcher(text)
                        .results()
                        .map(DifferentialTest::describeMatch)
                        .toList());
    }

    private static String describeMatch(MatchResult match) {
        StringBuilder groups = new StringBuilder();
        for (int group = 0; group <= match.groupCount(); group++) {
            groups.append(match.start(group))
                    .append('-')
                    .append(match.end(group))
                    .append(' ');
        }
        return groups.toString();
    }

    private void compareCallSequence(Pattern pattern) throws NoSuchMethodException {
        String text = generateText();
        Matcher expected = pattern.matcher(text);
        FilteredMatcher actual = TextCalls.matcher(pattern, text);
        String[] names =
                "find find find find group reset reset hitEnd requireEnd regionStart toString matches".split(" ");
        for (int i = 0; i < 30; i++) {
            if (random.nextInt(6) == 0) {
                text = generateText();
                expected.reset(text);
                actual.reset(text);
            } else if (random.nextInt(25) == 0) {
                expected.region(text.length() / 3, text.length() / 2);
                actual.region(text.length() / 3, text.length() / 2);
            }
            String name = names[random.nextInt(names.length)];
            Method expectedMethod = Matcher.class.getMethod(name);
            Method actualMethod = FilteredMatcher.class.getMethod(name);
            Callable<Object> expectedCall =
                    () -> expectedMethod.invoke(expected) instanceof Object result && result != expected ? result : "";
            Callable<Object> actualCall =
                    () -> actualMethod.invoke(actual) instanceof Object result && result != actual ? result : "";
            assertThat(getOutcome(actualCall))
                    .as("%s of %s on %s", name, pattern, text)
                    .isEqualTo(getOutcome(expectedCall));
        }
    }

    private void compareStringCalls(String regex) {
        PatternProfile.compile(regex).getAnalysis(" ".repeat(20_000));
        String whole = generateText();
        String text = random.nextBoolean() ? whole : whole.substring(0, Math.min(whole.length(), random.nextInt(4)));
        int limit = random.nextInt(4) - 1;
        String replacement = pick(new String[] {"", "<>", "$0$0", "$9"});
        assertThat(List.of(
                        TextCalls.matches(text, regex),
                        Arrays.asList(TextCalls.split(text, regex, limit)),
                        getOutcome(() -> TextCalls.replaceAll(text, regex, replacement))))
                .as("%s on %s", regex, text)
                .isEqualTo(List.of(
                        text.matches(regex),
                        Arrays.asList(text.split(regex, limit)),
                        getOutcome(() -> text.replaceAll(regex, replacement))));
    }

    private static Object getOutcome(Callable<Object> call) {
        try {
            return call.call();
        } catch (Exception e) {
            return (e.getCause() == null ? e : e.getCause()).toString();
        }
    }

    private String generateRegex(int depth) {
        StringBuilder regex = new StringBuilder();
        for (int count = 1 + random.nextInt(4); count > 0; count--) {
            boolean isGroup = depth > 0 && random.nextInt(4) == 0;
            regex.append(
                    isGroup
                            ? pick(GROUPS) + generateRegex(depth - 1) + ")"
                            : ATOMS[random.nextInt(random.nextBoolean() ? 7 : ATOMS.length)]);
            regex.append(random.nextInt(4) == 0 ? pick(QUANTIFIERS) : "");
            regex.append(count > 1 && random.nextInt(6) == 0 ? "|" : "");
        }
        return regex.toString();
    }

    private String generateText() {
        StringBuilder text = new StringBuilder();
        boolean isWide = random.nextInt(4) == 0;
        for (int count = 10 + random.nextInt(30); count > 0; count--) {
            text.append(pick(isWide && random.nextInt(12) == 0 ? WIDE_PIECES : PIECES));
        }
        return text.toString();
    }

    private String pick(String[] options) {
        return options[random.nextInt(options.length)];
    }
}
