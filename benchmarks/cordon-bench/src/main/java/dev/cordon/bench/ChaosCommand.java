package dev.cordon.bench;

import static dev.cordon.bench.chaos.HistoryChecker.selectEvents;

import dev.cordon.bench.chaos.ChaosCluster;
import dev.cordon.bench.chaos.ChaosData;
import dev.cordon.bench.chaos.Event;
import dev.cordon.bench.chaos.Fault;
import dev.cordon.bench.chaos.History;
import dev.cordon.bench.chaos.HistoryChecker;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code cordon bench chaos}. */
@Command(
        name = "chaos",
        description = "Runs short nights under seeded faults on a new local cluster, and checks the five promises.",
        showDefaultValues = true,
        mixinStandardHelpOptions = true)
@SuppressWarnings("NullAway.Init")
final class ChaosCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Parameters(paramLabel = "DIRECTORY", description = "A new directory for the cluster, its logs and the histories.")
    private Path directory;

    @Option(names = "--seed", description = "Chooses the data, the jobs and the first night; later nights count up.")
    private long seed = 1;

    @Option(names = "--nights", description = "The number of nights.")
    private int nightCount = 1;

    @Option(
            names = "--faults",
            description = "The number of faults in each night, besides about 16 of the rarer kinds.")
    private int faultCount = 35;

    @Option(names = "--rows", description = "The number of rows.")
    private int rowCount = 16_000;

    @Option(names = "--jobs", description = "How many of the night's 180 jobs are used.")
    private int runCount = 60;

    @Option(names = "--faketime", paramLabel = "LIBRARY", description = "libfaketime's library, for clock steps.")
    private Path faketimeLibrary = Path.of("/usr/lib/x86_64-linux-gnu/faketime/libfaketimeMT.so.1");

    @Option(names = "--no-clock-steps", description = "Runs without libfaketime.")
    private boolean skipsClockSteps;

    @Option(names = "--reuse", description = "Lets jobs reuse the map results of earlier jobs and nights.")
    private boolean allowsReuse;

    private int violationCount;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (!skipsClockSteps && !Files.exists(faketimeLibrary)) {
            throw new IOException(
                    faketimeLibrary + " does not exist; install libfaketime, or give --faketime or --no-clock-steps");
        }
        Path root = Files.createDirectories(directory.toAbsolutePath());
        try (ChaosCluster cluster = new ChaosCluster(
                root,
                ChaosData.generate(root.resolve("data"), seed, rowCount, runCount),
                skipsClockSteps ? null : faketimeLibrary.toAbsolutePath())) {
            cluster.setAllowsReuse(allowsReuse);
            cluster.start();
            runNights(cluster);
        }
        command.commandLine().getOut().printf("%d violations%n", violationCount);
        return violationCount == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private void runNights(ChaosCluster cluster) throws IOException, InterruptedException {
        for (long nightSeed = seed; nightSeed < seed + nightCount; nightSeed++) {
            History history = new History();
            long startNanos = System.nanoTime();
            try {
                List<Fault> faults = new ArrayList<>(Fault.drawSchedule(nightSeed, faultCount));
                faults.addAll(Fault.drawFullDisks(nightSeed));
                faults.addAll(Fault.drawRareFaults(nightSeed, !skipsClockSteps));
                cluster.runNight(nightSeed, faults, history);
            } finally {
                history.writeEvents(directory.resolve("night-" + nightSeed + ".jsonl"));
            }
            checkHistory("Night " + nightSeed, (System.nanoTime() - startNanos) / 1e9, history.getEvents());
        }
    }

    private void checkHistory(String name, double seconds, List<Event> events) {
        PrintWriter output = command.commandLine().getOut();
        List<Event.JobMetered> jobs = selectEvents(events, Event.JobMetered.class);
        List<Event.Write> ingests = selectEvents(events, Event.Write.class).stream()
                .filter(write -> !write.isJob())
                .toList();
        List<Event.Read> reads = selectEvents(events, Event.Read.class);
        output.printf(
                "%s: %.1f s, %d faults, %d jobs (%d offloaded), %d ingests (%d failed), %d reads (%d failed),"
                        + " %d of %d link bytes reported (%d delivered)%n",
                name,
                seconds,
                selectEvents(events, Event.FaultInjected.class).size(),
                jobs.size(),
                jobs.stream().filter(job -> job.untrustedRowCount() > 0).count(),
                ingests.size(),
                ingests.stream().filter(ingest -> !ingest.failure().isEmpty()).count(),
                reads.size(),
                reads.stream().filter(read -> !read.failure().isEmpty()).count(),
                HistoryChecker.sumReportedBytes(events),
                selectEvents(events, Event.LinkMetered.class).getFirst().emulatorBytes(),
                selectEvents(events, Event.LinkMetered.class).getFirst().deliveredBytes());
        for (HistoryChecker.Violation violation : HistoryChecker.findViolations(events)) {
            output.printf("  %s: %s%n", violation.rule(), violation.description());
            violationCount++;
        }
        output.flush();
    }
}
