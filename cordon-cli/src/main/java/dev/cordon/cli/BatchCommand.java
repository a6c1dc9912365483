package dev.cordon.cli;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Sets;
import dev.cordon.cli.status.RunHistory;
import dev.cordon.cli.status.RunSummary;
import dev.cordon.cli.status.RunText;
import dev.cordon.client.batch.Batch;
import dev.cordon.client.batch.Manifest;
import dev.cordon.client.batch.RunRecorder;
import dev.cordon.client.driver.DriverResult;
import dev.cordon.client.driver.DriverRunner;
import dev.cordon.client.submit.ClusterRunner;
import dev.cordon.client.submit.ResumeOptions;
import dev.cordon.client.submit.ResumeRule;
import dev.cordon.client.submit.RunOptions;
import dev.cordon.protocol.run.DetachedBatch;
import dev.cordon.protocol.run.Run;
import dev.cordon.protocol.transport.Failures;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.storage.CatalogClient;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code cordon batch}. */
@Command(name = "batch", description = "Runs a manifest's jobs as a new run, and prints the run's ID.")
final class BatchCommand implements Callable<Integer> {
    @Spec
    @SuppressWarnings("NullAway.Init")
    CommandSpec command;

    @Mixin
    ClusterOption cluster = new ClusterOption();

    @Mixin
    JobOptions options = new JobOptions();

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = "Substitutes VALUE for $${NAME} in args.")
    Map<String, String> variables = new HashMap<>();

    @Option(names = "--resume", paramLabel = "RUN_ID", description = "Finishes a run, and reuses its committed stages.")
    @Nullable
    String resumedRunId;

    @Option(
            names = "--run-id",
            paramLabel = "ID",
            description = "Starts a run with this ID, or resumes it unless another command is running it.")
    @Nullable
    String suppliedRunId;

    @Option(
            names = "--rerun",
            paramLabel = "NAME",
            split = ",",
            description = "In a resume, calls this driver although that repeats its effects.")
    Set<String> rerunNames = new TreeSet<>();

    @Option(
            names = "--skip",
            paramLabel = "NAME",
            split = ",",
            description = "In a resume, leaves this driver out, and runs those that are after it.")
    Set<String> skippedNames = new TreeSet<>();

    @Option(
            names = "--parallel",
            paramLabel = "N",
            description = "The most drivers at once. Default: all on a cluster, one for each core on the reference.")
    @Nullable
    Integer maxConcurrency;

    @Option(
            names = "--detach",
            description = "Runs the drivers on a trusted worker, and exits once the cluster has recorded the run.")
    boolean detaches;

    /** Only a trusted worker passes this, to the process of a detached run. */
    @Option(names = "--supervised", hidden = true)
    boolean isSupervised;

    @Parameters(paramLabel = "MANIFEST", arity = "0..1")
    @Nullable
    Path manifestPath;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (isSupervised) {
            try (Transport transport = cluster.openTransport()) {
                return SupervisedBatch.runAssignedBatch(transport);
            }
        }
        if (manifestPath == null) {
            throw new ParameterException(command.commandLine(), "Missing required parameter: 'MANIFEST'");
        }
        if (maxConcurrency != null && maxConcurrency < 1) {
            throw new ParameterException(command.commandLine(), "--parallel must be at least 1");
        }
        if (resumedRunId != null && suppliedRunId != null) {
            throw new ParameterException(command.commandLine(), "--resume and --run-id exclude each other");
        }
        if (options.isReference && (resumedRunId != null || suppliedRunId != null)) {
            throw new ParameterException(
                    command.commandLine(),
                    (resumedRunId != null ? "--resume" : "--run-id") + " needs a cluster, not --reference");
        }
        if (detaches && options.isReference) {
            throw new ParameterException(command.commandLine(), "--detach needs a cluster, not --reference");
        }
        if (detaches && !rerunNames.isEmpty()) {
            throw new ParameterException(
                    command.commandLine(),
                    "--detach and --rerun exclude each other, since a failover could repeat the driver's effects again");
        }
        Manifest manifest = Manifest.read(manifestPath, variables);
        checkDriverNames(manifest);
        try (Batch batch = new Batch(manifest);
                ProgressBar bar = new ProgressBar()) {
            if (options.isReference) {
                int concurrency = Objects.requireNonNullElse(
                        maxConcurrency, Runtime.getRuntime().availableProcessors());
                return runBatch(batch, DriverRunner.REFERENCE, concurrency, bar, new Batch.Listener() {});
            }
            try (Transport transport = cluster.openTransport()) {
                return runOnCluster(transport, manifestPath, manifest, batch, bar);
            }
        }
    }

    private int runOnCluster(Transport transport, Path path, Manifest manifest, Batch batch, ProgressBar bar)
            throws IOException, InterruptedException {
        String runId = Objects.requireNonNullElseGet(
                resumedRunId != null ? resumedRunId : suppliedRunId, RunOptions::createRunId);
        Optional<Run> earlier = findEarlierRun(transport, runId, manifest, bar);
        RunOptions runOptions = options.createRunOptions(
                earlier.isPresent() ? RunOptions.Mode.RESUME : RunOptions.Mode.RUN,
                runId,
                earlier.map(run -> Instant.ofEpochMilli(run.getStartedMillis())).orElseGet(Instant::now));
        int concurrency = Objects.requireNonNullElse(maxConcurrency, Integer.MAX_VALUE);
        DetachedBatch description = DetachedBatch.newBuilder()
                .setPlacement(runOptions.placement())
                .setTimeoutSeconds(options.timeoutSeconds)
                .setReplacesOutput(runOptions.replacesOutput())
                .setAllowsReuse(runOptions.allowsReuse())
                .setMaxConcurrency(concurrency)
                .setResumes(earlier.isPresent())
                .addAllSkippedNames(skippedNames)
                .build();
        if (suppliedRunId != null
                && earlier.filter(run -> run.hasDelegation() && RunControl.mayContinue(run))
                        .isPresent()) {
            if (!detaches) {
                throw new IOException("Run " + runId + " is detached and has not ended; see 'cordon batch wait " + runId
                        + "', or take the run over with --resume");
            }
            RunControl.checkSameRun(transport, earlier.orElseThrow(), manifest, description);
            System.out.println(runId);
            bar.printLine("Run " + runId + " is already detached, and goes on");
            return 0;
        }
        ResumeOptions resumeOptions = new ResumeOptions(
                rerunNames,
                skippedNames,
                earlier.filter(Run::getPrecedesRecovery).isPresent());
        JobProgress progress = new JobProgress(bar, manifest.entries().size());
        ClusterRunner runner = new ClusterRunner(transport, runOptions, resumeOptions, progress);
        // This or the recorder also reports an outage once, and before any driver starts.
        if (earlier.isEmpty()) {
            runner.prepareNewRun();
        }
        Run.Builder run = RunRecorder.describeRun(
                runOptions,
                runner.getClient(),
                path.toAbsolutePath().normalize().toString(),
                manifest);
        if (suppliedRunId != null) {
            run.setExpectedClientId(earlier.map(Run::getClientId).orElse(""));
        }

        if (detaches) {
            RunControl.detachRun(transport, run, manifest, description);
            System.out.println(runId);
            return 0;
        }
        try (RunRecorder recorder = new RunRecorder(new CatalogClient(transport.getCoordinator()), run.build())) {
            System.out.println(runId);
            progress.listRunningJobsAtExit();
            int exitStatus = runBatch(batch, runner, concurrency, bar, recorder);
            if (earlier.isPresent() && exitStatus != Failures.EXIT_UNAVAILABLE) {
                ResumeRule.waitForJobsWithEffects(runner);
            }
            return exitStatus;
        }
    }

    @Command(name = "wait", description = "Waits for a run to end, and exits with 0 if all of its jobs have succeeded.")
    int waitForRun(@Mixin ClusterOption waitCluster, @Parameters(paramLabel = "RUN_ID") String runId)
            throws IOException, InterruptedException {
        try (Transport transport = waitCluster.openTransport()) {
            return RunControl.waitForRun(transport, runId);
        }
    }

    @Command(name = "kill", description = "Ends a run and kills its running jobs. A resume can finish it.")
    void killRun(@Mixin ClusterOption killCluster, @Parameters(paramLabel = "RUN_ID") String runId) throws IOException {
        try (Transport transport = killCluster.openTransport()) {
            RunControl.killRun(transport, runId);
        }
    }

    @Command(name = "log", description = "Prints what the drivers of a detached run have printed.")
    void printLog(@Mixin ClusterOption logCluster, @Parameters(paramLabel = "RUN_ID") String runId) throws IOException {
        try (Transport transport = logCluster.openTransport()) {
            RunControl.printLog(transport, runId);
        }
    }

    @Command(
            name = "status",
            description = "Shows a run's state, its projected finish, its failures, and why it used the trusted pool.")
    void printStatus(
            @Mixin ClusterOption statusCluster,
            @Parameters(
                            paramLabel = "RUN_ID",
                            arity = "0..1",
                            description = "Default: the oldest active run, or else the latest run.")
                    @Nullable
                    String requestedRunId,
            @Option(names = "--json", description = "Prints JSON.") boolean isJson)
            throws IOException {
        try (Transport transport = statusCluster.openTransport()) {
            RunHistory history = RunHistory.fetchHistory(transport);
            RunSummary run = requestedRunId == null
                    ? history.findDefaultRun().orElseThrow(() -> new IOException("The cluster has run no batch"))
                    : history.findRun(requestedRunId)
                            .orElseThrow(() -> new IOException("The cluster has no record of run " + requestedRunId));
            RunText text = new RunText(run, ZoneId.systemDefault());
            List<RunSummary> others = history.listRecentRuns().stream()
                    .filter(other ->
                            !other.getId().equals(run.getId()) && other.getState() != RunSummary.State.SUCCEEDED)
                    .toList();
            if (isJson) {
                ObjectNode json = RunReports.convertToJson(text);
                ArrayNode otherIds = json.putArray("other_incomplete_run_ids");
                others.forEach(other -> otherIds.add(other.getId()));
                Json.print(json);
                return;
            }
            RunReports.printStatus(text);
            if (!others.isEmpty()) {
                System.out.printf("%nOther incomplete runs of the last 24 hours:%n");
                RunReports.printTable(others, text.zone());
            }
        }
    }

    @Command(name = "list", description = "Lists the recorded runs, oldest first.")
    void listRuns(
            @Mixin ClusterOption listCluster, @Option(names = "--json", description = "Prints JSON.") boolean isJson)
            throws IOException {
        try (Transport transport = listCluster.openTransport()) {
            List<RunSummary> runs = RunHistory.fetchHistory(transport).runs();
            if (isJson) {
                Json.print(Json.createArray()
                        .addAll(runs.stream().map(RunReports::summarizeAsJson).toList()));
            } else {
                RunReports.printTable(runs, ZoneId.systemDefault());
            }
        }
    }

    private void checkDriverNames(Manifest manifest) {
        Set<String> names = listDriverNames(manifest);
        for (String name : Sets.union(rerunNames, skippedNames)) {
            String option = rerunNames.contains(name) ? "--rerun" : "--skip";
            if (resumedRunId == null && suppliedRunId == null) {
                throw new ParameterException(command.commandLine(), option + " needs --resume or --run-id");
            }
            if (!names.contains(name)) {
                throw new ParameterException(
                        command.commandLine(), option + " names '" + name + "', which is no job of " + manifestPath);
            }
            if (rerunNames.contains(name) && skippedNames.contains(name)) {
                throw new ParameterException(command.commandLine(), "--rerun and --skip both name '" + name + "'");
            }
        }
    }

    private static Set<String> listDriverNames(Manifest manifest) {
        return manifest.entries().stream().map(Manifest.Entry::name).collect(Collectors.toSet());
    }

    /** Empty if the command starts a new run. */
    private Optional<Run> findEarlierRun(Transport transport, String runId, Manifest manifest, ProgressBar bar)
            throws IOException, InterruptedException {
        RunOptions.checkRunId(runId);
        Optional<Run> earlier = Optional.empty();
        if (resumedRunId != null) {
            earlier = Optional.of(EarlierRuns.getRun(transport, runId));
        } else if (suppliedRunId != null) {
            earlier = EarlierRuns.waitUntilIdle(transport, runId, bar);
        }
        Set<String> names = listDriverNames(manifest);
        if (earlier.orElse(null) instanceof Run run
                && !run.getManifestPath().isEmpty()
                && run.getDriversList().stream().noneMatch(driver -> names.contains(driver.getName()))) {
            throw new IOException(
                    "Run " + runId + " of " + run.getManifestPath() + " has none of the jobs of " + manifestPath);
        }
        return earlier;
    }

    static int runBatch(Batch batch, DriverRunner runner, int concurrency, ProgressBar bar, Batch.Listener recorder)
            throws InterruptedException {
        // Standard output holds the run ID alone, so what drivers print goes to standard error.
        PrintStream standardOutput = System.out;
        System.setOut(System.err);
        try {
            Batch.Listener printer = new Batch.Listener() {
                @Override
                public void onEnded(Manifest.Entry entry, DriverResult result, boolean wasSkipped) {
                    if (!result.isSuccess()) {
                        bar.printLine("cordon: " + entry.name() + ": " + result.failure());
                    }
                }
            };
            Collection<DriverResult> results =
                    batch.run(runner, concurrency, printer, recorder).values();
            long successCount = results.stream().filter(DriverResult::isSuccess).count();
            bar.printLine(successCount + " of " + results.size() + " jobs succeeded");
            if (results.stream().anyMatch(result -> result.exitStatus() == Failures.EXIT_UNAVAILABLE)) {
                return Failures.EXIT_UNAVAILABLE;
            }
            return successCount == results.size() ? 0 : Failures.EXIT_FAILURE;
        } finally {
            System.setOut(standardOutput);
        }
    }
}
