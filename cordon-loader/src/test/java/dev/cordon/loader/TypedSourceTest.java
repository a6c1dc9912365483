package dev.cordon.loader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import dev.cordon.format.typed.RecordType;
import dev.cordon.ingest.policy.PolicyParser;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecordBuilder;
import org.apache.hadoop.conf.Configuration;
import org.apache.orc.CompressionKind;
import org.apache.orc.OrcFile;
import org.apache.orc.TypeDescription;
import org.apache.orc.Writer;
import org.apache.orc.storage.ql.exec.vector.DateColumnVector;
import org.apache.orc.storage.ql.exec.vector.TimestampColumnVector;
import org.apache.orc.storage.ql.exec.vector.VectorizedRowBatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** DuckDB wrote the Parquet files. */
class TypedSourceTest {
    private static Source createSource(Path file) throws Exception {
        return createSource(file, "id: sensitive");
    }

    private static Source createSource(Path file, String columns) throws Exception {
        SourceList sources = new SourceList(
                PolicyParser.parse("format: "
                        + (file.toString().endsWith(".avro")
                                ? "avro"
                                : file.toString().endsWith(".orc") ? "orc" : "parquet")
                        + "\ncolumns: {" + columns + "}"),
                "/in");
        sources.addFile(file, "sample", file.getFileName().toString());
        return sources.getSources().getFirst();
    }

    /** Without its title line. */
    private static String readTable(Source source) throws IOException {
        try (InputStream input = source.opener().openStream()) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8).split("\n", 2)[1];
        }
    }

    private static Path findResource(String name) throws Exception {
        return Path.of(TypedSourceTest.class.getResource(name).toURI());
    }

    @Test
    void aFlatFileBecomesCsv() throws Exception {
        Source source = createSource(findResource("visits.parquet"));

        assertThat(source.path()).isEqualTo("/in/visits.parquet");
        assertThat(source.readSchema().getTable().getFormat()).isEqualTo("csv");
        assertThat(readTable(source)).isEqualTo("""
                id,name,cost,day,visits,paid
                P1000001,"Doe, Jo",12.50,2024-02-29,7,true
                P1000002,,-0.05,,-1,false
                """);
    }

    @Test
    void unsignedIntegersKeepTheirValue() throws Exception {
        assertThat(readTable(createSource(findResource("unsigned.parquet")))).isEqualTo("""
                id,u8,u16,u32,u64,i8,i64
                P1,255,65535,4294967295,18446744073709551615,-1,-1
                P2,1,,7,7,-128,7
                """);
    }

    /** Neither {@code note} nor {@code digest} has a string annotation. */
    @Test
    void convertsBinaryValuesInUtf8ToText() throws Exception {
        Source source = createSource(findResource("binary.parquet"), "id: sensitive, note: scan");

        assertThat(readTable(source)).isEqualTo("id,note,digest\nP1000001,Zoë Doe,\"ff00\"\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"scan", "public"})
    void refusesOtherBinaryValuesOutsideSensitiveColumns(String columnClass) throws Exception {
        Source source = createSource(findResource("binary.parquet"), "id: sensitive, digest: " + columnClass);

        try (InputStream input = source.opener().openStream()) {
            assertThatThrownBy(input::readAllBytes)
                    .hasMessageContaining("the column digest")
                    .hasMessageNotContaining("ff00");
        }
    }

    @Test
    void fileOfNoBytesHasNoRows(@TempDir Path directory) throws Exception {
        Source source = createSource(Files.createFile(directory.resolve("000000_0")));

        assertThat(source.opener().openStream()).isEmpty();
        assertThat(source.readSchema().getTable().getFormat()).isEqualTo("csv");
    }

    @Test
    void otherFilesAreRefused(@TempDir Path directory) throws Exception {
        Source text = createSource(Files.writeString(directory.resolve("a.parquet"), "id\n1\n"));

        assertThatThrownBy(text::readSchema).hasMessageContaining("sample: the file is not Parquet");
    }

    /** The file has no checksums, and stores the name as a literal. */
    @Test
    void refusesStringThatIsNotUtf8EvenIfItIsSensitive(@TempDir Path directory) throws Exception {
        String file = Files.readString(findResource("visits.parquet"), StandardCharsets.ISO_8859_1)
                .replace("Doe, Jo", new String("Жуковар".getBytes("windows-1251"), StandardCharsets.ISO_8859_1));
        Source source =
                createSource(Files.writeString(directory.resolve("a.parquet"), file, StandardCharsets.ISO_8859_1));

        assertThatThrownBy(() -> readTable(source))
                .hasMessageContaining("the column name has a string that is not UTF-8");
    }

    @Test
    void truncatedAvroFileIsRefused(@TempDir Path directory) throws Exception {
        Schema schema = SchemaBuilder.record("r").fields().requiredString("id").endRecord();
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        int headerLength;
        try (DataFileWriter<Object> writer = new DataFileWriter<>(new GenericDatumWriter<>(schema))) {
            headerLength = (int) writer.create(schema, bytes).sync();
            writer.append(new GenericRecordBuilder(schema).set("id", "P1").build());
        }
        Path file = directory.resolve("a.avro");

        assertThat(readTable(createSource(Files.write(file, bytes.toByteArray()))))
                .isEqualTo("#1,id\n1,P1\n");
        assertThat(readTable(createSource(Files.write(file, Arrays.copyOf(bytes.toByteArray(), headerLength)))))
                .isEqualTo("#1,id\n");
        for (int length = headerLength + 1; length < bytes.size(); length++) {
            Source source = createSource(Files.write(file, Arrays.copyOf(bytes.toByteArray(), length)));
            assertThatThrownBy(() -> readTable(source)).as("length %d", length).hasMessageContaining("is damaged");
        }
    }

    /** Avro's C++ writer ends a file so. */
    @ParameterizedTest
    @CsvSource({"0, 1", "1, 1", "1, 2"})
    void avroFileMayEndWithEmptyBlocks(int recordCount, int emptyBlockCount, @TempDir Path directory) throws Exception {
        Schema schema = SchemaBuilder.record("r").fields().requiredString("id").endRecord();
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        byte[] sync = "0123456789abcdef".getBytes(StandardCharsets.US_ASCII);
        try (DataFileWriter<Object> writer = new DataFileWriter<>(new GenericDatumWriter<>(schema))) {
            writer.create(schema, bytes, sync);
            for (int index = 0; index < recordCount; index++) {
                writer.append(new GenericRecordBuilder(schema).set("id", "P1").build());
            }
        }
        for (int index = 0; index < emptyBlockCount; index++) {
            bytes.write(Bytes.concat(new byte[2], sync));
        }
        Path file = Files.write(directory.resolve("a.avro"), bytes.toByteArray());
        assertThat(readTable(createSource(file))).isEqualTo("#1,id\n" + "1,P1\n".repeat(recordCount));

        Files.write(file, Arrays.copyOf(bytes.toByteArray(), bytes.size() - 1));
        assertThatThrownBy(() -> readTable(createSource(file))).hasMessageContaining("is damaged");
        Files.write(file, Bytes.concat(bytes.toByteArray(), new byte[] {2, 6, 4, 'P', '2'}, sync));
        assertThatThrownBy(() -> readTable(createSource(file))).hasMessageContaining("records after an empty block");
    }

    @Test
    void orcFileWithoutFieldsHasNoRows(@TempDir Path directory) throws Exception {
        Path file = directory.resolve("a.orc");
        OrcFile.createWriter(
                        new org.apache.hadoop.fs.Path(file.toUri()),
                        OrcFile.writerOptions(new Configuration()).setSchema(TypeDescription.createStruct()))
                .close();
        assertThat(createSource(file).opener().openStream()).isEmpty();
        assertThat(createSource(file).readSchema().getTable().getFormat()).isEqualTo("csv");
    }

    /** Arrow wrote the file, with negative nanoseconds. */
    @Test
    void orcTimestampBefore1970KeepsItsSecond() throws Exception {
        assertThat(readTable(createSource(findResource("births.orc")))).isEqualTo("""
                id,born
                P1,1965-03-04T05:06:07.250
                P2,1969-12-31T23:59:59.500
                P3,1969-12-31T23:59:58.999999
                P4,1950-01-01T00:00
                P5,2001-02-03T04:05:06.750
                """);
    }

    /** Writers before Hive 1.2 store no zone. The test renumbers that field of the stripe's footer, so that it is unknown. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void orcStripeWithoutZoneIsMarkedForTheOwnReader(boolean hasZone, @TempDir Path directory) throws Exception {
        Path file = directory.resolve("a.orc");
        TypeDescription schema = TypeDescription.fromString("struct<id:timestamp>");
        VectorizedRowBatch batch = schema.createRowBatch();
        batch.size = 1;
        try (Writer writer = OrcFile.createWriter(
                new org.apache.hadoop.fs.Path(file.toUri()),
                OrcFile.writerOptions(new Configuration())
                        .setSchema(schema)
                        .useUTCTimestamp(true)
                        .compress(CompressionKind.NONE))) {
            writer.addRowBatch(batch);
        }
        if (!hasZone) {
            String content = Files.readString(file, StandardCharsets.ISO_8859_1);
            Files.writeString(file, content.replace("\032\003UTC", "\172\003UTC"), StandardCharsets.ISO_8859_1);
        }
        assertThat(RecordType.parseJson(
                                createSource(file).readSchema().getTable().getRecordType())
                        .getSource())
                .containsEntry("orc.regular-values", hasZone ? "11" : "10");
    }

    /** Hive 2 writes the hybrid calendar, and later tools may write the proleptic one. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void orcDateOfTheFirstYearKeepsItsDay(boolean isProleptic, @TempDir Path directory) throws Exception {
        Path file = directory.resolve("a.orc");
        TypeDescription schema = TypeDescription.fromString("struct<id:date,time:timestamp>");
        VectorizedRowBatch batch = schema.createRowBatch();
        long day = LocalDate.of(1, 1, 1).toEpochDay();
        DateColumnVector dates = (DateColumnVector) batch.cols[0];
        dates.setUsingProlepticCalendar(true).vector[0] = day;
        TimestampColumnVector times = (TimestampColumnVector) batch.cols[1];
        times.setUsingProlepticCalendar(true).time[0] = TimeUnit.DAYS.toMillis(day);
        batch.size = 1;
        try (Writer writer = OrcFile.createWriter(
                new org.apache.hadoop.fs.Path(file.toUri()),
                OrcFile.writerOptions(new Configuration())
                        .setSchema(schema)
                        .useUTCTimestamp(true)
                        .setProlepticGregorian(isProleptic))) {
            writer.addRowBatch(batch);
        }

        assertThat(readTable(createSource(file))).isEqualTo("id,time\n0001-01-01,0001-01-01T00:00\n");
    }

    @Test
    void recursiveSchemaIsRefused(@TempDir Path directory) throws Exception {
        Schema schema = SchemaBuilder.record("r")
                .fields()
                .name("next")
                .type()
                .optional()
                .type("r")
                .endRecord();
        Path file = directory.resolve("a.avro");
        try (DataFileWriter<Object> writer = new DataFileWriter<>(new GenericDatumWriter<>(schema))) {
            writer.create(schema, file.toFile());
        }

        assertThatThrownBy(createSource(file)::readSchema).hasMessageContaining("recursive");
    }
}
