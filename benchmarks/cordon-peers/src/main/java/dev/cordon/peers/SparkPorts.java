package dev.cordon.peers;

import static dev.cordon.peers.Reductions.argmax;
import static dev.cordon.peers.Reductions.countDistinct;
import static dev.cordon.peers.Reductions.format;
import static dev.cordon.peers.Reductions.groupInOrder;
import static dev.cordon.peers.Reductions.histogram;
import static dev.cordon.peers.Reductions.max;
import static dev.cordon.peers.Reductions.mean;
import static dev.cordon.peers.Reductions.sum;
import static dev.cordon.peers.Reductions.sumInOrder;
import static dev.cordon.peers.Reductions.summarize;
import static org.lanford.reports.Columns.ACCOUNT_ID;
import static org.lanford.reports.Columns.CLAIM_STATUS;
import static org.lanford.reports.Columns.COPAY;
import static org.lanford.reports.Columns.DIAGNOSIS_CODE;
import static org.lanford.reports.Columns.ENCOUNTER_ID;
import static org.lanford.reports.Columns.ENCOUNTER_TYPE;
import static org.lanford.reports.Columns.FACILITY;
import static org.lanford.reports.Columns.NOTE;
import static org.lanford.reports.Columns.PATIENT_ID;
import static org.lanford.reports.Columns.PAYER;
import static org.lanford.reports.Columns.PROCEDURE_CODE;
import static org.lanford.reports.Columns.PROVIDER_ID;
import static org.lanford.reports.Columns.SERVICE_DATE;

import dev.cordon.peers.Reductions.Candidate;
import dev.cordon.peers.Reductions.Positioned;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.StringTokenizer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.apache.spark.api.java.JavaPairRDD;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.api.java.function.Function;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.lanford.reports.Lexicon;
import org.lanford.reports.Notes;
import scala.Tuple2;

/** Each job class as an RDD program: typed, projected columns, and the job's own text functions. */
record SparkPorts(Dataset<Row> table, Path facilitiesDirectory) {
    private static final int POSITION = -1;
    private static final int BUCKET_COUNT = 10;
    private static final int NEGATION_WINDOW = 3;
    private static final Pattern PRESSURE =
            Pattern.compile("(?:BP|blood pressure)\\s+(\\d{2,3})/(\\d{2,3})", Pattern.CASE_INSENSITIVE);

    JavaRDD<String> createOutput(String simpleClassName, List<String> parameters) {
        String text = parameters.getLast();
        int first = parseIndex(parameters.getFirst());
        int second = parseIndex(parameters.get(Math.min(1, parameters.size() - 1)));
        int last = parseIndex(text);
        return switch (simpleClassName) {
            case "TotalByCategory", "InMapperTotal" -> sum(readAmounts(first, second));
            case "PatientTotal" -> sum(readAmounts(PATIENT_ID, first));
            case "DiagnosisTotal" -> sum(readAmounts(DIAGNOSIS_CODE, first));
            case "MaximumByCategory" -> max(readAmounts(first, second));
            case "AccountMaximum" -> max(readAmounts(ACCOUNT_ID, first));
            case "MinimumByCategory" -> format(readAmounts(first, second).reduceByKey(Math::min));
            case "AverageByCategory" -> mean(readAmounts(first, second));
            case "AccountSummary" ->
                summarize(readAmounts(ACCOUNT_ID, first), totals -> totals[0] + "\t" + totals[1] + "\t" + totals[2]);
            case "AccountTotal" ->
                sum(toPairs(
                        select(ACCOUNT_ID, first, SERVICE_DATE)
                                .filter(row -> row.getString(2).compareTo(text) >= 0),
                        row -> (long) row.getInt(1)));
            case "PatientVisits" ->
                sum(toPairs(select(PATIENT_ID, first).filter(row -> row.getInt(1) >= last), _ -> 1L));
            case "DiagnosisCount" ->
                sum(toPairs(
                        select(DIAGNOSIS_CODE, ENCOUNTER_TYPE)
                                .filter(row -> row.getString(1).equals(text)),
                        _ -> 1L));
            case "MonthlyVolume" ->
                sum(select(first, SERVICE_DATE)
                        .mapToPair(row -> new Tuple2<>(
                                row.get(0) + "\t" + row.getString(1).substring(0, 7), 1L)));
            case "PayerMix" ->
                sum(select(first, PAYER, second)
                        .mapToPair(row -> new Tuple2<>(row.get(0) + "|" + row.get(1), (long) row.getInt(2))));
            case "DenialRate" ->
                summarize(
                        toPairs(
                                select(first, CLAIM_STATUS),
                                row -> row.getString(1).equals("CLM-DENY") ? 1L : 0L),
                        totals -> String.format(Locale.ROOT, "%d\t%.4f", totals[0], (double) totals[1] / totals[0]));
            case "DistinctByCategory" ->
                countDistinct(toPairs(select(first, second), row -> row.get(1).toString()));
            case "HistogramByCategory" ->
                histogram(
                        toPairs(select(first, second), row -> (long) Math.min(row.getInt(1) / last, BUCKET_COUNT - 1)),
                        counts -> LongStream.range(0, BUCKET_COUNT)
                                .mapToObj(bucket -> counts.getOrDefault(bucket, 0L))
                                .toList()
                                .toString());
            case "CostliestProcedure" ->
                argmax(
                        toPairs(
                                select(first, second, POSITION, PROCEDURE_CODE),
                                row -> new Candidate<>(row.getInt(1), row.getLong(2), row.getString(3))),
                        best -> best.getLabel() + "\t" + best.getRank());
            case "PatientLatest" ->
                argmax(
                        toPairs(
                                select(PATIENT_ID, SERVICE_DATE, POSITION, first),
                                row -> new Candidate<>(
                                        row.getString(1),
                                        row.getLong(2),
                                        row.get(3).toString())),
                        best -> best.getRank() + "\t" + best.getLabel());
            case "CopayTotal" -> sumInOrder(readPositioned(first, COPAY, row -> row.getDouble(1)));
            case "MovingAverage" ->
                format(groupInOrder(readPositioned(first, second, row -> (double) row.getInt(1)))
                        .mapValues(values ->
                                values.stream().reduce(0.0, (average, value) -> 0.99 * average + 0.01 * value)));
            case "BudgetMilestones" ->
                groupInOrder(toPairs(
                                select(first, SERVICE_DATE, second, POSITION),
                                row -> new Positioned<>(row.getLong(3), new Tuple2<>(row.getString(1), row.getInt(2)))))
                        .flatMap(group -> Reductions.findMilestones(group._1(), group._2())
                                .iterator());
            case "OutlierExtract" ->
                select(ENCOUNTER_ID, FACILITY, SERVICE_DATE, first)
                        .filter(row -> row.getInt(3) >= last)
                        .map(row -> row.get(0) + "\t" + row.get(1) + "," + row.get(2) + "," + row.get(3));
            case "FacilityJoin" -> joinFacilities(readAmounts(FACILITY, first).reduceByKey(Long::sum));
            case "TopCategories" -> addRanking(readAmounts(first, second).reduceByKey(Long::sum));
            default -> createTextOutput(simpleClassName, parameters, first);
        };
    }

    private JavaRDD<String> createTextOutput(String simpleClassName, List<String> parameters, int first) {
        Pattern pattern = Pattern.compile(parameters.getLast());
        Set<String> words = new HashSet<>(Arrays.asList(parameters.getLast().split(",", -1)));
        Function<String, Long> countMatches = note -> (long) Notes.countMatches(pattern, note);
        return switch (simpleClassName) {
            case "PatternMentions" -> sum(scoreNotes(first, countMatches).filter(pair -> pair._2() > 0));
            case "PatientMentions" -> sum(scoreNotes(PATIENT_ID, countMatches).filter(pair -> pair._2() > 0));
            case "DiagnosisMentions" -> sum(scoreNotes(DIAGNOSIS_CODE, countMatches));
            case "AccountDosage" ->
                sum(scoreNotes(
                        ACCOUNT_ID,
                        note -> findGroups(pattern, note, 1).stream()
                                .mapToLong(Long::parseLong)
                                .sum()));
            case "MeanBloodPressure" ->
                mean(scoreNotes(
                                first,
                                note -> findGroups(PRESSURE, note, 1).stream()
                                        .mapToLong(Long::parseLong)
                                        .max()
                                        .orElse(0))
                        .filter(pair -> pair._2() > 0));
            case "PeakMeasurement" ->
                max(scoreNotes(first, note -> findGroups(pattern, note, 1))
                        .flatMapValues(List::iterator)
                        .mapValues(Long::parseLong));
            case "DistinctTerms" ->
                countDistinct(scoreNotes(first, note -> findGroups(pattern, note, 0))
                        .flatMapValues(List::iterator)
                        .mapValues(term -> term.toLowerCase(Locale.ROOT)));
            case "LabValueTotal" ->
                sumInOrder(readPositioned(
                        first,
                        NOTE,
                        row -> findGroups(pattern, row.getString(1), 1).stream()
                                .map(Double::valueOf)
                                .reduce(0.0, Double::sum)));
            case "CohortPattern" -> countCohort(first, parameters.get(1), note -> countMatches.call(note) > 0);
            case "CohortOutlook" -> countCohort(first, parameters.get(1), note -> Lexicon.scoreOutlook(note) < 0);
            case "OutlookByCategory" -> sum(scoreNotes(first, note -> (long) Lexicon.scoreOutlook(note)));
            case "MeanAcuity" -> mean(scoreNotes(first, note -> (long) Lexicon.scoreAcuity(note)));
            case "OutlookStreak" ->
                format(groupInOrder(readPositioned(first, NOTE, row -> Lexicon.scoreOutlook(row.getString(1))))
                        .mapValues(Reductions::findLongestNegativeStreak));
            case "NegatedFindings" -> sum(scoreNotes(first, note -> countNegated(note, words)));
            case "DiagnosisKeywords" ->
                sum(scoreNotes(
                        DIAGNOSIS_CODE,
                        note -> Notes.tokenize(note).stream()
                                .filter(words::contains)
                                .count()));
            case "PatientRisk" ->
                sum(scoreNotes(
                        PATIENT_ID,
                        note -> Lexicon.scoreAcuity(note)
                                + 5
                                        * Arrays.stream(note.split(" "))
                                                .filter(words::contains)
                                                .count()));
            case "AccountLongWords" ->
                max(scoreNotes(
                        ACCOUNT_ID,
                        note -> Notes.tokenize(note).stream()
                                .filter(word -> Notes.countSyllables(word) >= first)
                                .count()));
            case "ReadabilityHistogram" ->
                histogram(scoreNotes(first, note -> (long) Notes.computeGradeLevel(note)), Object::toString);
            case "RichestVocabulary" ->
                argmax(
                        toPairs(
                                select(first, NOTE, POSITION, PROVIDER_ID),
                                row -> new Candidate<>(
                                        countVocabulary(row.getString(1)), row.getLong(2), row.getString(3))),
                        best -> best.getLabel() + "\t" + best.getRank());
            default -> throw new IllegalArgumentException("no port of " + simpleClassName);
        };
    }

    private JavaRDD<Row> select(int... columnIndexes) {
        return table.select(Arrays.stream(columnIndexes)
                        .mapToObj(index -> table.col(index == POSITION ? "position" : "c" + index))
                        .toArray(Column[]::new))
                .javaRDD();
    }

    private static <V> JavaPairRDD<String, V> toPairs(JavaRDD<Row> rows, Function<Row, V> getValue) {
        return rows.mapToPair(row -> new Tuple2<>(row.get(0).toString(), getValue.call(row)));
    }

    private JavaPairRDD<String, Long> readAmounts(int keyColumn, int valueColumn) {
        return toPairs(select(keyColumn, valueColumn), row -> (long) row.getInt(1));
    }

    private <V> JavaPairRDD<String, Positioned<V>> readPositioned(
            int keyColumn, int valueColumn, Function<Row, V> getValue) {
        return toPairs(
                select(keyColumn, valueColumn, POSITION), row -> new Positioned<>(row.getLong(2), getValue.call(row)));
    }

    private <V> JavaPairRDD<String, V> scoreNotes(int keyColumn, Function<String, V> score) {
        return toPairs(select(keyColumn, NOTE), row -> score.call(row.getString(1)));
    }

    private JavaRDD<String> countCohort(int keyColumn, String diagnosisPrefix, Function<String, Boolean> test) {
        return sum(toPairs(
                select(keyColumn, DIAGNOSIS_CODE, NOTE)
                        .filter(row -> row.getString(1).startsWith(diagnosisPrefix) && test.call(row.getString(2))),
                _ -> 1L));
    }

    private JavaRDD<String> joinFacilities(JavaPairRDD<String, Long> totals) {
        return format(JavaSparkContext.fromSparkContext(totals.context())
                .textFile(facilitiesDirectory.toString())
                .map(line -> line.split(","))
                .filter(fields -> !fields[0].equals("facility"))
                .keyBy(fields -> fields[0])
                .leftOuterJoin(totals)
                .mapValues(
                        joined -> joined._1()[1] + "\t" + joined._2().orElse(0L) / Integer.parseInt(joined._1()[2])));
    }

    private static JavaRDD<String> addRanking(JavaPairRDD<String, Long> totals) {
        List<String> ranking = totals.collect().stream()
                .sorted((left, right) -> left._2().equals(right._2())
                        ? left._1().compareTo(right._1())
                        : right._2().compareTo(left._2()))
                .limit(10)
                .map(pair -> pair._2() + "\t" + pair._1())
                .toList();
        return format(totals)
                .union(JavaSparkContext.fromSparkContext(totals.context()).parallelize(ranking, 1));
    }

    private static List<String> findGroups(Pattern pattern, String note, int group) {
        List<String> groups = new ArrayList<>();
        for (Matcher matcher = pattern.matcher(note); matcher.find(); ) {
            groups.add(matcher.group(group));
        }
        return groups;
    }

    private static int countVocabulary(String note) {
        Set<String> vocabulary = new HashSet<>();
        for (String word : note.split(" ")) {
            vocabulary.add(word.toLowerCase(Locale.ROOT));
        }
        return vocabulary.size();
    }

    private static long countNegated(String note, Set<String> findings) {
        StringTokenizer tokens = new StringTokenizer(note.toLowerCase(Locale.ROOT), " .;:/");
        int wordsSinceNegation = NEGATION_WINDOW;
        long count = 0;
        while (tokens.hasMoreTokens()) {
            String token = tokens.nextToken();
            if (token.equals("no") || token.equals("denies") || token.equals("without")) {
                wordsSinceNegation = 0;
            } else if (wordsSinceNegation++ < NEGATION_WINDOW && findings.contains(token)) {
                count++;
            }
        }
        return count;
    }

    /** A parameter that is not a number is never used as one. */
    static int parseIndex(String parameter) {
        return parameter.matches("\\d+") ? Integer.parseInt(parameter) : 0;
    }
}
