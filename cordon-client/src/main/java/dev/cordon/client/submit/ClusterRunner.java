package dev.cordon.client.submit;

import dev.cordon.client.JobClient;
import dev.cordon.client.driver.Driver;
import dev.cordon.client.driver.DriverResult;
import dev.cordon.client.driver.DriverRunner;
import dev.cordon.protocol.catalog.RunClient;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.storage.StorageClient;
import dev.cordon.storage.hadoop.AccessListener;
import dev.cordon.storage.hadoop.CordonFileSystem;
import java.io.IOException;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hadoop.fs.FileSystem;

/** Runs drivers against a cluster. They share its connections and uploaded jars. */
public final class ClusterRunner implements DriverRunner {
    private static final int MIN_POLL_WAIT_MILLIS = 2_000;
    /** A longer wait would delay the news of why a job waits. */
    private static final int MAX_POLL_WAIT_MILLIS = 30_000;

    private static final int POLL_WAIT_MILLIS_PER_JOB = 150;

    private final RunOptions options;
    private final JobListener listener;
    private final RunClient client;
    private final String platform;
    private final StorageClient storage;
    private final JobClient jobs;
    private final FileSystem files;
    private final ContentUploader uploader;
    private final RowLayouts rowLayouts;
    private final SplitCache splits;
    private final AtomicInteger activePollCount = new AtomicInteger();

    public ClusterRunner(Transport transport, RunOptions options, JobListener listener) throws IOException {
        this.options = options;
        this.listener = listener;
        client = RunClient.newBuilder()
                .setRunId(options.runId())
                .setClientId(UUID.randomUUID().toString())
                .build();
        platform = transport.getConfig().regionalSettings().toString();
        StorageClient shared = StorageClient.createForDrivers(transport);
        storage = options.runId().isEmpty()
                ? shared
                : new StorageClient(shared.catalog().getRunView(client), shared.blobs());
        jobs = new JobClient(transport.getCoordinator());
        files = CordonFileSystem.create(storage, AccessListener.NONE);
        uploader = new ContentUploader(files, storage.catalog());
        rowLayouts = new RowLayouts(storage.catalog());
        splits = new SplitCache(storage.catalog());
    }

    /** Succeeds only when the driver exits with status 0 and every job that it submitted has committed. */
    @Override
    public DriverResult run(Driver driver) throws InterruptedException {
        try {
            CompletionMarker marker = new CompletionMarker(this, driver);
            if (options.mode() == RunOptions.Mode.RESUME && marker.validateOrDelete()) {
                return DriverResult.SUCCESS;
            }
            DriverSession session = new DriverSession(this, driver);
            DriverResult result = session.finish(driver.run(session));
            if (result.isSuccess() && !options.runId().isEmpty()) {
                marker.writeIfNeeded(session);
            }
            return result;
        } catch (IOException e) {
            return DriverResult.fromException(e);
        }
    }

    /** Returns when the job has ended, or after a wait that grows with the number of jobs being polled. */
    JobReport waitForJob(long jobId) throws IOException {
        long waitMillis = (long) activePollCount.incrementAndGet() * POLL_WAIT_MILLIS_PER_JOB;
        try {
            return jobs.waitForJob(
                    jobId, Duration.ofMillis(Math.clamp(waitMillis, MIN_POLL_WAIT_MILLIS, MAX_POLL_WAIT_MILLIS)));
        } finally {
            activePollCount.decrementAndGet();
        }
    }

    RunOptions getOptions() {
        return options;
    }

    JobListener getListener() {
        return listener;
    }

    StorageClient getStorage() {
        return storage;
    }

    JobClient getJobs() {
        return jobs;
    }

    FileSystem getFiles() {
        return files;
    }

    ContentUploader getUploader() {
        return uploader;
    }

    SplitCache getSplitCache() {
        return splits;
    }

    RowLayouts getRowLayouts() {
        return rowLayouts;
    }

    /** Identifies this command within its run. */
    public RunClient getClient() {
        return client;
    }

    /** What the results of all jobs depend on, apart from their own code, settings and input. */
    String getPlatform() {
        return platform;
    }
}
