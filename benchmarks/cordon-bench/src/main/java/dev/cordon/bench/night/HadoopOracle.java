package dev.cordon.bench.night;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import dev.cordon.bench.night.Workload.Run;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Runs the warehouse's jobs on stock Hadoop's local runner, each in a new JVM. A result is cached by the data's
 * parameters, the day, the jar's hash and the arguments.
 */
record HadoopOracle(WarehouseWorkload workload, NightWorkspace workspace, int parallelJobCount) {
    /**
     * CPU times.
     *
     * @param processSeconds of the JVM, with its start, its compiler and its collector
     * @param mapSeconds of the map threads, of which the other two are parts
     */
    record Cost(double processSeconds, double mapSeconds, double librarySeconds, double formatSeconds) {}

    record Result(Cost cost, Map<String, String> digestsByPath) {}

    private static final ObjectMapper JSON =
            new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

    /** The results by run name, over the history and the days after it up to {@code day}. */
    Map<String, Result> getResults(List<Run> runs, int day) throws IOException {
        Map<Run, Path> cacheFiles = findCacheFiles(runs, day);
        List<Run> missing =
                runs.stream().filter(run -> !Files.exists(cacheFiles.get(run))).toList();
        if (!missing.isEmpty()) {
            Path work = workspace.getTemporaryDirectory().resolve("hadoop");
            Map<String, String> variables = new HashMap<>(workload.getVariablesOfDay(
                    workspace.linkDays(workload, day, work.resolve("data")).toString(), day));
            variables.put("OUTPUT", work.resolve("out").toString());
            List<Cost> costs = runInParallel(missing.stream()
                    .<Callable<Cost>>map(run -> () -> runJob(run, variables, work.resolve(run.name())))
                    .toList());
            OutputDigests digests = workload.computeDigests(work.resolve("out"));
            for (int index = 0; index < missing.size(); index++) {
                Run run = missing.get(index);
                Path written = work.resolve("result.json");
                JSON.writeValue(
                        written.toFile(),
                        new Result(
                                costs.get(index),
                                digests.filterPaths(path ->
                                                Workload.findRun(missing, path).equals(run))
                                        .digestsByPath()));
                Files.move(written, cacheFiles.get(run), StandardCopyOption.ATOMIC_MOVE);
            }
            NightWorkspace.deleteTree(work);
        }
        Map<String, Result> results = new LinkedHashMap<>();
        for (Map.Entry<Run, Path> entry : cacheFiles.entrySet()) {
            results.put(entry.getKey().name(), JSON.readValue(entry.getValue().toFile(), Result.class));
        }
        return results;
    }

    private Map<Run, Path> findCacheFiles(List<Run> runs, int day) throws IOException {
        Path directory = Files.createDirectories(workspace.getDataDirectory().resolveSibling("hadoop-day-" + day));
        Map<String, String> jarHashes = new HashMap<>();
        Map<Run, Path> files = new LinkedHashMap<>();
        for (Run run : runs) {
            if (!jarHashes.containsKey(run.jarName())) {
                jarHashes.put(
                        run.jarName(),
                        MoreFiles.asByteSource(getJar(run))
                                .hash(Hashing.sha256())
                                .toString());
            }
            String key = Hashing.sha256()
                    .hashString(jarHashes.get(run.jarName()) + run.className() + run.arguments(), UTF_8)
                    .toString();
            files.put(run, directory.resolve(run.name() + "-" + key.substring(0, 16) + ".json"));
        }
        return files;
    }

    private Path getJar(Run run) {
        return workspace.getTemporaryDirectory().resolve(run.jarName());
    }

    private Cost runJob(Run run, Map<String, String> variables, Path directory) throws IOException {
        Path costFile = Files.createDirectories(directory).resolve("cost.json");
        Path log = directory.resolve("job.log");
        List<Object> arguments = new ArrayList<>(List.of(
                "-Xmx2g",
                "-XX:+UseSerialGC",
                "-Djava.io.tmpdir=" + directory,
                "dev.cordon.oracle.HadoopRunner",
                costFile,
                run.className()));
        for (String argument : run.arguments()) {
            for (Map.Entry<String, String> variable : variables.entrySet()) {
                argument = argument.replace("${" + variable.getKey() + "}", variable.getValue());
            }
            arguments.add(argument);
        }
        int status = Checkout.waitForExit(Checkout.createJavaProcess(
                        workload.checkout().readClassPath("hadoop-runner") + ":" + getJar(run), arguments)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start());
        if (status != 0) {
            throw new IOException(
                    run.name() + " exited with status " + status + " on Hadoop:\n" + Files.readString(log));
        }
        return JSON.readValue(costFile.toFile(), Cost.class);
    }

    private List<Cost> runInParallel(List<Callable<Cost>> jobs) throws IOException {
        try (ExecutorService executor = Executors.newFixedThreadPool(parallelJobCount)) {
            List<Cost> costs = new ArrayList<>();
            for (Future<Cost> job : executor.invokeAll(jobs)) {
                costs.add(job.get());
            }
            return costs;
        } catch (ExecutionException e) {
            throw new IOException(e.getMessage(), e.getCause());
        } catch (InterruptedException e) {
            throw new InterruptedIOException("interrupted while waiting for Hadoop");
        }
    }
}
