package dev.cordon.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.cordon.client.JobClient;
import dev.cordon.client.batch.Batch;
import dev.cordon.client.batch.Manifest;
import dev.cordon.client.driver.DriverResult;
import dev.cordon.client.driver.DriverRunner;
import dev.cordon.client.submit.ClusterRunner;
import dev.cordon.client.submit.RunDirectory;
import dev.cordon.client.submit.RunOptions;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.job.JobState;
import dev.cordon.protocol.transport.Failures;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.storage.CatalogClient;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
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
            names = "--parallel",
            paramLabel = "N",
            description = "The most drivers at once. Default: all on a cluster, one for each core on the reference.")
    @Nullable
    Integer maxConcurrency;

    @Parameters(paramLabel = "MANIFEST", arity = "0..1")
    @Nullable
    Path manifestPath;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (manifestPath == null) {
            throw new ParameterException(command.commandLine(), "Missing required parameter: 'MANIFEST'");
        }
        if (maxConcurrency != null && maxConcurrency < 1) {
            throw new ParameterException(command.commandLine(), "--parallel must be at least 1");
        }
        if (options.isReference && resumedRunId != null) {
            throw new ParameterException(command.commandLine(), "--resume needs a cluster, not --reference");
        }
        Manifest manifest = Manifest.read(manifestPath, variables);
        try (Batch batch = new Batch(manifest);
                ProgressBar bar = new ProgressBar()) {
            if (options.isReference) {
                return runBatch(
                        batch, DriverRunner.REFERENCE, Runtime.getRuntime().availableProcessors(), bar);
            }
            try (Transport transport = cluster.openTransport()) {
                RunOptions runOptions = createRunOptions();
                RunDirectory run = new RunDirectory(new CatalogClient(transport.getCoordinator()), runOptions.runId());
                // This also reports an outage once, and before any driver starts.
                run.markIncomplete();
                System.out.println(runOptions.runId());
                JobProgress progress = new JobProgress(bar, manifest.entries().size());
                int exitStatus =
                        runBatch(batch, new ClusterRunner(transport, runOptions, progress), Integer.MAX_VALUE, bar);
                if (exitStatus == 0) {
                    run.markComplete();
                }
                return exitStatus;
            }
        }
    }

    @Command(
            name = "status",
            description = "Shows a run's jobs, its projected finish, and the jobs that cost the trusted pool most.")
    void printStatus(
            @Mixin ClusterOption statusCluster,
            @Parameters(paramLabel = "RUN_ID", arity = "0..1", description = "Default: the latest run.") @Nullable
                    String requestedRunId,
            @Option(names = "--json", description = "Prints JSON.") boolean isJson)
            throws IOException {
        try (Transport transport = statusCluster.openTransport()) {
            JobClient jobs = new JobClient(transport.getCoordinator());
            String runId = requestedRunId != null ? requestedRunId : findLatestRunId(jobs);
            List<JobReport> reports = listRun(jobs, runId);
            boolean isIncomplete =
                    new RunDirectory(new CatalogClient(transport.getCoordinator()), runId).isIncomplete();
            RunSummary run = new RunSummary(reports, isIncomplete, Instant.now());
            if (isJson) {
                ObjectNode json = Json.createObject()
                        .put("run_id", runId)
                        .put("complete", !isIncomplete)
                        .put("running", countJobs(reports, JobState.JOB_STATE_RUNNING))
                        .put("succeeded", countJobs(reports, JobState.JOB_STATE_SUCCEEDED))
                        .put("failed", countJobs(reports, JobState.JOB_STATE_FAILED))
                        .put("killed", countJobs(reports, JobState.JOB_STATE_KILLED));
                run.findProjectedFinish().ifPresent(finish -> json.put("projected_finish", finish.toString()));
                run.findDeadline()
                        .ifPresent(deadline ->
                                json.put("deadline", deadline.toString()).put("late", run.isLate()));
                Json.print(json.set("jobs", JobReports.convertToJson(reports)));
            } else {
                System.out.println("Run " + runId);
                JobReports.printTable(reports);
                run.describe().forEach(System.out::println);
            }
        }
    }

    private RunOptions createRunOptions() {
        if (resumedRunId == null) {
            return options.createRunOptions(RunOptions.Mode.RUN, RunOptions.createRunId());
        }
        RunOptions.checkRunId(resumedRunId);
        return options.createRunOptions(RunOptions.Mode.RESUME, resumedRunId);
    }

    private int runBatch(Batch batch, DriverRunner runner, int defaultConcurrency, ProgressBar bar)
            throws InterruptedException {
        // Standard output holds the run ID alone, so what drivers print goes to standard error.
        PrintStream standardOutput = System.out;
        System.setOut(System.err);
        try {
            Collection<DriverResult> results = batch.run(
                            runner, Objects.requireNonNullElse(maxConcurrency, defaultConcurrency), (name, result) -> {
                                if (!result.isSuccess()) {
                                    bar.printLine("cordon: " + name + ": " + result.failure());
                                }
                            })
                    .values();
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

    private static String findLatestRunId(JobClient jobs) throws IOException {
        String runId = ClusterSnapshot.findLatestRunId(jobs.listJobs(""));
        if (runId.isEmpty()) {
            throw new IOException("The cluster has run no batch");
        }
        return runId;
    }

    private static List<JobReport> listRun(JobClient jobs, String runId) throws IOException {
        List<JobReport> reports = jobs.listJobs(runId);
        if (reports.isEmpty()) {
            throw new IOException("No job belongs to run " + runId);
        }
        return reports;
    }

    private static long countJobs(List<JobReport> reports, JobState state) {
        return reports.stream().filter(report -> report.getState() == state).count();
    }
}
