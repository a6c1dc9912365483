package dev.cordon.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Compares the substituted classes with the JDK's on generated call sequences. */
class SubstitutesTest {
    private final Random random = new Random(1);

    @Test
    void setsAgreeInAnswersAndIterationOrder() {
        List<BiFunction<HashSet<Object>, Object, Object>> rareCalls = List.of(
                HashSet::remove,
                (set, _) -> set.toString(),
                (set, _) -> Arrays.asList(set.toArray(new Object[0])),
                (set, _) -> set.stream().toList(),
                (set, _) -> set.clone().toString(),
                (set, _) -> set.add(null),
                (set, _) -> set.contains(7),
                (set, _) -> set.removeIf(_ -> true),
                (set, key) -> set.addAll(List.of(key, 7)));
        for (int round = 0; round < 200; round++) {
            List<Object> initial = round % 4 == 0 ? List.of("1", "2") : null;
            HashSet<Object> expected = initial == null ? new HashSet<>() : new HashSet<>(initial);
            HashSet<Object> actual = initial == null ? new FilteredHashSet<>() : new FilteredHashSet<>(initial);
            int addOdds = 1 << random.nextInt(10);
            for (int step = 0; step < 3000; step++) {
                String key = generateKey(round);
                BiFunction<HashSet<Object>, Object, Object> call = random.nextInt(1000) == 0
                        ? rareCalls.get(random.nextInt(rareCalls.size()))
                        : step < round % 30 || random.nextInt(addOdds) == 0 ? HashSet::add : HashSet::contains;
                assertThat(List.of(call.apply(actual, key), actual.size()))
                        .isEqualTo(List.of(call.apply(expected, key), expected.size()));
            }
            assertThat(new ArrayList<>(actual)).isEqualTo(new ArrayList<>(expected));
        }
    }

    @Test
    void setOverridesEveryMethodThatReadsTheSuperclassTable() throws NoSuchMethodException {
        for (var method : HashSet.class.getDeclaredMethods()) {
            if (Modifier.isPublic(method.getModifiers()) && !Modifier.isStatic(method.getModifiers())) {
                assertThat(FilteredHashSet.class.getMethod(method.getName(), method.getParameterTypes()))
                        .returns(FilteredHashSet.class, overriding -> overriding.getDeclaringClass());
            }
        }
    }

    @Test
    void mapFindsKeysAddedAfterItsFilterWasBuilt() {
        Map<String, Integer> actual = new FilteredHashMap<>();
        Map<String, Integer> expected = new HashMap<>();
        for (int step = 0; step < 60; step++) {
            String key = "key" + step;
            for (Map<String, Integer> map : List.of(actual, expected)) {
                countKeys(map);
                switch (step % 6) {
                    case 0 -> map.put(key, 1);
                    case 1 -> map.putIfAbsent(key, 1);
                    case 2 -> map.computeIfAbsent(key, _ -> countKeys(map));
                    case 3 -> map.compute(key, (_, _) -> countKeys(map));
                    case 4 -> map.merge(key, 1, Integer::sum);
                    default -> map.putAll(Map.of(key, 1));
                }
            }
            assertThat(actual.get(key)).isEqualTo(expected.get(key));
            assertThat(countKeys(actual)).isEqualTo(step + 1);
        }
    }

    @Test
    void buildersAgree() {
        String characters = "abab\0é\u0100\ud83d";
        for (int round = 0; round < 300; round++) {
            StringBuilder expected = new StringBuilder();
            TokenBuilder actual = new TokenBuilder();
            for (int step = 0; step < 300; step++) {
                char character = characters.charAt(random.nextInt(1 + round % characters.length()));
                if (random.nextInt(2 + round % 40) > 0) {
                    expected.append(character);
                    actual.append(character);
                } else {
                    int length = random.nextBoolean() ? 0 : random.nextInt(expected.length() + 3);
                    expected.setLength(length);
                    actual.setLength(length);
                }
                assertThat(actual.toString()).isEqualTo(expected.toString()).hasSize(actual.length());
            }
        }
    }

    private static int countKeys(Map<String, Integer> map) {
        return (int) IntStream.range(0, 1000)
                .filter(index -> map.containsKey("key" + index))
                .count();
    }

    /** In every seventh round, all keys have the same hash code. */
    private String generateKey(int round) {
        String digits = Integer.toBinaryString(512 + random.nextInt(512));
        return round % 7 == 0 ? digits.replace("0", "Aa").replace("1", "BB") : digits;
    }
}
