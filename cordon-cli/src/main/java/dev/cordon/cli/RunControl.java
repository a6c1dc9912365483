package dev.cordon.cli;

import dev.cordon.cli.status.RunHistory;
import dev.cordon.cli.status.RunSummary;
import dev.cordon.client.batch.DetachedBatches;
import dev.cordon.client.batch.Manifest;
import dev.cordon.client.batch.RunRecorder;
import dev.cordon.client.submit.StoredFileUploader;
import dev.cordon.protocol.node.Member;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.run.BatchLog;
import dev.cordon.protocol.run.BatchLogServiceGrpc;
import dev.cordon.protocol.run.DetachedBatch;
import dev.cordon.protocol.run.DriverState;
import dev.cordon.protocol.run.DriverStatus;
import dev.cordon.protocol.run.FetchBatchLogRequest;
import dev.cordon.protocol.run.Grant;
import dev.cordon.protocol.run.Run;
import dev.cordon.protocol.transport.CoordinatorCaller;
import dev.cordon.protocol.transport.Delegations;
import dev.cordon.protocol.transport.Failures;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.storage.CatalogClient;
import dev.cordon.storage.StorageClient;
import dev.cordon.storage.hadoop.AccessListener;
import dev.cordon.storage.hadoop.CordonFileSystem;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;

/** Hands a run to the cluster, and observes or ends a run that another process executes. */
final class RunControl {
    /** The catalog keeps the uploaded jars for a week, and may have had them for a day. */
    private static final Duration GRANT_LIFETIME = Duration.ofDays(6);

    /** The leader has by then given up starting a process for a detached run. */
    private static final Duration DETACHED_SILENCE_TIMEOUT = Duration.ofMinutes(10);

    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    private RunControl() {}

    /** Returns once the catalog has recorded {@code run}, whose drivers the leader then starts on a trusted worker. */
    static void detachRun(Transport transport, Run.Builder run, Manifest manifest, DetachedBatch options)
            throws IOException {
        Grant grant = Grant.newBuilder()
                .setFormatVersion(Delegations.FORMAT_VERSION)
                .setRunId(run.getId())
                .setBatch(DetachedBatches.storeBatch(
                        new StoredFileUploader(StorageClient.createForDrivers(transport)), manifest, options))
                .setExpiryMillis(Instant.now().plus(GRANT_LIFETIME).toEpochMilli())
                .build();
        new CatalogClient(transport.getCoordinator())
                .startRun(run.setDelegation(new Delegations(transport.getCredentials()).signGrant(grant))
                        .build());
    }

    /** Fails unless the detached {@code run} is this user's, and already does what {@code manifest} and {@code options} ask for. */
    static void checkSameRun(Transport transport, Run run, Manifest manifest, DetachedBatch options)
            throws IOException {
        String advice = "; see 'cordon batch wait %s', or take the run over with --resume".formatted(run.getId());
        if (!run.getUser().equals(transport.getCredentials().getIdentity().id())) {
            throw new IOException("Run " + run.getId() + " is detached, and belongs to " + run.getUser() + advice);
        }
        if (!DetachedBatches.isSameBatch(
                CordonFileSystem.create(StorageClient.createForDrivers(transport), AccessListener.NONE),
                Grant.parseFrom(run.getDelegation().getGrant()).getBatch(),
                manifest,
                options)) {
            throw new IOException(
                    "Run " + run.getId() + " is detached with other jobs, arguments, jars or options" + advice);
        }
    }

    /** Returns the exit status that the run's own command has, or would have had. */
    static int waitForRun(Transport transport, String runId) throws IOException, InterruptedException {
        CatalogClient catalog = StorageClient.createForDrivers(transport).catalog();
        while (catalog.listRuns().getRunsList().stream()
                .anyMatch(run -> run.getId().equals(runId) && mayContinue(run))) {
            Thread.sleep(POLL_INTERVAL);
        }
        RunSummary summary = getSummary(transport, runId);
        for (DriverStatus driver : summary.listDrivers()) {
            if (!driver.getFailure().isEmpty()) {
                System.err.println("cordon: " + driver.getName() + ": " + driver.getFailure());
            }
        }
        System.err.printf(
                "Run %s %s: %d of %d jobs succeeded%n",
                runId,
                summary.getState(),
                summary.countDrivers(DriverState.DRIVER_STATE_SUCCEEDED),
                summary.run().getDriversCount());
        return summary.getState() == RunSummary.State.SUCCEEDED ? 0 : Failures.EXIT_FAILURE;
    }

    static void killRun(Transport transport, String runId) throws IOException {
        Run run = getSummary(transport, runId).run();
        if (run.getEnded()) {
            throw new IOException("Run " + runId + " has already ended");
        }
        RunRecorder.endRun(new CatalogClient(transport.getCoordinator()), run, "The run was killed");
    }

    static void printLog(Transport transport, String runId) throws IOException {
        getSummary(transport, runId);
        for (Member worker : transport.getConfig().getMembers(Role.TRUSTED_WORKER)) {
            try {
                BatchLog log = BatchLogServiceGrpc.newBlockingStub(transport.getChannel(worker.id()))
                        .withDeadlineAfter(CoordinatorCaller.ATTEMPT_TIMEOUT)
                        .fetchBatchLog(FetchBatchLogRequest.newBuilder()
                                .setRunId(runId)
                                .build());
                if (!log.getText().isEmpty()) {
                    System.out.println("==> " + worker.id() + " <==");
                    log.getText().writeTo(System.out);
                }
                log.getFileDirectoriesList()
                        .forEach(directory ->
                                System.err.println("Drivers left files on " + worker.id() + ", in " + directory));
            } catch (StatusRuntimeException e) {
                if (e.getStatus().getCode() == Status.Code.PERMISSION_DENIED) {
                    throw e;
                }
                System.err.println("Worker " + worker.id() + " did not answer, so its log is missing");
            }
        }
    }

    /** Whether a process executes {@code run}, or the leader will start one. */
    static boolean mayContinue(Run run) {
        Duration timeout = run.hasDelegation() ? DETACHED_SILENCE_TIMEOUT : RunRecorder.HEARTBEAT_TIMEOUT;
        return !run.getEnded()
                && !run.getHasInvalidDelegation()
                && !run.getClientId().isEmpty()
                && run.getSilentMillis() <= timeout.toMillis();
    }

    static RunSummary getSummary(Transport transport, String runId) throws IOException {
        return RunHistory.fetchHistory(transport)
                .findRun(runId)
                .orElseThrow(() -> new IOException("The cluster has no record of run " + runId));
    }
}
