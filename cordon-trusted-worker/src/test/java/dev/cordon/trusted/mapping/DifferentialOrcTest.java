package dev.cordon.trusted.mapping;

import static dev.cordon.trusted.mapping.RandomOrcFiles.ROW_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.cordon.analysis.JobCode;
import dev.cordon.protocol.task.JobPlan;
import dev.cordon.runtime.input.OrcAdapter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TimeZone;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.MRJobConfig;
import org.apache.orc.OrcFile;
import org.apache.orc.TypeDescription;
import org.apache.orc.Writer;
import org.apache.orc.storage.ql.exec.vector.MapColumnVector;
import org.apache.orc.storage.ql.exec.vector.TimestampColumnVector;
import org.apache.orc.storage.ql.exec.vector.VectorizedRowBatch;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares ORC's stand-ins with each tested version of the real reader and Writables. */
class DifferentialOrcTest {
    private static final List<String> VERSIONS = List.of("1.9.5", "2.1.4", "2.3.1");
    private static final String FLAT_SCHEMA = "struct<ward:string,patient:struct<surname:string,age:int>,cents:bigint>";

    private static final String SOURCE = """
            import java.io.IOException;
            import java.math.BigDecimal;
            import java.util.*;
            import org.apache.hadoop.hive.common.type.HiveDecimal;
            import org.apache.hadoop.hive.serde2.io.*;
            import org.apache.hadoop.io.*;
            import org.apache.orc.TypeDescription;
            import org.apache.orc.mapred.*;
            import org.joda.time.*;

            public class M extends org.apache.hadoop.mapreduce.Mapper<NullWritable, OrcStruct, Object, Object> {
                %s

                @Override
                protected void map(NullWritable key, OrcStruct row, Context context)
                        throws IOException, InterruptedException {
                    %s
                }
            }
            """;

    private static final String DESCRIBE = """
            static String describe(Object value) {
                String text = "";
                if (value instanceof OrcStruct struct) {
                    text += describe(struct.getFieldValue("a")) + describe(struct.getFieldValue("c"));
                    for (int index = 0; index < struct.getNumFields(); index++) {
                        text += describe(struct.getFieldValue(index)) + ";";
                    }
                } else if (value instanceof OrcList<?> list) {
                    for (Object element : list) {
                        text += describe(element) + ";";
                    }
                } else if (value instanceof OrcMap<?, ?> map) {
                    for (Map.Entry<?, ?> entry : map.entrySet()) {
                        text += describe(entry.getKey()) + "=" + describe(map.get(entry.getKey())) + ";";
                    }
                } else if (value instanceof HiveDecimalWritable writable) {
                    HiveDecimal decimal = writable.getHiveDecimal();
                    HiveDecimal other = HiveDecimal.create(new BigDecimal("12.50"));
                    text = List.of(decimal.bigDecimalValue(), decimal.unscaledValue(), decimal.scale(), writable.signum(),
                            writable.doubleValue(), Math.abs(decimal.doubleValue()) < 9e18 ? writable.longValue() : 0,
                            Math.abs(decimal.doubleValue()) < 2e9 ? decimal.intValue() : 0, decimal.add(other),
                            decimal.subtract(other), decimal.compareTo(other), decimal.equals(decimal.add(HiveDecimal.create(0))))
                            .toString();
                } else if (value instanceof DateWritable date) {
                    text = date.getDays() + " " + date.get().getTime() + " " + date.get().toLocalDate() + date.hashCode();
                } else if (value instanceof OrcTimestamp time) {
                    text = time.getTime() + " " + time.getNanos() + " " + time.toInstant() + time.hashCode();
                } else {
                    text = value instanceof Text ? "t" : value instanceof LongWritable ? "l" : value instanceof IntWritable ? "i"
                            : value instanceof ShortWritable ? "s" : value instanceof FloatWritable ? "f" : "";
                }
                return "(" + text + value + ")";
            }
            """;

    @TempDir
    static Path directory;

    private static final Map<String, JobCode> CODES = new HashMap<>();
    private static Map<String, byte[]> describingMapper = Map.of();

    @BeforeAll
    static void compileMapper() throws IOException {
        describingMapper = compile(DESCRIBE, "context.write(new Text(describe(row)), new OrcValue(row));");
    }

    static IntStream listSeeds() {
        return IntStream.range(0, 30 * Integer.getInteger("cordon.test.rounds", 1));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void randomFileEqualsOrcInputFormat(int seed) throws Exception {
        RandomOrcFiles files =
                new RandomOrcFiles(new Random(seed), List.of(0, 20, 20, 95).get(seed / 3 % 4));
        String schema = files.createStruct(0);
        boolean hasSensitiveField = seed % 7 >= 5;
        RecordJob job = createJob(
                CODES.computeIfAbsent(VERSIONS.get(seed % 3), version -> addLibrary(describingMapper, version)),
                files.writeFile(directory, schema),
                hasSensitiveField ? "columns: {c: sensitive}" : "");
        if (seed % 4 >= 2) {
            // Each struct loses b and gains d, and each small integer is widened.
            job.settings.put(
                    "orc.mapred.input.schema",
                    schema.replace("struct<a:", "struct<d:array<int>,a:")
                            .replace(",b:", ",e:")
                            .replaceAll("tinyint|smallint", "bigint"));
        }
        if (seed % 5 == 1) {
            job.settings.put(seed % 2 == 0 ? "orc.include.columns" : "hive.io.file.readcolumn.ids", "2,0");
        }
        job.assertExact();
        assertThat(job.rowsMappedUntrusted).isGreaterThanOrEqualTo(hasSensitiveField ? 0 : ROW_COUNT / 2);
    }

    @ParameterizedTest
    @CsvSource({"America/New_York, Asia/Kolkata", "UTC, America/Los_Angeles", "Europe/Berlin, Europe/Berlin"})
    void timesEqualThoseOfAReaderInAnotherZone(String writerZone, String readerZone) throws Exception {
        TimeZone original = TimeZone.getDefault();
        try {
            TimeZone.setDefault(TimeZone.getTimeZone(writerZone));
            RandomOrcFiles files = new RandomOrcFiles(new Random(1), 10);
            files.firstEpochDay = 4_000;
            Path file = files.writeFile(directory, "struct<a:timestamp,b:timestamp with local time zone,c:date>");
            TimeZone.setDefault(TimeZone.getTimeZone(readerZone));
            // Hive keeps the default zone in each class loader.
            RecordJob job = createJob(addLibrary(describingMapper, "2.1.4"), file, "");
            job.assertExact();
        } finally {
            TimeZone.setDefault(original);
        }
    }

    @Test
    void dateOfTheJulianCalendarAbandonsTheRun() throws Exception {
        RandomOrcFiles files = new RandomOrcFiles(new Random(1), 0);
        files.firstEpochDay = -700_000;
        RecordJob job = createJob(
                addLibrary(describingMapper, "2.1.4"), files.writeFile(directory, "struct<a:date,b:int,c:int>"), "");
        assertThatThrownBy(job::assertExact).hasStackTraceContaining("cannot be mapped on placeholders");
    }

    @Test
    void jodaDatesEqualTheLibrarys() throws Exception {
        RecordJob job = createFlatJob("static final LocalDate EPOCH = new LocalDate(1970, 1, 31);", """
                int count = (int) (((LongWritable) row.getFieldValue("cents")).get() % 9_000);
                LocalDate date = EPOCH.plusDays(50 * count);
                LocalDate other = LocalDate.parse("1972-02-29");
                context.write(new Text(List.of(date, date.minusDays(count), date.plusWeeks(count), date.minusWeeks(count),
                        EPOCH.plusMonths(count), other.minusMonths(count), date.getYear(), date.getMonthOfYear(),
                        date.getDayOfMonth(), date.getDayOfWeek(), date.isBefore(other), date.isAfter(EPOCH),
                        date.compareTo(other), date.equals(EPOCH), Days.daysBetween(date, other),
                        Days.daysBetween(other, date).getDays(), date.plusDays(count % 2) == date,
                        Days.daysBetween(date, date.plusDays(count % 9)) == Days.daysBetween(EPOCH, EPOCH.plusDays(count % 9)))
                        .toString()), new OrcValue(new Text()));
                """);
        job.assertExact();
        assertThat(job.rowsMappedUntrusted).isEqualTo(ROW_COUNT);
    }

    @Test
    void testOfASupertypeIsExactOrKeepsTheOwnReader() throws Exception {
        String body = """
                for (Object value : List.of(row, new LocalDate(2020, 1, 2), org.apache.orc.TypeDescription.fromString("int"))) {
                    context.write(new Text(), new OrcValue(new BooleanWritable(value instanceof %s)));
                }
                """;

        createFlatJob("", body.formatted("java.io.Serializable")).assertExact();
        assertThat(createFlatJob("", body.formatted("Comparable"))
                        .plan()
                        .getExplanation()
                        .toString())
                .contains("tests or names a class");
    }

    @Test
    void mapperWithStateIsReplayed() throws Exception {
        RecordJob job = createFlatJob("""
                final Map<String, Double> totals = new HashMap<>();

                protected void cleanup(Context context) throws IOException, InterruptedException {
                    ((org.apache.hadoop.mapreduce.TaskInputOutputContext) context).write(new Text(totals.toString()), new Text());
                }
                """, """
                String surname = String.valueOf(row.getFieldValue("patient") instanceof OrcStruct patient ? patient.getFieldValue(0) : null);
                double amount = row.getFieldValue("cents") instanceof LongWritable cents ? cents.get() / 7.0 : 0;
                totals.merge(surname, amount, Double::sum);
                """);
        job.settings.put(MRJobConfig.MAP_OUTPUT_VALUE_CLASS, Text.class.getName());

        job.assertReplayIsExact();
    }

    @Test
    void jodaConstantKeepsTheRealLibrary() throws Exception {
        RecordJob job = createFlatJob("static final LocalDate EPOCH = new LocalDate(1970, 1, 31);", """
                context.write(new Text("" + Days.daysBetween(EPOCH, EPOCH).equals(Days.ZERO)), new OrcValue(new Text()));
                """);

        assertThat(job.plan().getBlocks().getRewriteMapper()).isFalse();
    }

    @Test
    void reusedOutputStructBindsWithheldTextLate() throws Exception {
        RecordJob job = createFlatJob("""
                final OrcStruct pair = (OrcStruct) OrcStruct.createValue(
                        TypeDescription.fromString("struct<k:string,n:decimal(12,2),l:array<map<int,date>>>"));
                final OrcKey wrapper = new OrcKey();
                """, """
                OrcStruct person = (OrcStruct) row.getFieldValue("patient");
                long cents = ((LongWritable) row.getFieldValue(2)).get();
                pair.setAllFields(
                        person.getFieldValue("surname"), new HiveDecimalWritable(HiveDecimal.create(BigDecimal.valueOf(cents, 2))), null);
                wrapper.key = pair;
                context.write(wrapper, new OrcValue(row.getFieldValue("ward")));
                """);
        job.settings.put(MRJobConfig.MAP_OUTPUT_KEY_CLASS, "org.apache.orc.mapred.OrcKey");
        JobPlan plan = job.assertExact();
        assertThat(job.rowsMappedUntrusted).isEqualTo(ROW_COUNT);
        assertThat(plan.getCacheKey()).isNotEmpty();
        assertThat(plan.getUntrustedCode().getCode().toStringUtf8()).doesNotContain("\"age\"", "\"cents\"");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "((OrcStruct) row.getFieldValue(\"patient\")).getFieldValue(\"surname\")",
                "((OrcStruct) row.getFieldValue(1)).getFieldValue(0)",
                "copy(((OrcStruct) row.getFieldValue(\"patient\")).getFieldValue(\"surname\")).getFieldValue(2)"
            })
    void operandOfARareFilterStaysInside(String surname) throws Exception {
        RecordJob job = createFlatJob("""
                static OrcStruct copy(WritableComparable<?> text) {
                    OrcStruct struct = new OrcStruct(TypeDescription.fromString("struct<x:int,y:int,z:string>"));
                    struct.setFieldValue(2, text);
                    return struct;
                }
                """, """
                if (((LongWritable) row.getFieldValue("cents")).get() == 77 && %s.toString().equals("Quaddleby")) {
                    return;
                }
                context.write(new Text("kept"), new OrcValue(row.getFieldValue("ward")));
                """.formatted(surname));
        assertThat(job.readSentText(job.assertExact())).contains("kept").doesNotContain("Quaddleby");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                    ward.set(surname) | ward.toString().equals("Quaddleby") | false
                    ward.set(surname) | row.getFieldValue("ward").toString().equals("Quaddleby") | false
                    ward.set(new Text("Quaddleby")) | ward.equals(surname) | false
                    new Text().set(surname) | ward.toString().equals("Quaddleby") | true
                    """)
    void operandStaysInsideIfAPublicFieldIsOverwritten(String store, String comparison, boolean isSent)
            throws Exception {
        RecordJob job = createFlatJob("", """
                Text ward = (Text) row.getFieldValue("ward");
                Text surname = (Text) ((OrcStruct) row.getFieldValue("patient")).getFieldValue("surname");
                %s;
                if (((LongWritable) row.getFieldValue("cents")).get() == 77 && %s) {
                    return;
                }
                context.write(new Text("kept"), new OrcValue(new Text()));
                """.formatted(store, comparison));

        assertThat(job.readSentText(job.assertExact()).contains("Quaddleby")).isEqualTo(isSent);
    }

    @Test
    void mapperThatKeepsAFieldUsesItsOwnReader() throws Exception {
        RecordJob job = createFlatJob("Text last = new Text();", """
                context.write(last, new OrcValue(row.getFieldValue("cents")));
                last = (Text) row.getFieldValue("ward");
                """);
        assertThat(job.plan().hasBlocks()).isFalse();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "orc.kryo.sarg | AA== | search argument",
                "orc.force.positional.evolution | true | the setting orc.force.positional.evolution",
                "orc.include.columns | 0,3 | column indexes",
                "orc.mapred.input.schema | struct<a:string> | converts int values"
            })
    void unsupportedSettingHasAReason(String name, String value, String reason) throws Exception {
        RecordJob job = createJob(
                addLibrary(describingMapper, "2.1.4"),
                new RandomOrcFiles(new Random(1), 0).writeFile(directory, "struct<a:int,b:int,c:int>"),
                "");
        job.settings.put(name, value);
        JobPlan plan = job.plan();
        assertThat(plan.hasBlocks()).isFalse();
        assertThat(plan.getExplanation().toString()).contains(reason);
    }

    @Test
    void nullMapKeyLeavesTheFailureToTheOwnReader() throws Exception {
        RandomOrcFiles files = new RandomOrcFiles(new Random(1), 0);
        files.hasNullKeys = true;
        RecordJob job = createJob(
                addLibrary(compile("", "context.write(new Text(), new OrcValue(new Text()));"), "2.1.4"),
                files.writeFile(directory, "struct<a:int,b:array<map<int,int>>>"),
                "");
        assertThatThrownBy(job::mapWithOwnReader).isInstanceOf(NullPointerException.class);
        assertThat(job.plan().getExplanation().toString()).contains("null key");

        job.settings.put("orc.include.columns", "0");
        job.assertExact();
    }

    @ParameterizedTest
    @ValueSource(strings = {"1.9.5", "2.1.4", "2.3.1"})
    void decimalKeepsTheDigitsBeyondItsColumnsScale(String version) throws Exception {
        RandomOrcFiles files = new RandomOrcFiles(new Random(1), 0);
        files.extraScale = 3;
        createJob(
                        CODES.computeIfAbsent(version, _ -> addLibrary(describingMapper, version)),
                        files.writeFile(directory, "struct<a:decimal(20,2),b:array<decimal(38,10)>,c:int>"),
                        "")
                .assertExact();
    }

    @ParameterizedTest
    @ValueSource(strings = {"timestamp", "array<struct<a:timestamp with local time zone>>", "map<int,timestamp>"})
    void negativeNanosecondsLeaveTheFailureToTheOwnReader(String type) throws Exception {
        RandomOrcFiles files = new RandomOrcFiles(new Random(1), 0);
        files.hasNegativeNanos = true;
        RecordJob job = createJob(
                addLibrary(compile("", "context.write(new Text(), new OrcValue(new Text()));"), "2.1.4"),
                files.writeFile(directory, "struct<a:int,b:" + type + ">"),
                "");
        assertThatThrownBy(job::mapWithOwnReader).isInstanceOf(IllegalArgumentException.class);
        assertThat(job.plan().getExplanation().toString()).contains("negative nanoseconds");

        job.settings.put("orc.include.columns", "0");
        job.assertExact();
    }

    /** The job fails at a column that it includes. One that it omits must not show in what leaves. */
    @ParameterizedTest
    @ValueSource(strings = {"timestamp", "map<int,int>"})
    void omittedSensitiveColumnDoesNotDecideWhatLeaves(String type) throws Exception {
        JobCode code = addLibrary(compile("", "context.write(new Text(), new OrcValue(new Text()));"), "2.1.4");
        List<ByteString> sentCodes = new ArrayList<>();
        for (boolean isIrregular : List.of(false, true)) {
            TypeDescription schema = TypeDescription.fromString("struct<admitted:timestamp,born:" + type + ">");
            VectorizedRowBatch batch = schema.createRowBatch();
            batch.size = 1;
            if (batch.cols[1] instanceof TimestampColumnVector born) {
                born.nanos[0] = isIrregular ? -500 : 500;
            } else if (batch.cols[1] instanceof MapColumnVector map) {
                map.lengths[0] = 1;
                map.childCount = 1;
                map.keys.noNulls = !isIrregular;
                map.keys.isNull[0] = isIrregular;
            }
            Path file = Files.createTempDirectory(directory, "births").resolve("a.orc");
            try (Writer writer = OrcFile.createWriter(
                    new org.apache.hadoop.fs.Path(file.toUri()),
                    OrcFile.writerOptions(new Configuration()).setSchema(schema))) {
                writer.addRowBatch(batch);
            }
            RecordJob job = createJob(code, file, "columns: {born: sensitive}");
            assertThat(job.plan().hasUntrustedCode()).isEqualTo(!isIrregular);

            job.settings.put("orc.include.columns", "0");
            sentCodes.add(job.plan().getUntrustedCode().getCode());
        }

        assertThat(sentCodes.getLast()).isNotEmpty().isEqualTo(sentCodes.getFirst());
    }

    private static RecordJob createFlatJob(String members, String mapBody) throws IOException {
        return createJob(
                addLibrary(compile(members, mapBody), "2.1.4"),
                new RandomOrcFiles(new Random(1), 0).writeFile(directory, FLAT_SCHEMA),
                "columns: {patient: sensitive}");
    }

    private static RecordJob createJob(JobCode code, Path file, String columns) throws IOException {
        RecordJob job =
                new RecordJob(code, OrcAdapter.NEW_API_FORMAT, file, "format: orc\ndefault: public\n" + columns);
        job.settings.put(MRJobConfig.MAP_OUTPUT_VALUE_CLASS, "org.apache.orc.mapred.OrcValue");
        return job;
    }

    private static Map<String, byte[]> compile(String members, String mapBody) throws IOException {
        return RecordLibraries.compileMapper(directory, selectJars("2.1.4"), SOURCE.formatted(members, mapBody));
    }

    private static JobCode addLibrary(Map<String, byte[]> classFiles, String version) {
        return RecordLibraries.readJars(selectJars(version)).replaceClasses(classFiles);
    }

    private static String selectJars(String version) {
        return "orc-(core|mapreduce|shims)-" + version
                + "|(orc-format|hive|protobuf|kryo|aircompressor|threeten|joda).*";
    }
}
