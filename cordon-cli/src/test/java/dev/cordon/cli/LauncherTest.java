package dev.cordon.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs {@code bin/cordon} on a JDK whose {@code java} prints its arguments. */
class LauncherTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @CsvSource({
        "jar job.jar Main, latin, ISO-8859-1",
        "--cluster latin batch night.yaml, '', ISO-8859-1",
        "explain --cluster=latin job.jar Main, absent, ISO-8859-1",
        "jar job.jar Main --cluster latin, '', UTF-8",
        "fs -ls /, latin, UTF-8"
    })
    void driverHasTheClustersCharset(String arguments, String variable, String expected) throws Exception {
        writeFile("bin/cordon", Files.readString(Path.of("../bin/cordon")));
        writeFile("bin/find-jdk", "#!/bin/sh\necho jdk\n");
        writeFile("jdk/bin/java", "#!/bin/sh\necho \"$@\"\n");
        writeFile("lib/cordon-cli.classpath", "");
        writeFile("latin/node.properties", "charset=ISO-8859-1\n");
        ProcessBuilder builder = new ProcessBuilder("bash", "bin/cordon")
                .directory(root.toFile())
                .redirectErrorStream(true);
        builder.command().addAll(List.of(arguments.split(" ")));
        builder.environment().put("CORDON_CLUSTER", variable);

        assertThat(new String(builder.start().getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                .contains(" -Dfile.encoding=" + expected + " ");
    }

    private void writeFile(String name, String content) throws IOException {
        Files.createDirectories(root.resolve(name).resolveSibling(""));
        assertThat(Files.writeString(root.resolve(name), content).toFile().setExecutable(true))
                .isTrue();
    }
}
