package dev.cordon.cli;

import dev.cordon.client.batch.Batch;
import dev.cordon.client.batch.DetachedBatches;
import dev.cordon.client.batch.RunRecorder;
import dev.cordon.client.driver.DriverProcess;
import dev.cordon.client.submit.ClusterRunner;
import dev.cordon.client.submit.ResumeOptions;
import dev.cordon.client.submit.ResumeRule;
import dev.cordon.client.submit.RunOptions;
import dev.cordon.protocol.run.DetachedBatch;
import dev.cordon.protocol.run.Grant;
import dev.cordon.protocol.run.Run;
import dev.cordon.protocol.transport.Delegations;
import dev.cordon.protocol.transport.Failures;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.storage.CatalogClient;
import dev.cordon.storage.StorageClient;
import dev.cordon.storage.hadoop.AccessListener;
import dev.cordon.storage.hadoop.CordonFileSystem;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.Set;

/** The process in which a trusted worker runs the drivers of a detached run. Each further process of the run resumes it. */
final class SupervisedBatch {
    /** A driver that ends its JVM would otherwise be called for a week. */
    private static final int MAX_PROCESS_COUNT = 5;

    private SupervisedBatch() {}

    /** Reads the run from standard input. */
    static int runAssignedBatch(Transport transport) throws IOException, InterruptedException {
        Run assigned = Run.parseDelimitedFrom(System.in);
        haltWithWorker();
        Grant grant = readGrant(transport, assigned);
        CatalogClient catalog = new CatalogClient(transport.getCoordinator());
        if (assigned.getProcessCount() >= MAX_PROCESS_COUNT) {
            RunRecorder.endRun(catalog, assigned, "The run's process has died " + MAX_PROCESS_COUNT + " times");
            return Failures.EXIT_FAILURE;
        }
        DetachedBatches.Fetched fetched;
        Batch batch;
        try {
            fetched = DetachedBatches.fetchBatch(
                    CordonFileSystem.create(StorageClient.createForDrivers(transport), AccessListener.NONE),
                    grant.getBatch(),
                    Files.createTempDirectory("jars"));
            batch = new Batch(fetched.manifest(), fetched.environment());
        } catch (IOException e) {
            if (Failures.getExitStatus(e) != Failures.EXIT_UNAVAILABLE) {
                RunRecorder.endRun(catalog, assigned, Failures.describe(e));
            }
            throw e;
        }
        try (batch;
                ProgressBar bar = new ProgressBar()) {
            return runDrivers(transport, assigned, fetched, batch, bar);
        }
    }

    private static int runDrivers(
            Transport transport, Run assigned, DetachedBatches.Fetched fetched, Batch batch, ProgressBar bar)
            throws IOException, InterruptedException {
        DetachedBatch description = fetched.description();
        boolean resumes = description.getResumes() || assigned.getProcessCount() > 0;
        RunOptions options = new RunOptions(
                resumes ? RunOptions.Mode.RESUME : RunOptions.Mode.RUN,
                description.getPlacement(),
                assigned.getId(),
                Duration.ofSeconds(description.getTimeoutSeconds()),
                description.getReplacesOutput(),
                assigned.getDeadlineMillis(),
                description.getAllowsReuse());
        ClusterRunner runner = new ClusterRunner(
                transport,
                options,
                new ResumeOptions(
                        Set.of(), Set.copyOf(description.getSkippedNamesList()), assigned.getPrecedesRecovery()),
                new JobProgress(bar, description.getEntriesCount()));
        RunRecorder recorder = new RunRecorder(
                new CatalogClient(transport.getCoordinator()),
                RunRecorder.describeRun(options, runner.getClient(), assigned.getManifestPath(), fetched.manifest())
                        .setExpectedClientId(assigned.getClientId())
                        .setDelegation(assigned.getDelegation())
                        .setProcessCount(assigned.getProcessCount() + 1)
                        .build());
        // The run's user has no access to this host, and so could not end a driver's subprocess.
        recorder.setTakeoverAction(() -> DriverProcess.haltProcessTree(Failures.EXIT_FAILURE));
        int exitStatus = BatchCommand.runBatch(batch, runner, description.getMaxConcurrency(), bar, recorder);
        // After an outage the run stays open, so that the leader starts another process.
        if (exitStatus != Failures.EXIT_UNAVAILABLE) {
            if (resumes) {
                ResumeRule.waitForJobsWithEffects(runner);
            }
            recorder.close();
        }
        return exitStatus;
    }

    private static Grant readGrant(Transport transport, Run run) throws IOException {
        try {
            Delegations.Verified verified = new Delegations(transport.getCredentials())
                    .verifyDelegation(run.getDelegation().toByteString());
            // Every analyst can read a run's delegation.
            if (!verified.grant().getRunId().equals(run.getId())
                    || !verified.user().id().equals(run.getUser())) {
                throw new IOException("The delegation of run " + run.getId() + " is for another run or user");
            }
            return verified.grant();
        } catch (GeneralSecurityException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    private static void haltWithWorker() {
        InputStream worker = System.in;
        System.setIn(InputStream.nullInputStream());
        Thread.ofPlatform().daemon().name("worker-monitor").start(() -> {
            try {
                worker.transferTo(OutputStream.nullOutputStream());
            } catch (IOException e) {
                System.err.println("cordon: " + Failures.describe(e));
            }
            DriverProcess.haltProcessTree(Failures.EXIT_UNAVAILABLE);
        });
    }
}
