package dev.cordon.runtime.hadoop;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.analysis.JobCode;
import java.io.BufferedWriter;
import java.io.File;
import java.io.FileWriter;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Formatter;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import org.apache.hadoop.io.IOUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocalFileRewriterTest {
    private final List<Throwable> failures = new ArrayList<>();

    /** Job code. */
    public static final class Printers {
        private Printers() {}

        public static void printLine(int variant, String name) throws IOException {
            switch (variant) {
                case 0 -> printLine(new PrintWriter(name, StandardCharsets.ISO_8859_1));
                case 1 -> printLine(new PrintWriter(new File(name), "latin1"));
                case 2 ->
                    printLine(new PrintWriter(
                            new BufferedWriter(new FileWriter(name, StandardCharsets.ISO_8859_1)), true));
                case 3 ->
                    printLine(
                            new PrintWriter(Files.newOutputStream(Path.of(name)), false, StandardCharsets.ISO_8859_1));
                case 4 -> {
                    try (PrintStream stream = new PrintStream(name, "latin1")) {
                        stream.print("é");
                    }
                }
                case 6 -> {
                    try (Formatter formatter = new Formatter(name, "latin1")) {
                        formatter.format("é");
                    }
                }
                case 7, 8 -> {
                    Writer writer = new FileWriter(name, StandardCharsets.ISO_8859_1);
                    writer.write("é");
                    if (variant == 7) {
                        IOUtils.closeStream(writer);
                    } else {
                        org.apache.commons.io.IOUtils.closeQuietly(null, writer);
                    }
                }
                default -> {
                    try (Scanner scanner = new Scanner(Files.newInputStream(Path.of(name)), StandardCharsets.UTF_8)) {
                        if (scanner.hasNextLine()) {
                            throw new IllegalStateException("A directory has no line");
                        }
                    }
                }
            }
        }

        private static void printLine(PrintWriter writer) {
            writer.print("é");
            writer.close();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 6, 7, 8})
    void printersWriteAsBeforeAndReportWhatTheySwallow(int variant, @TempDir Path directory) throws Exception {
        runRewritten(variant, directory.resolve("file"));
        assertThat(directory.resolve("file")).hasBinaryContent(new byte[] {(byte) 0xe9});
        assertThat(failures).isEmpty();

        runRewritten(variant, Path.of("/dev/full"));
        assertThat(failures.getFirst()).hasMessageContaining("No space left");
    }

    @Test
    void scannerReportsWhatItSwallows(@TempDir Path directory) throws Exception {
        runRewritten(5, directory);
        assertThat(failures.getFirst()).hasMessageContaining("Is a directory");
    }

    private void runRewritten(int variant, Path file) throws Exception {
        String name = Printers.class.getName().replace('.', '/');
        try (InputStream bytecode = Printers.class.getResourceAsStream("/" + name + ".class");
                JobClassLoader loader =
                        JobClassLoaders.createLoader(new JobCode(Map.of(name, bytecode.readAllBytes()), List.of()))) {
            JobExecution execution = new JobExecution(loader, OutputStream.nullOutputStream());
            execution.setCaughtFailureListener(failures::add);
            execution.call(() -> loader.loadClass(Printers.class.getName())
                    .getMethod("printLine", int.class, String.class)
                    .invoke(null, variant, file.toString()));
        }
    }
}
