package dev.cordon.bench.clinic;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntToDoubleFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Draws values with fixed weights. */
final class Distribution<T> {
    private final List<T> values;
    private final double[] cumulativeWeights;

    Distribution(List<T> values, IntToDoubleFunction weightByIndex) {
        this.values = values;
        cumulativeWeights =
                IntStream.range(0, values.size()).mapToDouble(weightByIndex).toArray();
        for (int index = 1; index < cumulativeWeights.length; index++) {
            cumulativeWeights[index] += cumulativeWeights[index - 1];
        }
    }

    static <T> Distribution<T> ofZipf(List<T> values) {
        return new Distribution<>(values, rank -> 1.0 / (rank + 1));
    }

    static Distribution<String> ofZipf(int valueCount, IntFunction<String> valueByRank) {
        return ofZipf(IntStream.range(0, valueCount).mapToObj(valueByRank).toList());
    }

    /** Parses {@code value=weight|value=weight}. */
    static Distribution<String> parse(String specification) {
        List<String[]> entries = Arrays.stream(specification.split("\\|"))
                .map(entry -> entry.split("="))
                .toList();
        return new Distribution<>(
                entries.stream().map(entry -> entry[0]).toList(), index -> Double.parseDouble(entries.get(index)[1]));
    }

    T draw(RandomGenerator random) {
        int index = Arrays.binarySearch(cumulativeWeights, random.nextDouble(cumulativeWeights[values.size() - 1]));
        return values.get(index < 0 ? -index - 1 : index);
    }
}
