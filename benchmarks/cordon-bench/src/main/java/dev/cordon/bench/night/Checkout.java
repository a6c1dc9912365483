package dev.cordon.bench.night;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The source tree of the running command. Its optional benchmark modules are built on first use. */
public record Checkout(Path root) {
    public static Checkout find() throws IOException {
        return new Checkout(Launcher.findOwnExecutable().resolve("../..").normalize());
    }

    /** Packages the modules that {@code mavenOptions} select, which downloads their libraries on first use. */
    public void build(String... mavenOptions) throws IOException {
        if (!Files.exists(root.resolve("pom.xml"))) {
            throw new IOException("this benchmark needs a checkout, and " + root + " has no pom.xml");
        }
        List<String> command = new ArrayList<>(List.of("mvn", "-B", "-q", "-DskipTests", "package"));
        command.addAll(List.of(mavenOptions));
        if (waitForExit(new ProcessBuilder(command)
                        .directory(root.toFile())
                        .inheritIO()
                        .start())
                != 0) {
            throw new IOException(String.join(" ", command) + " failed in " + root);
        }
    }

    /** The class path of the built module {@code benchmarks/NAME}. */
    String readClassPath(String name) throws IOException {
        Path target = root.resolve("benchmarks").resolve(name).resolve("target");
        return target.resolve("classes") + ":" + Files.readString(target.resolve(name + ".classpath"));
    }

    /** A JVM of its own, so that no library of {@code classPath} is on the class path of this one. */
    static ProcessBuilder createJavaProcess(String classPath, List<?> arguments) {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-cp",
                classPath));
        arguments.forEach(argument -> command.add(argument.toString()));
        ProcessBuilder builder = new ProcessBuilder(command);
        Launcher.pinRegionalSettings(builder);
        return builder;
    }

    static int waitForExit(Process process) throws InterruptedIOException {
        try {
            return process.waitFor();
        } catch (InterruptedException e) {
            process.destroy();
            throw new InterruptedIOException("interrupted while waiting for process " + process.pid());
        }
    }
}
