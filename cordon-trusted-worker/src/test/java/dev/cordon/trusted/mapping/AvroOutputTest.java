package dev.cordon.trusted.mapping;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cordon.protocol.task.JobPlan;
import dev.cordon.runtime.EmissionColumn;
import dev.cordon.runtime.SplitsRequiredException;
import dev.cordon.runtime.hadoop.entry.EmissionCodec;
import dev.cordon.runtime.hadoop.entry.EntryKind;
import dev.cordon.runtime.hadoop.entry.EntryRef;
import dev.cordon.runtime.hadoop.entry.KeyPartitioner;
import dev.cordon.trusted.mapping.AvroJobs.Format;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericRecordBuilder;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapreduce.MRJobConfig;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the bytes of the stand-ins of {@code AvroKey} and {@code AvroValue} with those of Avro's serializer. */
class AvroOutputTest {
    private static final int ROW_COUNT = 80;
    private static final String STRING = "'string'";

    private static final String VISIT = """
            {'type': 'record', 'name': 'Visit', 'fields': [
              {'name': 'surname', 'type': 'string'}, {'name': 'ward', 'type': ['null', 'string']},
              {'name': 'cents', 'type': 'long'}, {'name': 'doses', 'type': {'type': 'array', 'items': 'int'}}]}""";

    private static final String SUMMARY = """
            {'type': 'record', 'name': 'Summary', 'namespace': 'out', 'fields': [
              {'name': 'who', 'type': 'string'}, {'name': 'total', 'type': 'long'},
              {'name': 'level', 'type': {'type': 'enum', 'name': 'Level', 'symbols': ['LOW', 'HIGH']}},
              {'name': 'part', 'type': [{'type': 'record', 'name': 'Part', 'fields': [
                {'name': 'share', 'type': 'double'}, {'name': 'flag', 'type': 'boolean'}]}, 'null']},
              {'name': 'parts', 'type': {'type': 'array', 'items': 'Part'}}]}""";

    @TempDir
    static Path directory;

    private static List<Path> generatedClasses = List.of();

    @BeforeAll
    static void generateClasses() throws Exception {
        generatedClasses = List.of(AvroJobs.generateClasses(directory, parseSchema(SUMMARY)));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
                    'long' | cents * -1234567
                    'int' | (int) cents - 40
                    'float' | cents / 7f
                    'double' | 1.0 / (cents - 3)
                    'boolean' | cents % 2 == 0
                    'null' | null
                    'bytes' | ByteBuffer.wrap(new byte[] {1, (byte) cents, 3}, 1, 2)
                    'string' | "Zo\\u00eb \\ud800".repeat((int) cents)
                    ['null', 'string'] | record.get("ward")
                    ['string', 'null'] | cents % 3 == 0 ? null : record.get("surname") + "!"
                    {'type': 'array', 'items': 'int'} | record.get("doses")
                    {'type': 'array', 'items': ['null', 'long']} | Arrays.asList(cents, null)
                    """)
    void datumEqualsAvrosBytes(String schema, String datum) throws Exception {
        assertOffloaded(createJob(
                schema,
                "",
                "context.write(new AvroKey<>(record.get(\"surname\").toString()), new AvroValue<>(" + datum + "));"));
    }

    @Test
    void reusedGeneratedRecordBindsWithheldTextLate() throws Exception {
        RecordJob job = createJob(SUMMARY, """
                final AvroKey<CharSequence> outKey = new AvroKey<>();
                final out.Summary summary = new out.Summary();
                final AvroValue<out.Summary> outValue = new AvroValue<>(summary);
                """, """
                outKey.datum(record.get("surname").toString());
                summary.setWho(cents % 2 == 0 ? (CharSequence) record.get("surname") : "x" + record.get("surname"));
                summary.setTotal(cents);
                summary.setLevel(cents > 9 ? out.Level.HIGH : out.Level.LOW);
                summary.setPart(cents % 3 == 0 ? null : new out.Part(cents / 3.0, true));
                summary.setParts(List.of(new out.Part(0.5, false)));
                context.write(outKey, outValue);
                """);
        assertThat(job.readSentText(assertOffloaded(job))).doesNotContain("Summary", "total", "share");
    }

    @Test
    void fieldThatSomeRowsDoNotSetIsState() throws Exception {
        RecordJob job = createJob(SUMMARY, """
                final out.Part part = new out.Part();
                final out.Summary summary = new out.Summary("", 0L, out.Level.LOW, part, List.of());
                """, """
                if (cents > 9) {
                    part.setShare(cents);
                }
                context.write(new AvroKey<>(""), new AvroValue<>(summary));
                """);
        assertThat(job.plan().hasBlocks()).isFalse();
    }

    @Test
    void inputRecordIsEmittedWhole() throws Exception {
        assertOffloaded(createJob(VISIT, "", "context.write(new AvroKey<>(\"all\"), new AvroValue<>(record));"));
    }

    @Test
    void datumThatAvroConvertsAbandonsTheRun() throws Exception {
        RecordJob job = createJob("'long'", "", "context.write(new AvroKey<>(\"\"), new AvroValue<>((int) cents));");
        assertThatThrownBy(job::assertExact).hasStackTraceContaining("cannot be mapped on placeholders");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                    mapreduce.job.output.group.comparator.class | M | its own comparator
                    avro.serialization.value.reader.schema | "double" | different writer and reader schemas
                    io.serializations | M | its own serialization
                    """)
    void unsupportedSettingHasAReason(String name, String value, String reason) throws Exception {
        RecordJob job = createJob("'long'", "", "context.write(new AvroKey<>(\"\"), new AvroValue<>(cents));");
        job.settings.put(name, value);
        JobPlan plan = job.plan();
        assertThat(plan.hasBlocks()).isFalse();
        assertThat(plan.getExplanation().toString()).contains(reason);
    }

    /** The reducer's copy of a String is a Utf8, whose hash code is that of its bytes. */
    @ParameterizedTest
    @ValueSource(ints = {1, 100})
    void onlyAnAsciiKeyIsPartitionedByItsCopy(int repetitionCount) throws Exception {
        RecordJob job = createJob("'long'", "", "context.write(new AvroKey<>(\"\"), new AvroValue<>(cents));");
        job.settings.put(MRJobConfig.NUM_REDUCES, "7");
        JobConf configuration = job.createConfiguration();
        job.plan().getBlocks().getColumnSettingsMap().forEach(configuration::set);
        String ascii = "Zoe".repeat(repetitionCount);
        assertThat(partitionCopy(configuration, ascii)).isEqualTo((ascii.hashCode() & Integer.MAX_VALUE) % 7);
        assertThatThrownBy(() -> partitionCopy(configuration, ascii + "ë")).isInstanceOf(SplitsRequiredException.class);
        assertThatThrownBy(() -> partitionCopy(configuration, ascii + "\uD83D"))
                .isInstanceOf(SplitsRequiredException.class);
    }

    private static int partitionCopy(JobConf configuration, String text) throws Exception {
        EmissionColumn column = new EmissionColumn();
        Object key = configuration
                .getMapOutputKeyClass()
                .getConstructor(Object.class)
                .newInstance(text);
        long entry = EmissionCodec.forKeys(configuration).encode(key, column);
        return new KeyPartitioner(configuration)
                .getPartition(new EntryRef().set(EntryKind.SERIALIZED, entry, column), null);
    }

    private static JobPlan assertOffloaded(RecordJob job) throws Exception {
        JobPlan plan = job.assertExact();
        assertThat(job.rowsMappedUntrusted).as("%s", plan.getExplanation()).isEqualTo(ROW_COUNT);
        assertThat(plan.getCacheKey()).isNotEmpty();
        return plan;
    }

    private static RecordJob createJob(String valueSchema, String members, String mapBody) throws IOException {
        Schema schema = parseSchema(VISIT);
        List<Object> rows = IntStream.range(0, ROW_COUNT)
                .<Object>mapToObj(index -> new GenericRecordBuilder(schema)
                        .set("surname", "Quaddlebë".repeat(1 + index % 9))
                        .set("ward", index % 4 == 0 ? null : "W" + index % 5)
                        .set("cents", (long) index)
                        .set("doses", IntStream.range(0, index % 3).boxed().toList())
                        .build())
                .toList();
        RecordJob job = new RecordJob(
                AvroJobs.addLibraries(
                        AvroJobs.compileMapper(
                                directory,
                                generatedClasses,
                                "GenericRecord",
                                members,
                                "long cents = (Long) record.get(\"cents\");\n" + mapBody),
                        AvroJobs.AVRO_VERSION,
                        AvroJobs.PARQUET_VERSION),
                Format.AVRO.inputFormat,
                AvroJobs.writeFile(directory, Format.AVRO, schema, rows, false),
                "format: avro\ndefault: public\ncolumns: {surname: sensitive}");
        job.settings.put(
                "io.serializations",
                new Configuration().get("io.serializations") + ",org.apache.avro.hadoop.io.AvroSerialization");
        job.settings.put(MRJobConfig.MAP_OUTPUT_KEY_CLASS, "org.apache.avro.mapred.AvroKey");
        job.settings.put(MRJobConfig.MAP_OUTPUT_VALUE_CLASS, "org.apache.avro.mapred.AvroValue");
        job.settings.put(MRJobConfig.KEY_COMPARATOR, "org.apache.avro.hadoop.io.AvroKeyComparator");
        job.settings.put(
                "avro.serialization.key.writer.schema", parseSchema(STRING).toString());
        job.settings.put(
                "avro.serialization.value.writer.schema",
                parseSchema(valueSchema).toString());
        return job;
    }

    private static Schema parseSchema(String text) {
        return new Schema.Parser().parse(text.replace('\'', '"'));
    }
}
