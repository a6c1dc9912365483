package dev.cordon.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TokensTest {
    private final Random random = new Random(1);

    @Test
    void skipsOnlyAbsentTokens() {
        int skippedCount = 0;
        for (int round = 0; round < 500; round++) {
            Tokens tokens = cutTokens(createText(round % 4 == 0 ? "\u212a" : ""));
            boolean lowersCase = random.nextBoolean();
            List<String> tested = tokens.stream()
                    .map(token -> lowersCase ? token.toLowerCase(Locale.ROOT) : token)
                    .toList();
            String constant = tested.get(random.nextInt(tested.size()));
            Set<String> set = new FilteredHashSet<>(List.of(tested.getFirst()));
            FilteredHashMap<String, String> map = new FilteredHashMap<>();
            map.put(tested.getLast(), "");
            IntStream.range(0, 300)
                    .forEach(_ -> assertThat(set.contains("?") || map.containsKey("?"))
                            .isFalse());
            String constants = String.valueOf(Fingerprints.computeFingerprint(constant));
            for (int index = 0; index < tokens.size(); index++) {
                int count = TokenSkipping.skipAbsent(tokens, index, tokens.size(), constants, set, map, lowersCase);
                assertThat(Set.copyOf(tested.subList(index, index + count)))
                        .doesNotContain(constant, tested.getFirst(), tested.getLast());
                skippedCount += count;
                index += count;
            }
        }
        assertThat(skippedCount).isGreaterThan(10_000);
    }

    @Test
    void lazySetEqualsTheJdkSet() {
        for (int round = 0; round < 500; round++) {
            // Tokens that differ only in the middle collide.
            Tokens tokens = cutTokens(
                    round % 50 > 0
                            ? createText("")
                            : IntStream.range(100, 300)
                                    .mapToObj(number -> "aaaaaaaa" + number / 2 + "aaaaaaaa")
                                    .collect(Collectors.joining(" ")));
            boolean lowersCase = random.nextBoolean();
            Set<String> expected = new HashSet<>();
            tokens.forEach(token -> expected.add(lowersCase ? token.toLowerCase(Locale.ROOT) : token));
            Set<String> actual = new FilteredHashSet<>();
            assertThat(TokenSkipping.addAll(tokens.iterator(), actual, lowersCase))
                    .isEqualTo(tokens.size());
            assertThat(actual.size()).isEqualTo(expected.size());
            assertThat(TokenSkipping.addAll(tokens.iterator(), actual, lowersCase))
                    .isZero();
            switch (round % 4) {
                case 0 -> assertThat(actual.add("k")).isEqualTo(expected.add("k"));
                case 1 -> assertThat(actual.contains("k")).isEqualTo(expected.contains("k"));
                case 2 -> assertThat(actual.remove("k")).isEqualTo(expected.remove("k"));
                default -> {}
            }
            assertThat(actual.toString()).isEqualTo(expected.toString());
        }
    }

    @Test
    void skipsNothingUnderALocaleWithCaseRules() {
        Tokens tokens = cutTokens("I i");
        String dotless = String.valueOf(Fingerprints.computeFingerprint("\u0131"));
        Locale previous = Locale.getDefault();
        Locale.setDefault(Locale.of("tr"));
        try {
            assertThat(TokenSkipping.skipAbsent(tokens.iterator(), dotless, dotless, dotless, true))
                    .isZero();
            assertThat(TokenSkipping.addAll(tokens.iterator(), new FilteredHashSet<>(), true))
                    .isZero();
        } finally {
            Locale.setDefault(previous);
        }
    }

    @Test
    void convertsCaseAsTheJdkDoes() {
        for (int round = 0; round < 500; round++) {
            StringBuilder builder = new StringBuilder();
            random.ints(100 + random.nextInt(100), round % 3 == 0 ? '[' : 0, CharacterSet.SIZE)
                    .forEach(builder::appendCodePoint);
            String text = builder + List.of("", "", "É", "\u0141").get(random.nextInt(4));
            for (Locale locale : List.of(Locale.ROOT, Locale.of("tr"))) {
                String expected = text.toLowerCase(locale);
                assertThat(TextCalls.toLowerCase(text, locale)).isEqualTo(expected);
                if (expected.equals(text)) {
                    assertThat(TextCalls.toLowerCase(text, locale)).isSameAs(text);
                }
            }
        }
    }

    @Test
    void testsMembersAsIndexOfDoes() {
        String members = "\0?@a\177";
        CharacterSet set = members.chars().mapToObj(CharacterSet::of).reduce(CharacterSet.NONE, CharacterSet::union);
        for (int character = -200; character < 600; character++) {
            assertThat(TextCalls.testMember(members, character, set.low(), set.high()))
                    .isEqualTo(Math.min(0, members.indexOf(character)));
        }
    }

    private String createText(String wide) {
        List<String> pieces = List.of("k", "K", "b", "\0", "`", "@", "bbbbbbb", " ", " ", " ");
        StringBuilder text = new StringBuilder("bbbbbbbbbbbbbbbb ");
        random.ints(random.nextInt(400), 0, pieces.size()).forEach(index -> text.append(pieces.get(index)));
        return text + " " + wide;
    }

    private static Tokens cutTokens(String text) {
        return Objects.requireNonNull(Objects.requireNonNull(SeparatorClass.recognize(Pattern.compile(" ")))
                .cutPieces(text, false));
    }
}
