package dev.cordon.reference;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileUtil;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs published drivers in subprocesses, because they call System.exit, on the reference and on stock Hadoop. */
class PublishedJobsTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "examples.WordCount ../input output",
                // The matches have distinct counts: stock Hadoop does not fix the order of ties.
                "examples.Grep ../input output ^1|00|-",
                "examples.WordMedian ../input output",
                "examples.SecondarySort ../input output",
                "streaming.HadoopStreaming -files ../map.sh -input ../input -output output -mapper map.sh -reducer uniq -numReduceTasks 2"
            })
    void outputEqualsStockHadoop(String command) throws Exception {
        Random random = new Random(1);
        Files.createDirectory(directory.resolve("input"));
        for (int file = 1; file <= 3; file++) {
            Files.write(
                    directory.resolve("input/" + file + ".txt"),
                    Stream.generate(() -> random.nextInt(-20, 200) + " " + random.nextInt(5_000))
                            .limit(200 * file)
                            .toList());
        }
        Files.writeString(directory.resolve("map.sh"), "#!/bin/sh\ncut -d' ' -f1\n")
                .toFile()
                .setExecutable(true);
        Process stock = startDriver("local", command);
        Process reference = startDriver("cordon-reference", command);
        List<Integer> exitCodes = List.of(stock.waitFor(), reference.waitFor());
        String log = Files.readString(directory.resolve("cordon-reference.log"));
        assertThat(exitCodes)
                .as(log + Files.readString(directory.resolve("local.log")))
                .containsOnly(0);
        assertThat(directory.resolve("cordon-reference-tmp/reference-staging")).exists();
        assertThat(readOutput("cordon-reference"))
                .containsKey("_SUCCESS")
                .hasSizeGreaterThan(1)
                .isEqualTo(readOutput("local"));
        assertThat(directory.resolve("cordon-reference").toFile().list()).containsExactly("output");
        if (command.contains("WordMedian")) {
            assertThat(log).contains("The median is: 3");
        }
    }

    private Process startDriver(String framework, String command) throws IOException {
        List<String> words = List.of(command.split(" "));
        String classPath = writeSiteFile(framework) + File.pathSeparator + System.getProperty("java.class.path")
                + File.pathSeparator + Path.of("target/published-jobs").toAbsolutePath() + "/*";
        List<String> arguments = new ArrayList<>(List.of(
                System.getProperty("java.home") + "/bin/java",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                classPath,
                "org.apache.hadoop." + words.getFirst()));
        arguments.addAll(words.subList(1, words.size()));
        return new ProcessBuilder(arguments)
                .directory(Files.createDirectory(directory.resolve(framework)).toFile())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve(framework + ".log").toFile())
                .start();
    }

    /** Returns the directory of the file. Options would not do, since WordMedian discards those that ToolRunner parses. */
    private Path writeSiteFile(String framework) throws IOException {
        Path siteDirectory = Files.createDirectory(directory.resolve(framework + "-site"));
        Configuration site = new Configuration(false);
        site.set("mapreduce.framework.name", framework);
        site.set("hadoop.tmp.dir", directory.resolve(framework + "-tmp").toString());
        site.set("mapreduce.jobtracker.staging.root.dir", "${hadoop.tmp.dir}/staging");
        site.setInt("mapreduce.client.progressmonitor.pollinterval", 20);
        try (OutputStream output = Files.newOutputStream(siteDirectory.resolve("mapred-site.xml"))) {
            site.writeXml(output);
        }
        return siteDirectory;
    }

    private Map<String, String> readOutput(String framework) throws IOException {
        Map<String, String> contents = new TreeMap<>();
        for (File file :
                FileUtil.listFiles(directory.resolve(framework + "/output").toFile())) {
            if (!file.getName().endsWith(".crc")) {
                contents.put(file.getName(), Files.readString(file.toPath()));
            }
        }
        return contents;
    }
}
