package dev.cordon.reference;

import com.google.common.io.Files;
import dev.cordon.jvm.Deprecations;
import java.io.File;
import java.io.IOException;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileUtil;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapreduce.Counters;
import org.apache.hadoop.mapreduce.JobID;
import org.apache.hadoop.mapreduce.JobPriority;
import org.apache.hadoop.mapreduce.JobStatus;
import org.apache.hadoop.security.Credentials;
import org.apache.hadoop.util.StringUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Runs each job inside {@link #submitJob}, so a driver's first status poll finds it complete. */
final class ReferenceProtocol extends TasklessProtocol {
    /** Keeps the staging directories of different JVMs apart. */
    private static final String CLUSTER_ID =
            "reference" + ThreadLocalRandom.current().nextLong(Long.MAX_VALUE);

    private static final AtomicInteger JOB_NUMBER = new AtomicInteger();

    private record Result(JobStatus status, Counters counters) {}

    /** A driver may look a job up through another {@code Cluster}, which has another protocol. */
    private static final Map<JobID, Result> RESULTS = new ConcurrentHashMap<>();

    private final Queue<JobStatus> submittedJobs = new ConcurrentLinkedQueue<>();
    private final String stagingDirectory;

    ReferenceProtocol(Configuration configuration) {
        stagingDirectory = new File(configuration.get("hadoop.tmp.dir"), "reference-staging").getAbsolutePath();
    }

    @Override
    public JobID getNewJobID() {
        return new JobID(CLUSTER_ID, JOB_NUMBER.incrementAndGet());
    }

    @Override
    public JobStatus submitJob(JobID jobId, String submitDirectory, Credentials credentials) throws IOException {
        File directory = new File(new Path(submitDirectory).toUri().getPath());
        try {
            JobConf configuration = new JobConf(new Path(new File(directory, "job.xml").toURI()));
            Deprecations.copyDeprecatedSettings(Files.asByteSource(new File(directory, "job.xml")), configuration);
            configuration.setCredentials(credentials);
            Counters counters = new Counters();
            String failure = "";
            try {
                new ReferenceJob(jobId, configuration, directory, counters).runJob();
            } catch (Exception | Error e) {
                // Errors too: a missing class or a stack overflow in job code fails that job alone.
                failure = StringUtils.stringifyException(e);
                LoggerFactory.getLogger(ReferenceProtocol.class)
                        .error("Job '{}' failed", configuration.getJobName(), e);
                counters = new Counters();
            }
            JobStatus status = new FinalStatus(jobId, configuration, new File(directory, "job.xml"), failure);
            RESULTS.put(jobId, new Result(status, counters));
            submittedJobs.add(status);
            return status;
        } finally {
            FileUtil.fullyDelete(directory);
        }
    }

    @Override
    public @Nullable JobStatus getJobStatus(JobID jobId) {
        Result result = RESULTS.get(jobId);
        return result == null ? null : result.status();
    }

    @Override
    public @Nullable Counters getJobCounters(JobID jobId) {
        Result result = RESULTS.get(jobId);
        return result == null ? null : result.counters();
    }

    @Override
    public JobStatus[] getAllJobs() {
        return submittedJobs.toArray(JobStatus[]::new);
    }

    @Override
    public String getSystemDir() {
        return stagingDirectory;
    }

    @Override
    public String getStagingAreaDir() {
        return stagingDirectory;
    }

    /** A subclass, because Hadoop's setter of the failure text is protected. */
    private static final class FinalStatus extends JobStatus {
        FinalStatus(JobID jobId, JobConf configuration, File jobFile, String failure) {
            super(
                    jobId,
                    1,
                    1,
                    1,
                    1,
                    failure.isEmpty() ? State.SUCCEEDED : State.FAILED,
                    JobPriority.NORMAL,
                    configuration.getUser(),
                    configuration.getJobName(),
                    jobFile.getPath(),
                    "");
            setFailureInfo(failure);
        }
    }
}
