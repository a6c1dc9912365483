package dev.cordon.client.submit;

import dev.cordon.client.JobClient;
import dev.cordon.client.driver.CommandChannel;
import dev.cordon.client.driver.Driver;
import dev.cordon.client.driver.DriverScope;
import dev.cordon.protocol.catalog.RunClient;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.storage.StorageClient;
import dev.cordon.storage.hadoop.AccessListener;
import dev.cordon.storage.hadoop.CordonFileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hadoop.fs.FileSystem;

/** The connections, uploads and caches that the drivers of one JVM share. Thread-safe. */
final class ClusterClient {
    private static final int MIN_POLL_WAIT_MILLIS = 2_000;
    /** A longer wait would delay the news of why a job waits. */
    private static final int MAX_POLL_WAIT_MILLIS = 30_000;

    private static final int POLL_WAIT_MILLIS_PER_JOB = 150;

    private final Path directory;
    private final RunOptions options;
    private final RunClient client;
    private final String platform;
    private final StorageClient storage;
    private final JobClient jobs;
    private final FileSystem files;
    private final ContentUploader uploader;
    private final RowLayouts rowLayouts;
    private final SplitCache splits;
    private final AtomicInteger activePollCount = new AtomicInteger();

    private record SessionFactory(String directory, RunOptions options, RunClient client)
            implements DriverScope.Factory {
        @Override
        public DriverScope openScope(Driver driver, CommandChannel command) throws IOException {
            return new DriverSession(
                    new ClusterClient(Transport.open(Path.of(directory)), options, client),
                    driver,
                    command.createProxy(CallSupervisor.class));
        }
    }

    ClusterClient(Transport transport, RunOptions options, RunClient client) throws IOException {
        this.options = options;
        this.client = client;
        directory = transport.getConfig().directory();
        platform = transport.getConfig().regionalSettings().toString();
        StorageClient shared = StorageClient.createForDrivers(transport);
        storage = options.runId().isEmpty()
                ? shared
                : new StorageClient(shared.catalog().getRunView(client), shared.blobs());
        jobs = new JobClient(transport.getCoordinator());
        files = CordonFileSystem.create(storage, AccessListener.NONE);
        uploader = new ContentUploader(files, storage.catalog(), ContentUploader.RENEWAL_AGE);
        rowLayouts = new RowLayouts(storage.catalog());
        splits = new SplitCache(storage.catalog());
    }

    /** For a driver's own process, which then acts as the same client of the run. */
    DriverScope.Factory createSessionFactory() {
        return new SessionFactory(directory.toAbsolutePath().toString(), options, client);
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

    /** Identifies the command within its run. */
    RunClient getClient() {
        return client;
    }

    /** What the results of all jobs depend on, apart from their own code, settings and input. */
    String getPlatform() {
        return platform;
    }
}
