package dev.cordon.trusted.mapping;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableList;
import dev.cordon.protocol.task.JobPlan;
import dev.cordon.runtime.JobFailedException;
import dev.cordon.trusted.mapping.AvroJobs.Format;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericRecordBuilder;
import org.apache.avro.util.RandomData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A mapper that could tell the stand-ins from Avro's objects gets its own reader. */
class AvroStandInLimitsTest {
    private static final int ROW_COUNT = 60;

    private static final Schema VISIT = new Schema.Parser().parse("""
            {"type": "record", "name": "Visit", "namespace": "ward", "fields": [
              {"name": "unit", "type": ["null", "string"]},
              {"name": "kind", "type": {"type": "enum", "name": "Kind", "symbols": ["old", "new"]}},
              {"name": "scan", "type": "bytes"},
              {"name": "words", "type": {"type": "array", "items": "string"}},
              {"name": "tags", "type": {"type": "map", "values": "string"}}]}
            """);

    /** It mentions no class of Avro. */
    private static final String BUFFER_HELPER = """
            static class Buffers {
                static int incrementFirstByte(ByteBuffer buffer) { return ++buffer.array()[0]; }
            }
            """;

    private static final String CAST_HELPER = """
            static class Casts {
                static int getLength(Object text) { try { return ((String) text).length(); } catch (ClassCastException e) { return 0; } }
                static <T> int applyFunction(java.util.function.ToIntFunction<T> function, Object item) {
                    try { return function.applyAsInt((T) item); } catch (RuntimeException e) { return 0; }
                }
                static int sortAll(List<Object> items) { try { return new TreeSet<>(items).size(); } catch (ClassCastException e) { return 0; } }
            }
            """;

    @TempDir
    static Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            emit(context, 1, record.get("words").getClass().getSimpleName());                           | uses the class
            context.getCounter("types", record.get("kind").getClass().getName()).increment(1);          | uses the class
            emit(context, 1, Optional.of(record.get("kind")).map(Object::getClass).get().getName());    | uses the class
            emit(context, 1, record.get("tags") instanceof HashMap);                                    | tests or names
            emit(context, 1, Cloneable.class.isInstance(record.get("tags")));                           | tests or names
            emit(context, 1, switch (record.get("tags")) { case HashMap<?, ?> _ -> 1; default -> 2; }); | tests or names
            emit(context, 1, GenericRecord.class.getName());                                            | tests or names
            emit(context, 1, Utf8.class);                                                               | tests or names
            emit(context, 1, Utf8[].class.getName());                                                   | tests or names
            try { emit(context, 1, ((HashMap<?, ?>) record.get("tags")).size()); } catch (Exception e) {} | failure of a cast
            Object[] maps = new HashMap[1]; try { maps[0] = record.get("tags"); } catch (ArrayStoreException e) {} | failure of a cast
            emit(context, 1, Casts.applyFunction((HashMap<?, ?> tags) -> 1, record.get("tags")));       | failure of a cast
            try { record.get("unit").toString(); } catch (Exception e) { emit(context, 1, e.getMessage()); } | uses the message
            emit(context, 1, Casts.getLength(record.get("unit")));                                      | catches a ClassCastException
            emit(context, 1, Casts.sortAll(List.of(record.get("kind"), record.get("words"))));          | catches a ClassCastException
            try { emit(context, 1, (String) record.get("unit")); } catch (ClassCastException e) {}      | catches a ClassCastException
            """)
    void observationOfClassKeepsTheOwnReader(String mapBody, String reason) throws Exception {
        JobPlan plan = createJob(Format.AVRO, List.of(), mapBody).plan();

        assertThat(plan.hasBlocks()).isFalse();
        assertThat(plan.getExplanation().getReasons(0).getMessage()).contains(reason);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                """
                try {
                    emit(context, 1, record.get("unit").toString());
                } catch (Exception e) {
                    System.err.println("No unit: " + e.getMessage());
                    context.getCounter(getClass().getSimpleName(), e.getClass().getSimpleName()).increment(1);
                }
                """,
                "emit(context, 1, Casts.getLength(\"\" + record.get(\"kind\")) + new ArrayList<>().getClass().getName());",
                "for (int index = 0; index < 5; index++) { emit(context, index, index != 2 && record.get(index) instanceof java.io.Serializable); }",
                "emit(context, Utf8.class.isInstance(record.get(\"unit\")), Optional.ofNullable(record.get(\"unit\")).map(Utf8.class::cast));",
                "List<Utf8> words = (List<Utf8>) record.get(\"words\"); Collections.sort(words); emit(context, 1, words);"
            })
    void codeThatShowsNoStandInRunsOutside(String mapBody) throws Exception {
        RecordJob job = createJob(Format.AVRO, List.of(), mapBody);

        job.assertExact();

        assertThat(job.rowsMappedUntrusted).isGreaterThan(ROW_COUNT / 2);
    }

    /** The job then restarts with its own reader. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "words.add(words.get(0)); emit(context, 1, words);",
                "words.set(words.size() - 1, words.get(0)); emit(context, 1, words);",
                "emit(context, 1, record.get(\"scan\"));"
            })
    void dependenceOnReusedObjectFailsTheBlock(String statements) throws Exception {
        RecordJob job = createJob(
                Format.AVRO, List.of(), "List<Object> words = (List<Object>) record.get(\"words\");" + statements);

        assertThatThrownBy(job::assertExact).isInstanceOf(JobFailedException.class);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            AVRO    | record.get("text").toString() == ""                | true
            PARQUET | record.get("text").toString() == ""                | true
            AVRO    | words.get(2).toString() == ""                      | true
            PARQUET | words.get(2).toString() == ""                      | true
            PARQUET | words.get(0).toString() == words.get(1).toString() | true
            AVRO    | record.get("words") == record.get("words")         | true
            PARQUET | words.get(0).toString() == ""                      | false
            AVRO    | record.get("text").toString() == "north"           | false
            AVRO    | words.get(0).toString() == words.get(2).toString() | false
            """)
    void identityOfEqualValuesIsLeftToTheOwnReader(Format format, String test, boolean requiresOwnReader)
            throws Exception {
        Schema note = new Schema.Parser().parse("""
                {"type": "record", "name": "Note", "fields": [
                  {"name": "text", "type": "string"}, {"name": "words", "type": {"type": "array", "items": "string"}}]}
                """);
        List<Object> notes = IntStream.range(0, ROW_COUNT)
                .<Object>mapToObj(index -> new GenericRecordBuilder(note)
                        .set("text", index == 40 ? "" : "north")
                        .set("words", List.of("ward", "ward", index == 40 ? "" : "bed"))
                        .build())
                .toList();
        RecordJob job = createJob(
                format,
                AvroJobs.writeFile(directory, format, note, notes, false),
                List.of(),
                "List<?> words = (List<?>) record.get(\"words\"); emit(context, 1, " + test + ");");
        assertThat(job.requiresOwnReader()).isEqualTo(requiresOwnReader);
    }

    /** Each {@code %s} is a type, which the file has as optional. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            %s                                                                  | 'string'
            %s                                                                  | {'type': 'array', 'items': 'int'}
            %s                                                                  | {'type': 'map', 'values': 'int'}
            %s                                                                  | {'type': 'record', 'name': 'B', 'fields': [{'name': 'b', 'type': 'int'}]}
            {'type': 'array', 'items': %s}                                      | 'string'
            {'type': 'map', 'values': %s}                                       | 'string'
            {'type': 'record', 'name': 'B', 'fields': [{'name': 'b', 'type': %s}]} | 'string'
            """)
    void requiredProjectionOfOptionalFieldKeepsTheOwnReader(String outerType, String innerType) throws Exception {
        String template = "{'type': 'record', 'name': 'A', 'fields': [{'name': 'a', 'type': " + outerType + "}]}";
        Schema written = new Schema.Parser()
                .parse(template.formatted("['null', " + innerType + "]").replace('\'', '"'));
        Path file = AvroJobs.writeFile(
                directory, Format.PARQUET, written, ImmutableList.copyOf(new RandomData(written, 5, 1)), false);
        RecordJob job = createJob(Format.PARQUET, file, List.of(), "emit(context, 1, record.get(\"a\") == null);");
        job.settings.put("parquet.avro.write-old-list-structure", "false");
        job.settings.put("parquet.avro.projection", written.toString());
        job.assertExact();

        job.settings.put(
                "parquet.avro.projection", template.formatted(innerType).replace('\'', '"'));
        assertThatThrownBy(job::mapWithOwnReader).hasStackTraceContaining("not compatible with the file schema");
        assertThat(job.plan().hasBlocks()).isFalse();
    }

    @Test
    void helperThatChangesSharedBufferFailsTheBlock() throws Exception {
        RecordJob job = createJob(
                Format.PARQUET,
                List.of(),
                "emit(context, 1, Buffers.incrementFirstByte((ByteBuffer) record.get(\"scan\")));");

        assertThatThrownBy(job::assertExact).isInstanceOf(JobFailedException.class);
    }

    @ParameterizedTest
    @EnumSource
    void generatedRecordInUnionFailsTheBlock(Format format) throws Exception {
        Schema event = new Schema.Parser().parse("""
                {"type": "record", "name": "Event", "namespace": "ward", "fields": [{"name": "detail", "type": [
                  {"type": "record", "name": "Admit", "fields": [{"name": "bed", "type": "int"}]},
                  {"type": "record", "name": "Leave", "fields": [{"name": "day", "type": "int"}]}]}]}
                """);
        Object leave = new GenericRecordBuilder(
                        event.getField("detail").schema().getTypes().getLast())
                .set("day", 3)
                .build();
        Path file = AvroJobs.writeFile(
                directory,
                format,
                event,
                List.of(new GenericRecordBuilder(event).set("detail", leave).build()),
                false);
        RecordJob job = createJob(
                format,
                file,
                List.of(AvroJobs.generateClasses(directory, event)),
                "try { ward.Admit admit = (ward.Admit) record.get(0); emit(context, 1, 2); } catch (Exception e) {}");

        assertThatThrownBy(job::assertExact).isInstanceOf(JobFailedException.class);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            record                         | false
            List.of(record.get("kind"))    | false
            new Utf8[0]                    | false
            new AvroKey<>("") {}           | false
            record.get("kind").toString()  | true
            """)
    void declaredLibraryInspectsNoStandIn(String argument, boolean isOffloaded) throws Exception {
        RecordJob job = createJob(
                Format.AVRO,
                List.of(),
                "emit(context, 1, org.apache.commons.lang3.ClassUtils.getShortClassName(%s, \"\"));"
                        .formatted(argument));
        job.declaresLibraries = true;

        JobPlan plan = job.plan();

        assertThat(plan.hasUntrustedCode()).as("%s", plan.getExplanation()).isEqualTo(isOffloaded);
        assertThat(plan.getExplanation().toString().contains("lets a declared library"))
                .isNotEqualTo(isOffloaded);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            items.add(record);                                                       | false
            items.add(record.get("kind"));                                           | false
            items = (List<Object>) record.get("words");                              | false
            items.addAll((List<?>) record.get("words"));                             | false
            items.add(Map.of(1, ((List<?>) record.get("words")).get(0)));            | false
            ((List<?>) record.get("words")).stream().limit(1).forEach(items::add);   | false
            for (Object word : (List<?>) record.get("words")) items.add("" + word);  | true
            """)
    void declaredLibraryInspectsNoStandInOfACollection(String statement, boolean isOffloaded) throws Exception {
        RecordJob job = createJob(
                Format.AVRO,
                List.of(),
                "List<Object> items = new ArrayList<>();" + statement
                        + "emit(context, 1, com.google.common.collect.Iterables.size(items));");
        job.declaresLibraries = true;

        JobPlan plan = job.plan();

        assertThat(plan.hasUntrustedCode()).as("%s", plan.getExplanation()).isEqualTo(isOffloaded);
        assertThat(plan.getExplanation().toString().contains("lets a declared library"))
                .isNotEqualTo(isOffloaded);
    }

    @ParameterizedTest
    @EnumSource
    void stateOfStringsIsReplayed(Format format) throws Exception {
        createJob(
                        format,
                        List.of(),
                        "String unit = \"\" + record.get(\"unit\"); seen.add(unit); context.write(new Text(\"\" + seen.size()), new Text(unit));")
                .assertReplayIsExact();
    }

    @ParameterizedTest
    @ValueSource(strings = {"record", "record.get(\"unit\")", "record.get(\"words\")", "List.of(record.get(\"kind\"))"})
    void stateOfReusedObjectsKeepsTheOwnReader(String element) throws Exception {
        JobPlan plan = createJob(
                        Format.AVRO,
                        List.of(),
                        "seen.add(" + element + "); context.write(new Text(\"\" + seen.size()), new Text());")
                .plan();

        assertThat(plan.hasSplits()).as("%s", plan.getExplanation()).isTrue();
    }

    @Test
    void enumWithReservedWordKeepsTheOwnReader() throws Exception {
        JobPlan plan = createJob(
                        Format.AVRO,
                        List.of(AvroJobs.generateClasses(directory, VISIT)),
                        "try { emit(context, 1, ((ward.Visit) record).getKind()); } catch (Exception e) {}")
                .plan();

        assertThat(plan.hasBlocks()).isFalse();
        assertThat(plan.getExplanation().getReasons(0).getMessage()).contains("reserved word");
    }

    @ParameterizedTest
    @CsvSource({"AVRO, cost", "PARQUET, cost", "AVRO, items", "PARQUET, items"})
    void decimalOfZeroBytesKeepsTheOwnReader(Format format, String field) throws Exception {
        String cost = """
                {"name": "cost", "type": {"type": "bytes", "logicalType": "decimal", "precision": 9, "scale": 2}}""";
        Schema bill = new Schema.Parser().parse("""
                {"type": "record", "name": "Bill", "namespace": "ward", "fields": [%1$s, {"name": "items", "type":
                  {"type": "array", "items": {"type": "record", "name": "Item", "fields": [%1$s]}}}]}
                """.formatted(cost));
        List<Path> classes = List.of(AvroJobs.generateClasses(directory, bill));
        List<RecordJob> jobs = new ArrayList<>();
        for (int byteCount = 0; byteCount < 2; byteCount++) {
            Object item = new GenericRecordBuilder(
                            bill.getField("items").schema().getElementType())
                    .set("cost", ByteBuffer.allocate(field.equals("items") ? byteCount : 1))
                    .build();
            Object record = new GenericRecordBuilder(bill)
                    .set("cost", ByteBuffer.allocate(field.equals("cost") ? byteCount : 1))
                    .set("items", List.of(item, item))
                    .build();
            Path file = AvroJobs.writeFile(directory, format, bill, List.of(record), false);
            jobs.add(createJob(format, file, classes, "emit(context, 1, 2);"));
        }

        assertThatThrownBy(jobs.getFirst()::mapWithOwnReader).hasStackTraceContaining("Zero length BigInteger");
        JobPlan plan = jobs.getFirst().plan();
        assertThat(plan.hasBlocks()).isFalse();
        assertThat(plan.getExplanation().getReasons(0).getMessage()).contains("decimal of zero bytes");
        jobs.getLast().assertExact();
    }

    /** Only the real reader maintains these counters. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "context.getCounter(\"parquet\", \"bytesread\").getValue()",
                "((org.apache.hadoop.mapred.Counters.Counter) context.getCounter(\"parquet\", \"bytesread\")).getCounter()",
                "org.apache.parquet.hadoop.util.counters.BenchmarkCounter.getBytesRead()"
            })
    void mapperThatReadsParquetCountersKeepsTheOwnReader(String expression) throws Exception {
        JobPlan plan = createJob(Format.PARQUET, List.of(), "emit(context, 1, " + expression + ");")
                .plan();

        assertThat(plan.hasBlocks()).as("%s", plan.getExplanation()).isFalse();
    }

    private static RecordJob createJob(Format format, List<Path> classes, String mapBody) throws IOException {
        List<Object> visits = IntStream.range(0, ROW_COUNT)
                .mapToObj(AvroStandInLimitsTest::createVisit)
                .toList();
        return createJob(format, AvroJobs.writeFile(directory, format, VISIT, visits, false), classes, mapBody);
    }

    private static RecordJob createJob(Format format, Path file, List<Path> classes, String mapBody)
            throws IOException {
        RecordJob job = new RecordJob(
                AvroJobs.addLibraries(
                        AvroJobs.compileMapper(
                                directory,
                                classes,
                                "GenericRecord",
                                mapBody.contains("Buffers")
                                        ? BUFFER_HELPER
                                        : CAST_HELPER + "final List<Object> seen = new ArrayList<>();",
                                mapBody),
                        AvroJobs.AVRO_VERSION,
                        AvroJobs.PARQUET_VERSION),
                format.inputFormat,
                file,
                "format: " + format.name().toLowerCase(Locale.ROOT) + "\ndefault: public");
        job.settings.put("avro.serialization.data.model", "org.apache.avro.specific.SpecificData");
        return job;
    }

    private static Object createVisit(int index) {
        return new GenericRecordBuilder(VISIT)
                .set("unit", index % 5 == 0 ? null : "north")
                .set(
                        "kind",
                        new GenericData.EnumSymbol(VISIT.getField("kind").schema(), index % 2 == 0 ? "old" : "new"))
                .set("scan", ByteBuffer.wrap("abcdefg".substring(index % 3).getBytes(StandardCharsets.UTF_8)))
                .set("words", List.of("w" + index, "b" + index, "k" + index).subList(0, 1 + index % 3))
                .set("tags", Map.of("site", "arm"))
                .build();
    }
}
