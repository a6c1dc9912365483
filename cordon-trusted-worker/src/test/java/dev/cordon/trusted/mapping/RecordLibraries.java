package dev.cordon.trusted.mapping;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.analysis.JobCode;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.tools.JavaCompiler;
import javax.tools.ToolProvider;

/** The tested versions of Avro, ORC and Parquet. Each {@code jarPattern} matches the names of some jars, without ".jar". */
final class RecordLibraries {
    static final Path DIRECTORY = Path.of("target/record-libraries");

    private static final Map<String, JobCode> CODES = new ConcurrentHashMap<>();

    private RecordLibraries() {}

    static JobCode readJars(String jarPattern) {
        return CODES.computeIfAbsent(jarPattern, _ -> {
            try {
                return JobCode.readJars(listJars(jarPattern), false);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    /** Returns the class files of the class {@code M} in {@code source}, and those in {@code classDirectories}. */
    static Map<String, byte[]> compileMapper(Path directory, String jarPattern, String source, Path... classDirectories)
            throws IOException {
        Path sources = Files.createTempDirectory(directory, "mapper");
        Files.writeString(sources.resolve("M.java"), source);
        compileSources(sources, jarPattern, classDirectories);
        Map<String, byte[]> classFiles = new HashMap<>();
        for (Path root :
                Stream.concat(Stream.of(sources), Stream.of(classDirectories)).toList()) {
            for (Path file : listFiles(root, ".*\\.class")) {
                classFiles.put(root.relativize(file).toString().replace(".class", ""), Files.readAllBytes(file));
            }
        }
        return classFiles;
    }

    static void compileSources(Path sources, String jarPattern, Path... classDirectories) throws IOException {
        List<Path> classPath = new ArrayList<>(List.of(classDirectories));
        classPath.addAll(listJars(jarPattern));
        String joined = classPath.stream().map(Path::toString).collect(Collectors.joining(":"));
        JavaCompiler compiler = ToolProvider.getSystemJavaCompiler();
        StringWriter messages = new StringWriter();
        try (var files = compiler.getStandardFileManager(null, null, null)) {
            boolean succeeded = compiler.getTask(
                            messages,
                            files,
                            null,
                            List.of(
                                    "-proc:none",
                                    "-nowarn",
                                    "-g",
                                    "-cp",
                                    joined + ":" + System.getProperty("java.class.path")),
                            null,
                            files.getJavaFileObjectsFromPaths(listFiles(sources, ".*\\.java")))
                    .call();
            assertThat(succeeded).as("%s", messages).isTrue();
        }
    }

    private static List<Path> listJars(String jarPattern) throws IOException {
        return listFiles(DIRECTORY, "(" + jarPattern + ")\\.jar");
    }

    private static List<Path> listFiles(Path directory, String namePattern) throws IOException {
        try (Stream<Path> files = Files.walk(directory)) {
            return files.filter(file -> String.valueOf(file.getFileName()).matches(namePattern))
                    .sorted()
                    .toList();
        }
    }
}
