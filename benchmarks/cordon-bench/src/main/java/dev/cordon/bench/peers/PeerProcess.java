package dev.cordon.bench.peers;

import dev.cordon.bench.night.Launcher;
import dev.cordon.bench.night.NightWorkspace;
import dev.cordon.bench.night.Workload.Run;
import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** An engine of the cordon-peers module, in a process of its own. */
public final class PeerProcess implements Engine {
    private static final List<String> SPARK_PACKAGES = List.of(
            "java.lang",
            "java.lang.invoke",
            "java.nio",
            "java.util",
            "java.util.concurrent",
            "sun.nio.ch",
            "jdk.internal.ref");

    private final NightWorkspace workspace;
    private final Path work;
    private final Path log;
    private final Process process;
    private final BufferedWriter requests;
    private final BufferedReader answers;

    public PeerProcess(
            String name, Path checkout, NightWorkspace workspace, Path work, int threadCount, boolean overlapsJobs)
            throws IOException {
        this.workspace = workspace;
        this.work = work;
        Path target = checkout.resolve("benchmarks/cordon-peers/target");
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx" + 4 * threadCount + "g",
                "-XX:+UseParallelGC",
                "-XX:ActiveProcessorCount=" + threadCount,
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow"));
        SPARK_PACKAGES.forEach(opened -> command.add("--add-opens=java.base/" + opened + "=ALL-UNNAMED"));
        command.addAll(List.of(
                "-cp",
                target.resolve("classes") + ":" + Files.readString(target.resolve("cordon-peers.classpath")),
                "dev.cordon.peers.PeerMain",
                name,
                workspace.getDataDirectory().toString(),
                work.toString(),
                Integer.toString(threadCount),
                Boolean.toString(overlapsJobs)));
        log = Files.createDirectories(work).resolve(name + ".log");
        ProcessBuilder builder =
                new ProcessBuilder(command).directory(work.toFile()).redirectError(log.toFile());
        Launcher.pinRegionalSettings(builder);
        builder.environment().put("SPARK_LOCAL_IP", "127.0.0.1");
        process = builder.start();
        requests = process.outputWriter();
        answers = process.inputReader();
        readAnswer();
    }

    @Override
    public Measurement runJobs(List<Run> runs, Path outputDirectory) throws IOException {
        double startCpuSeconds = getCpuSeconds();
        long startNanos = System.nanoTime();
        Map<String, String> variables = new HashMap<>(workspace
                .getWorkload()
                .getVariables(workspace.getDataDirectory().toString(), false));
        variables.put("OUTPUT", outputDirectory.toString());
        for (Run run : runs) {
            String request = String.join(
                    "\t",
                    "${OUTPUT}/" + run.name(),
                    work.resolve(run.jarName()).toString(),
                    run.className(),
                    String.join("\t", run.arguments()));
            for (Map.Entry<String, String> variable : variables.entrySet()) {
                request = request.replace("${" + variable.getKey() + "}", variable.getValue());
            }
            requests.write(request + "\n");
        }
        requests.flush();
        Set<String> outputs = new HashSet<>();
        for (int index = 0; index < runs.size(); index++) {
            outputs.add(readAnswer());
        }
        List<Run> supported = runs.stream()
                .filter(run -> outputs.contains(outputDirectory + "/" + run.name()))
                .toList();
        return new Measurement(getCpuSeconds() - startCpuSeconds, (System.nanoTime() - startNanos) / 1e9, supported);
    }

    @Override
    public void close() {
        process.destroy();
    }

    private double getCpuSeconds() {
        return process.info().totalCpuDuration().orElseThrow().toMillis() / 1e3;
    }

    private String readAnswer() throws IOException {
        String answer = answers.readLine();
        if (answer == null) {
            throw new IOException("the peer ended early; see " + log);
        }
        return answer;
    }
}
