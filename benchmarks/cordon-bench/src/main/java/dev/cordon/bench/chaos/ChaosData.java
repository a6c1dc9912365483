package dev.cordon.bench.chaos;

import static java.util.Objects.requireNonNull;

import dev.cordon.bench.data.DataSpec;
import dev.cordon.bench.data.Dataset;
import dev.cordon.bench.data.Profile;
import dev.cordon.bench.jobs.JobRun;
import dev.cordon.bench.jobs.NightJobs;
import dev.cordon.bench.night.EncountersWorkload;
import dev.cordon.bench.night.NightWorkspace;
import dev.cordon.bench.night.OutputDigests;
import dev.cordon.client.batch.Batch;
import dev.cordon.client.batch.Manifest;
import dev.cordon.client.driver.DriverResult;
import dev.cordon.client.driver.DriverRunner;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;

/** Small data in many files, and so many blocks; a seeded subset of the night's runs; and their reference digests. */
public record ChaosData(Dataset dataset, Path jar, List<JobRun> runs, Map<String, OutputDigests> referenceByName) {
    private static final int FILE_COUNT = 32;

    public static ChaosData generate(Path directory, long seed, int rowCount, int runCount)
            throws IOException, InterruptedException {
        Dataset dataset = Dataset.generate(new DataSpec(Profile.NARROW, rowCount, seed), directory, FILE_COUNT);
        List<JobRun> allRuns = new ArrayList<>(NightJobs.listRuns());
        Collections.shuffle(allRuns, new Random(seed));
        List<JobRun> runs = allRuns.stream().limit(runCount).toList();
        Path jar = NightJobs.writeJar(directory);
        Path output = directory.resolve("reference");
        Map<String, String> variables = Map.of(
                "INPUT", dataset.getEncountersDirectory().toString(),
                "FACILITIES", dataset.getFacilitiesDirectory().toString(),
                "OUTPUT", output.toString());
        Map<String, DriverResult> results;
        try (Batch batch = new Batch(Manifest.read(EncountersWorkload.writeManifest(runs, directory), variables))) {
            results = batch.run(DriverRunner.REFERENCE, Runtime.getRuntime().availableProcessors());
        }
        Map<String, OutputDigests> referenceByName = new HashMap<>();
        for (Map.Entry<String, DriverResult> result : results.entrySet()) {
            if (!result.getValue().isSuccess()) {
                throw new IOException("The reference run failed: " + result);
            }
            referenceByName.put(result.getKey(), OutputDigests.compute(output.resolve(result.getKey())));
        }
        NightWorkspace.deleteTree(output);
        return new ChaosData(dataset, jar, runs, referenceByName);
    }

    Map<String, String> getReference(JobRun run) {
        return requireNonNull(referenceByName.get(run.name())).digestsByPath();
    }

    /** The runs of one job whose outputs differ from each other. */
    List<JobRun> listDistinctRuns() {
        Set<Map<String, String>> outputs = new HashSet<>();
        return runs.stream()
                .filter(run -> getReference(run).containsKey(HistoryChecker.SUCCESS_MARKER))
                .filter(run -> outputs.add(getReference(run)))
                .toList();
    }
}
