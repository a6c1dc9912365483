package dev.cordon.peers;

import static org.lanford.reports.Columns.ACCOUNT_ID;
import static org.lanford.reports.Columns.CLAIM_STATUS;
import static org.lanford.reports.Columns.COPAY;
import static org.lanford.reports.Columns.DIAGNOSIS_CODE;
import static org.lanford.reports.Columns.ENCOUNTER_TYPE;
import static org.lanford.reports.Columns.PATIENT_ID;
import static org.lanford.reports.Columns.PAYER;
import static org.lanford.reports.Columns.PROCEDURE_CODE;
import static org.lanford.reports.Columns.SERVICE_DATE;

import dev.cordon.peers.ColumnFiles.Column;
import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The cheap jobs as hand-written loops on one thread: typed columns, one call for each row, and arrays indexed by the
 * key's code. It is a lower bound, since it neither decompresses, hashes, sorts nor replicates anything.
 */
record LoopPeer(ColumnFiles columns) implements Peer {
    private static final int BUCKET_COUNT = 10;
    private static final int MONTH_LENGTH = 7;

    /** {@code formatValue} returns null for a key without rows. */
    private record Result(Column keys, IntFunction<@Nullable Object> formatValue) {}

    private interface Finisher {
        Object finishGroup(long count, long sum, long minimum, long maximum);
    }

    @Override
    public boolean runJob(JobRequest request) throws IOException {
        Result result = computeResult(request.getSimpleClassName(), request.getParameters());
        if (result == null) {
            return false;
        }
        try (BufferedWriter writer = Files.newBufferedWriter(
                Files.createDirectories(request.output()).resolve("part"))) {
            List<String> keys = result.keys.entries();
            for (int code = 0; code < keys.size(); code++) {
                if (result.formatValue.apply(code) instanceof Object value) {
                    writer.write(keys.get(code) + "\t" + value + "\n");
                }
            }
        }
        return true;
    }

    private @Nullable Result computeResult(String simpleClassName, List<String> parameters) throws IOException {
        String text = parameters.getLast();
        int first = SparkPorts.parseIndex(parameters.getFirst());
        int second = SparkPorts.parseIndex(parameters.get(Math.min(1, parameters.size() - 1)));
        int last = SparkPorts.parseIndex(text);
        Finisher sum = (_, total, _, _) -> total;
        Finisher maximum = (_, _, _, highest) -> highest;
        return switch (simpleClassName) {
            case "TotalByCategory", "InMapperTotal" -> summarize(first, second, sum);
            case "PatientTotal" -> summarize(PATIENT_ID, first, sum);
            case "DiagnosisTotal" -> summarize(DIAGNOSIS_CODE, first, sum);
            case "MaximumByCategory" -> summarize(first, second, maximum);
            case "AccountMaximum" -> summarize(ACCOUNT_ID, first, maximum);
            case "MinimumByCategory" -> summarize(first, second, (_, _, lowest, _) -> lowest);
            case "AverageByCategory" -> summarize(first, second, (count, total, _, _) -> (double) total / count);
            case "AccountSummary" ->
                summarize(ACCOUNT_ID, first, (count, total, _, highest) -> count + "\t" + total + "\t" + highest);
            case "AccountTotal" -> {
                int[] amounts = columns.readIntegers(first);
                IntPredicate isRecent = testField(SERVICE_DATE, date -> date.compareTo(text) >= 0);
                yield summarize(columns.readColumn(ACCOUNT_ID), isRecent, row -> amounts[row], sum);
            }
            case "PatientVisits" -> {
                int[] amounts = columns.readIntegers(first);
                yield summarize(columns.readColumn(PATIENT_ID), row -> amounts[row] >= last, _ -> 1, sum);
            }
            case "DiagnosisCount" ->
                summarize(columns.readColumn(DIAGNOSIS_CODE), testField(ENCOUNTER_TYPE, text::equals), _ -> 1, sum);
            case "MonthlyVolume" ->
                summarize(combineKeys(columns.readColumn(first), "\t", readMonths()), _ -> true, _ -> 1, sum);
            case "PayerMix" -> {
                int[] amounts = columns.readIntegers(second);
                Column keys = combineKeys(columns.readColumn(first), "|", columns.readColumn(PAYER));
                yield summarize(keys, _ -> true, row -> amounts[row], sum);
            }
            case "DenialRate" -> {
                IntPredicate isDenied = testField(CLAIM_STATUS, "CLM-DENY"::equals);
                yield summarize(
                        columns.readColumn(first),
                        _ -> true,
                        row -> isDenied.test(row) ? 1 : 0,
                        (count, total, _, _) -> String.format(Locale.ROOT, "%d\t%.4f", count, (double) total / count));
            }
            case "DistinctByCategory" -> countDistinct(columns.readColumn(first), columns.readColumn(second));
            case "HistogramByCategory" -> countBuckets(columns.readColumn(first), columns.readIntegers(second), last);
            case "CostliestProcedure" -> {
                int[] amounts = columns.readIntegers(second);
                IntFunction<String> procedures = readFields(PROCEDURE_CODE);
                yield findBestRows(
                        columns.readColumn(first),
                        row -> amounts[row],
                        row -> procedures.apply(row) + "\t" + amounts[row]);
            }
            case "PatientLatest" -> findLatest(readFields(first));
            case "CopayTotal" -> {
                Column copays = columns.readColumn(COPAY);
                double[] amounts = copays.entries().stream()
                        .mapToDouble(Double::parseDouble)
                        .toArray();
                yield foldInOrder(columns.readColumn(first), (total, row) -> total + amounts[copays.codes()[row]]);
            }
            case "MovingAverage" -> {
                int[] amounts = columns.readIntegers(second);
                yield foldInOrder(columns.readColumn(first), (average, row) -> 0.99 * average + 0.01 * amounts[row]);
            }
            default -> null;
        };
    }

    private Result summarize(int keyColumn, int valueColumn, Finisher finisher) throws IOException {
        int[] values = columns.readIntegers(valueColumn);
        return summarize(columns.readColumn(keyColumn), _ -> true, row -> values[row], finisher);
    }

    private static Result summarize(Column keys, IntPredicate filter, IntUnaryOperator getValue, Finisher finisher) {
        int[] codes = keys.codes();
        long[] groups = new long[4 * keys.entries().size()];
        for (int row = 0; row < codes.length; row++) {
            if (filter.test(row)) {
                int offset = 4 * codes[row];
                long value = getValue.applyAsInt(row);
                boolean isFirst = groups[offset]++ == 0;
                groups[offset + 1] += value;
                groups[offset + 2] = isFirst ? value : Math.min(groups[offset + 2], value);
                groups[offset + 3] = isFirst ? value : Math.max(groups[offset + 3], value);
            }
        }
        return new Result(keys, code -> {
            int offset = 4 * code;
            return groups[offset] == 0
                    ? null
                    : finisher.finishGroup(groups[offset], groups[offset + 1], groups[offset + 2], groups[offset + 3]);
        });
    }

    private static Result countDistinct(Column keys, Column values) {
        BitSet[] sets = new BitSet[keys.entries().size()];
        Arrays.setAll(sets, _ -> new BitSet());
        for (int row = 0; row < keys.codes().length; row++) {
            sets[keys.codes()[row]].set(values.codes()[row]);
        }
        return new Result(keys, code -> sets[code].cardinality());
    }

    private static Result countBuckets(Column keys, int[] values, int bucketWidth) {
        long[][] counts = new long[keys.entries().size()][BUCKET_COUNT];
        for (int row = 0; row < values.length; row++) {
            counts[keys.codes()[row]][Math.min(values[row] / bucketWidth, BUCKET_COUNT - 1)]++;
        }
        return new Result(keys, code -> Arrays.toString(counts[code]));
    }

    private Result findLatest(IntFunction<String> values) throws IOException {
        Column dates = columns.readColumn(SERVICE_DATE);
        String[] sorted = dates.entries().stream().sorted().toArray(String[]::new);
        int[] ranks = dates.entries().stream()
                .mapToInt(date -> Arrays.binarySearch(sorted, date))
                .toArray();
        return findBestRows(
                columns.readColumn(PATIENT_ID),
                row -> ranks[dates.codes()[row]],
                row -> dates.entries().get(dates.codes()[row]) + "\t" + values.apply(row));
    }

    /** The earliest of the rows with the highest rank wins. */
    private static Result findBestRows(Column keys, IntUnaryOperator getRank, IntFunction<String> formatRow) {
        int[] bestRows = new int[keys.entries().size()];
        int[] bestRanks = new int[bestRows.length];
        Arrays.fill(bestRanks, Integer.MIN_VALUE);
        for (int row = 0; row < keys.codes().length; row++) {
            int code = keys.codes()[row];
            int rank = getRank.applyAsInt(row);
            if (rank > bestRanks[code]) {
                bestRanks[code] = rank;
                bestRows[code] = row;
            }
        }
        return new Result(keys, code -> formatRow.apply(bestRows[code]));
    }

    private interface Fold {
        double addRow(double state, int rowIndex);
    }

    private static Result foldInOrder(Column keys, Fold fold) {
        double[] states = new double[keys.entries().size()];
        for (int row = 0; row < keys.codes().length; row++) {
            states[keys.codes()[row]] = fold.addRow(states[keys.codes()[row]], row);
        }
        return new Result(keys, code -> states[code]);
    }

    private IntPredicate testField(int columnIndex, Predicate<String> test) throws IOException {
        Column column = columns.readColumn(columnIndex);
        boolean[] results = new boolean[column.entries().size()];
        for (int code = 0; code < results.length; code++) {
            results[code] = test.test(column.entries().get(code));
        }
        return row -> results[column.codes()[row]];
    }

    private IntFunction<String> readFields(int columnIndex) throws IOException {
        Column column = columns.readColumn(columnIndex);
        return row -> column.entries().get(column.codes()[row]);
    }

    private Column readMonths() throws IOException {
        Column dates = columns.readColumn(SERVICE_DATE);
        List<String> months = dates.entries().stream()
                .map(date -> date.substring(0, MONTH_LENGTH))
                .distinct()
                .toList();
        int[] monthCodes = dates.entries().stream()
                .mapToInt(date -> months.indexOf(date.substring(0, MONTH_LENGTH)))
                .toArray();
        return new Column(
                IntStream.of(dates.codes()).map(code -> monthCodes[code]).toArray(), months);
    }

    private static Column combineKeys(Column left, String separator, Column right) {
        int[] codes = new int[left.codes().length];
        int rightSize = right.entries().size();
        Arrays.setAll(codes, row -> left.codes()[row] * rightSize + right.codes()[row]);
        return new Column(
                codes,
                left.entries().stream()
                        .flatMap(prefix -> right.entries().stream().map(suffix -> prefix + separator + suffix))
                        .toList());
    }
}
