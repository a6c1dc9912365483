package dev.cordon.peers;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.spark.api.java.JavaPairRDD;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.function.Function;
import scala.Tuple2;

/** The ports' reducers. Each that can combine on the map side does, and none sorts its keys. */
final class Reductions {
    /** A value with the index of its row in input order. Not a record, which Spark's Kryo cannot serialize. */
    static final class Positioned<V> {
        private final long position;
        private final V value;

        Positioned(long position, V value) {
            this.position = position;
            this.value = value;
        }

        long getPosition() {
            return position;
        }

        V getValue() {
            return value;
        }
    }

    /** A candidate for an argmax, where the earliest of equal ranks wins. */
    static final class Candidate<R extends Comparable<R>> {
        private final R rank;
        private final long position;
        private final String label;

        Candidate(R rank, long position, String label) {
            this.rank = rank;
            this.position = position;
            this.label = label;
        }

        R getRank() {
            return rank;
        }

        long getPosition() {
            return position;
        }

        String getLabel() {
            return label;
        }
    }

    private Reductions() {}

    static <V> JavaRDD<String> format(JavaPairRDD<String, V> pairs) {
        return pairs.map(pair -> pair._1() + "\t" + pair._2());
    }

    static JavaRDD<String> sum(JavaPairRDD<String, Long> pairs) {
        return format(pairs.reduceByKey(Long::sum));
    }

    static JavaRDD<String> max(JavaPairRDD<String, Long> pairs) {
        return format(pairs.reduceByKey(Math::max));
    }

    static JavaRDD<String> mean(JavaPairRDD<String, Long> pairs) {
        return summarize(pairs, summary -> (double) summary[1] / summary[0]);
    }

    /** Gives {@code finish} each key's count, sum and maximum. */
    static JavaRDD<String> summarize(JavaPairRDD<String, Long> pairs, Function<long[], Object> finish) {
        return format(pairs.<long[]>combineByKey(
                        value -> new long[] {1, value, value},
                        (summary, value) -> addToSummary(summary, 1, value, value),
                        (left, right) -> addToSummary(left, right[0], right[1], right[2]))
                .mapValues(finish));
    }

    static JavaRDD<String> countDistinct(JavaPairRDD<String, String> pairs) {
        return format(pairs.aggregateByKey(
                        new HashSet<String>(),
                        (set, value) -> {
                            set.add(value);
                            return set;
                        },
                        (left, right) -> {
                            left.addAll(right);
                            return left;
                        })
                .mapValues(HashSet::size));
    }

    static JavaRDD<String> histogram(JavaPairRDD<String, Long> pairs, Function<Map<Long, Long>, Object> finish) {
        return format(pairs.aggregateByKey(
                        new TreeMap<Long, Long>(),
                        (counts, value) -> {
                            counts.merge(value, 1L, Long::sum);
                            return counts;
                        },
                        (left, right) -> {
                            right.forEach((value, count) -> left.merge(value, count, Long::sum));
                            return left;
                        })
                .mapValues(finish::call));
    }

    static <R extends Comparable<R>> JavaRDD<String> argmax(
            JavaPairRDD<String, Candidate<R>> pairs, Function<Candidate<R>, String> finish) {
        return format(pairs.reduceByKey((left, right) -> {
                    int order = left.getRank().compareTo(right.getRank());
                    return order > 0 || (order == 0 && left.getPosition() < right.getPosition()) ? left : right;
                })
                .mapValues(finish));
    }

    /** Each key's values in input order. */
    static <V> JavaPairRDD<String, List<V>> groupInOrder(JavaPairRDD<String, Positioned<V>> pairs) {
        return pairs.groupByKey().mapValues(values -> {
            List<Positioned<V>> sorted = new ArrayList<>();
            values.forEach(sorted::add);
            sorted.sort(Comparator.comparingLong(Positioned::getPosition));
            return sorted.stream().map(Positioned::getValue).toList();
        });
    }

    static JavaRDD<String> sumInOrder(JavaPairRDD<String, Positioned<Double>> pairs) {
        return format(groupInOrder(pairs).mapValues(values -> values.stream().reduce(0.0, Double::sum)));
    }

    static long findLongestNegativeStreak(List<Integer> scores) {
        long longest = 0;
        long current = 0;
        for (int score : scores) {
            current = score < 0 ? current + 1 : 0;
            longest = Math.max(longest, current);
        }
        return longest;
    }

    static List<String> findMilestones(String category, List<Tuple2<String, Integer>> datedAmounts) {
        List<String> lines = new ArrayList<>();
        long total = 0;
        long milestone = 1000;
        for (Tuple2<String, Integer> dated :
                datedAmounts.stream().sorted(Comparator.comparing(Tuple2::_1)).toList()) {
            for (total += dated._2(); total >= milestone; milestone *= 10) {
                lines.add(category + "\t" + milestone + "\t" + dated._1());
            }
        }
        return lines;
    }

    private static long[] addToSummary(long[] summary, long count, long sum, long maximum) {
        summary[0] += count;
        summary[1] += sum;
        summary[2] = Math.max(summary[2], maximum);
        return summary;
    }
}
