package dev.cordon.loader;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cordon.ingest.InvalidInputException;
import dev.cordon.ingest.policy.PolicyParser;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.io.BytesWritable;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.SequenceFile;
import org.apache.hadoop.io.SequenceFile.CompressionType;
import org.apache.hadoop.io.SequenceFile.Writer;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.io.Writable;
import org.apache.hadoop.io.compress.CompressionCodec;
import org.apache.hadoop.io.compress.CompressionCodecFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Hadoop's own writers and codecs write the files. */
class HadoopTextSourceTest {
    private static final String COLUMNS = "header: false\ncolumns: {id: sensitive, ward: public}\n";
    private static final String SEQUENCE_POLICY = "format: sequencefile\n" + COLUMNS;
    private static final List<String> LINES = IntStream.range(0, 40_000)
            .mapToObj(index -> index + ",Süd " + index * 7919L % 10_007)
            .toList();
    private static final String TEXT = String.join("\n", LINES) + "\n";

    @TempDir
    Path directory;

    private static Source createSource(Path file, String policy) throws IOException {
        SourceList sources = new SourceList(PolicyParser.parse(policy), "/in");
        sources.addFile(file, "sample", file.getFileName().toString());
        return sources.getSources().getFirst();
    }

    private static String readTable(Path file, String policy) throws IOException {
        try (InputStream input = createSource(file, policy).opener().openStream()) {
            return new String(input.readAllBytes(), UTF_8);
        }
    }

    private static CompressionCodec createCodec(String name) {
        return new CompressionCodecFactory(new Configuration()).getCodecByName(name);
    }

    private Path writeSequenceFile(
            CompressionType type, String codec, IntFunction<Writable> keys, List<? extends Writable> values)
            throws IOException {
        Path file = directory.resolve("part-00000");
        Configuration configuration = new Configuration();
        configuration.setInt("io.seqfile.compress.blocksize", 50_000);
        try (FSDataOutputStream output = new FSDataOutputStream(Files.newOutputStream(file), null);
                Writer writer = SequenceFile.createWriter(
                        configuration,
                        Writer.stream(output),
                        Writer.keyClass(keys.apply(0).getClass()),
                        Writer.valueClass(values.getFirst().getClass()),
                        Writer.compression(type, createCodec(codec)))) {
            for (int index = 0; index < values.size(); index++) {
                writer.append(keys.apply(index), values.get(index));
            }
        }
        return file;
    }

    private static void assertTruncationIsRefused(Path file, String policy) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        for (int length : List.of(bytes.length - 1, bytes.length / 2, 6)) {
            Files.write(file, Arrays.copyOf(bytes, length));
            assertThatThrownBy(() -> readTable(file, policy)).isInstanceOf(InvalidInputException.class);
        }
    }

    @ParameterizedTest
    @CsvSource({"NONE, default", "RECORD, default", "BLOCK, default", "BLOCK, snappy", "BLOCK, lz4"})
    void valuesOfASequenceFileBecomeLines(CompressionType type, String codec) throws IOException {
        Path file = writeSequenceFile(
                type, codec, LongWritable::new, LINES.stream().map(Text::new).toList());

        assertThat(readTable(file, SEQUENCE_POLICY)).isEqualTo(TEXT);
        assertThatThrownBy(() -> createSource(file, "format: csv\n" + COLUMNS).readSchema())
                .hasMessageContaining("starts like the format sequencefile");
        assertTruncationIsRefused(file, SEQUENCE_POLICY);
    }

    @Test
    void keyThatIsNoFieldNeedsADeclaration() throws IOException {
        List<Text> values = List.of(new Text("17,East"));
        Path file = writeSequenceFile(CompressionType.NONE, "default", _ -> new Text("Okonkwo"), values);

        assertThatThrownBy(() -> readTable(file, SEQUENCE_POLICY))
                .hasMessageContaining("ignore_keys")
                .hasMessageNotContaining("Okonkwo");
        assertThat(readTable(file, SEQUENCE_POLICY + "ignore_keys: true")).isEqualTo("17,East\n");
        writeSequenceFile(CompressionType.NONE, "default", _ -> new BytesWritable(), values);
        assertThat(readTable(file, SEQUENCE_POLICY)).isEqualTo("17,East\n");
    }

    @Test
    void valueThatIsNotOneLineOfTextIsRefused() throws IOException {
        for (Writable value : List.of(new Text("0,a\nb"), new Text("\uFEFF0,a"), new BytesWritable())) {
            Path file = writeSequenceFile(CompressionType.NONE, "default", LongWritable::new, List.of(value));
            assertThatThrownBy(() -> readTable(file, SEQUENCE_POLICY)).hasMessageFindingMatch("not one line|only Text");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"snappy", "lz4"})
    void blockCodecIsDecompressedWhole(String codec) throws IOException {
        Path file = directory.resolve("000000_0." + codec);
        String policy = "format: csv\n" + COLUMNS;
        createCodec(codec).createOutputStream(Files.newOutputStream(file)).close();
        assertThat(readTable(file, policy)).isEmpty();

        // One large write gives a block of several chunks, and small ones give several blocks.
        try (OutputStream output = createCodec(codec).createOutputStream(Files.newOutputStream(file))) {
            for (String line : LINES) {
                output.write((line + "\n").getBytes(UTF_8));
            }
            output.write(TEXT.getBytes(UTF_8));
        }
        assertThat(readTable(file, policy)).isEqualTo(TEXT + TEXT);
        assertTruncationIsRefused(file, policy);

        Files.writeString(file, TEXT);
        assertThatThrownBy(() -> readTable(file, policy)).hasMessageContaining("only Hadoop's own framing");
    }
}
