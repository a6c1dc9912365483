package dev.cordon.bench.data;

import java.util.SplittableRandom;
import java.util.function.IntFunction;

/** Draws strings with a probability proportional to 1 / rank, by one look-up in a table of 2^20 quantiles. */
final class Zipf {
    private static final int QUANTILE_COUNT = 1 << 20;

    private final String[] values;
    private final char[] rankByQuantile = new char[QUANTILE_COUNT];

    /** {@code valueCount} is at most 65,536; {@code valueByRank} is called in order, from rank 0. */
    Zipf(int valueCount, IntFunction<String> valueByRank) {
        values = new String[valueCount];
        double totalWeight = 0;
        for (int rank = 0; rank < valueCount; rank++) {
            values[rank] = valueByRank.apply(rank);
            totalWeight += 1.0 / (rank + 1);
        }
        double cumulativeWeight = 0;
        int quantile = 0;
        for (int rank = 0; rank < valueCount; rank++) {
            cumulativeWeight += 1.0 / (rank + 1);
            while (quantile < Math.round(cumulativeWeight / totalWeight * QUANTILE_COUNT)) {
                rankByQuantile[quantile++] = (char) rank;
            }
        }
    }

    String draw(SplittableRandom random) {
        return values[rankByQuantile[random.nextInt(QUANTILE_COUNT)]];
    }
}
