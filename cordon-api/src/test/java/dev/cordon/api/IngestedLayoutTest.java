package dev.cordon.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cordon.api.IngestedLayout.Conversion;
import dev.cordon.api.RowLayout.Format;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorOutputStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapreduce.TaskAttemptID;
import org.apache.hadoop.mapreduce.lib.input.FileSplit;
import org.apache.hadoop.mapreduce.task.TaskAttemptContextImpl;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A job gets every row of an ingested file, under its own settings or else those of the ingest. */
class IngestedLayoutTest {
    private static final RowLayout PIPES = new RowLayout(Format.CSV, '|', UTF_8, 0);

    private final Configuration configuration = new Configuration();

    @TempDir
    File directory;

    @Test
    void aFileWithoutAHeaderKeepsItsFirstRecord() throws Exception {
        new IngestedLayout(PIPES, Conversion.NONE, List.of("id", "${user.name}")).writeTo(configuration, null);

        assertThat(readColumn("1|north\n2|south\n", "${user.name}")).containsExactly("north", "south");
        assertThat(readColumn("\uFEFF1|north\n", "id")).containsExactly("1");
        assertThat(readColumn("ID|${user.name}\n1|north\n", "id")).containsExactly("1");
    }

    @Test
    void aQuotedBlankValueOfTheOnlyColumnIsARow() throws Exception {
        assertThat(readColumn("days\n3\n\"\"\n\n \n\" \"\r\n\"a\n\"\"\"\n\"\"", "days"))
                .containsExactly("3", "", " ", "a\n\"", "");
    }

    @Test
    void settingsOfTheJobTakePrecedenceUnlessIngestConvertedWhatTheyDescribe() {
        Path file = new Path("/in/a.txt");
        new IngestedLayout(PIPES, Conversion.NONE, List.of()).writeTo(configuration, file);
        assertThat(RowLayout.readFrom(configuration, file)).isEqualTo(PIPES);

        configuration.set("cordon.row.encoding", "ISO-8859-1");
        configuration.set("cordon.row.title-rows./in/a.txt", "2");
        assertThat(RowLayout.readFrom(configuration, file)).isEqualTo(new RowLayout(Format.CSV, '|', ISO_8859_1, 2));

        configuration.set("cordon.row.format", "tsv");
        new IngestedLayout(PIPES, Conversion.TRANSCODED, List.of()).writeTo(configuration, file);
        assertThat(RowLayout.readFrom(configuration, file)).isEqualTo(new RowLayout(Format.TSV, '\t', UTF_8, 2));

        new IngestedLayout(PIPES, Conversion.PARQUET, List.of()).writeTo(configuration, file);
        assertThat(RowLayout.readFrom(configuration, file)).isEqualTo(PIPES);
    }

    @Test
    void bzip2ReadsEveryStreamOrFails() throws IOException {
        ByteArrayOutputStream streams = new ByteArrayOutputStream();
        for (String line : List.of("a\n", "b\n")) {
            try (OutputStream output = new BZip2CompressorOutputStream(streams)) {
                output.write(line.getBytes(UTF_8));
            }
        }
        byte[] intact = streams.toByteArray();
        int markerOffset = streams.toString(ISO_8859_1).lastIndexOf("1AY&SY");
        byte[] damaged = intact.clone();
        damaged[markerOffset + 2] ^= 1;

        assertThat(decompress(intact)).isEqualTo("a\nb\n");
        assertThat(decompress(new byte[0])).isEmpty();
        assertThatThrownBy(() -> decompress(damaged)).isInstanceOf(IOException.class);
        assertThatThrownBy(() -> decompress(Arrays.copyOf(intact, markerOffset + 3)))
                .isInstanceOf(IOException.class);
    }

    private static String decompress(byte[] bytes) throws IOException {
        return new String(
                Compression.BZIP2
                        .decompressStream(new ByteArrayInputStream(bytes))
                        .readAllBytes(),
                UTF_8);
    }

    private List<String> readColumn(String content, String column) throws Exception {
        File file = Files.writeString(new File(directory, "a.csv").toPath(), content)
                .toFile();
        FileSplit split = new FileSplit(new Path(file.toURI()), 0, file.length(), null);
        var context = new TaskAttemptContextImpl(configuration, new TaskAttemptID());
        List<String> values = new ArrayList<>();
        try (var reader = new RowInputFormat().createRecordReader(split, context)) {
            reader.initialize(split, context);
            while (reader.nextKeyValue()) {
                values.add(reader.getCurrentValue().getString(column));
            }
        }
        return values;
    }
}
