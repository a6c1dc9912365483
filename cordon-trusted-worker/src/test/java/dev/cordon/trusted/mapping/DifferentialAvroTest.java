package dev.cordon.trusted.mapping;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.analysis.JobCode;
import dev.cordon.trusted.mapping.AvroJobs.Format;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the stand-ins of generic records with each tested version of the real readers, on random schemas. */
class DifferentialAvroTest {
    private static final int ROW_COUNT = 90;
    private static final List<String> AVRO_VERSIONS = List.of("1.11.3", "1.11.5");
    private static final List<String> PARQUET_VERSIONS = List.of("1.15.2", "1.17.1", "1.18.2");

    /** The maps of a container are only searched, since their order depends on earlier records. */
    private static final String MEMBERS = """
            private String[] names;
            private boolean iteratesMaps;

            @Override
            protected void setup(Context context) {
                names = context.getConfiguration().getStrings("names");
                iteratesMaps = context.getConfiguration().getBoolean("iterates", false);
            }

            String describe(Object value) {
                String text = "";
                if (value instanceof GenericData.Record record) {
                    for (int index = 0; index < names.length; index++) {
                        text += describe(index == 1 ? record.get(1) : record.get(names[index])) + ";";
                    }
                    return "{" + text + "}";
                }
                if (value instanceof GenericArray<?> list) {
                    for (Object element : list) {
                        text += describe(element) + ";";
                    }
                    return "[" + text + "]";
                }
                if (value instanceof Map<?, ?> map && iteratesMaps) {
                    for (Map.Entry<?, ?> entry : map.entrySet()) {
                        text += describe(entry.getKey()) + "=" + describe(entry.getValue()) + ";";
                    }
                    return "<" + text + ">";
                }
                if (value instanceof Map<?, ?> map) {
                    for (String key : new String[] {"", "k", "x,y", "Zo\\u00eb", "Aa", "BB"}) {
                        text += describe(map.get(key)) + "/" + describe(map.get(new Utf8(key))) + ";";
                    }
                    return map.size() + "<" + text + ">";
                }
                if (value instanceof ByteBuffer buffer) {
                    byte[] bytes = new byte[buffer.remaining()];
                    buffer.get(bytes);
                    return Arrays.toString(bytes);
                }
                if (value instanceof Utf8 utf8) {
                    return "u" + utf8 + "," + utf8.hashCode() + "," + utf8.compareTo(new Utf8("a"));
                }
                return (value instanceof String ? "s" : value instanceof Long ? "l" : value instanceof Integer ? "i"
                        : value instanceof Float ? "f" : value instanceof GenericData.EnumSymbol ? "e" : "") + value;
            }
            """;

    @TempDir
    static Path directory;

    private static final Map<List<String>, JobCode> CODES = new HashMap<>();
    private static Map<String, byte[]> mapper = Map.of();

    @BeforeAll
    static void compileMapper() throws IOException {
        mapper = AvroJobs.compileMapper(
                directory, List.of(), "GenericRecord", MEMBERS, "emit(context, \"\", describe(record));");
    }

    static IntStream listSeeds() {
        return IntStream.range(0, 36 * Integer.getInteger("cordon.test.rounds", 1));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void containerEqualsAvroKeyInputFormat(int seed) throws Exception {
        RandomRecords records = new RandomRecords(new Random(seed), true, seed % 3 == 2);
        Schema schema = records.createRecordSchema(0);
        RecordJob job = createJob(seed, Format.AVRO, schema, records, false);
        job.settings.put(
                "avro.serialization.data.model",
                "org.apache.avro."
                        + List.of("generic.GenericData", "specific.SpecificData", "reflect.ReflectData")
                                .get(seed % 3));
        if (seed % 4 >= 2) {
            job.settings.put("names", "c,d,a");
            job.settings.put(
                    "avro.schema.input.key",
                    RandomRecords.selectFields(schema, List.of("c", "d", "a"), seed % 8 >= 4)
                            .toString());
        }
        assertExact(job, seed);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void parquetEqualsAvroParquetInputFormat(int seed) throws Exception {
        boolean hasOldLists = seed % 5 == 0;
        RandomRecords records = new RandomRecords(new Random(-seed), !hasOldLists, true);
        Schema schema = records.createRecordSchema(0);
        RecordJob job = createJob(seed, Format.PARQUET, schema, records, hasOldLists);
        job.settings.put("iterates", "true");
        job.settings.put("parquet.avro.write-old-list-structure", String.valueOf(hasOldLists));
        if (seed % 4 >= 1) {
            job.settings.put(
                    "parquet.avro.projection",
                    RandomRecords.selectFields(schema, List.of("c", "a"), false).toString());
        }
        if (seed % 4 >= 2) {
            job.settings.put("names", "a,d,c");
            job.settings.put(
                    "parquet.avro.read.schema",
                    RandomRecords.selectFields(schema, List.of("a", "d", "c"), seed % 8 >= 4)
                            .toString());
        }
        assertExact(job, seed);
    }

    private static void assertExact(RecordJob job, int seed) throws Exception {
        job.assertExact();
        if (!hasSensitiveField(seed)) {
            assertThat(job.rowsMappedUntrusted).isGreaterThan(ROW_COUNT / 2);
        }
    }

    private static boolean hasSensitiveField(int seed) {
        return seed % 7 >= 5;
    }

    private static RecordJob createJob(
            int seed, Format format, Schema schema, RandomRecords records, boolean hasOldLists) throws IOException {
        List<Object> rows = Stream.generate(() -> Objects.requireNonNull(records.createValue(schema)))
                .limit(ROW_COUNT)
                .toList();
        List<String> versions = List.of(AVRO_VERSIONS.get(seed / 3 % 2), PARQUET_VERSIONS.get(seed % 3));
        RecordJob job = new RecordJob(
                CODES.computeIfAbsent(
                        versions, _ -> AvroJobs.addLibraries(mapper, versions.getFirst(), versions.getLast())),
                format.inputFormat,
                AvroJobs.writeFile(directory, format, schema, rows, hasOldLists),
                "format: " + format.name().toLowerCase(Locale.ROOT) + "\ndefault: public\n"
                        + (hasSensitiveField(seed) ? "columns: {c: sensitive}" : ""));
        job.settings.put("names", "a,b,c");
        return job;
    }
}
