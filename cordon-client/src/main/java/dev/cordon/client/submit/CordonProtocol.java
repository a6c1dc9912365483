package dev.cordon.client.submit;

import dev.cordon.protocol.job.CounterValue;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.reference.TasklessProtocol;
import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapreduce.Counters;
import org.apache.hadoop.mapreduce.JobID;
import org.apache.hadoop.mapreduce.JobPriority;
import org.apache.hadoop.mapreduce.JobStatus;
import org.apache.hadoop.mapreduce.MRJobConfig;
import org.apache.hadoop.security.Credentials;
import org.jspecify.annotations.Nullable;

/** Hadoop's client protocol over one driver's session. A driver sees only the jobs that it submitted. */
final class CordonProtocol extends TasklessProtocol {
    private final DriverSession session;
    private final Configuration configuration;

    CordonProtocol(DriverSession session, Configuration configuration) {
        this.session = session;
        this.configuration = configuration;
    }

    @Override
    public JobID getNewJobID() throws IOException {
        return session.createJobId(configuration);
    }

    @Override
    public JobStatus submitJob(JobID jobId, String submitDirectory, Credentials credentials) throws IOException {
        String directory = new Path(submitDirectory).toUri().getPath();
        return new ReportedStatus(jobId, session.submitJob(jobId, directory, configuration, credentials));
    }

    @Override
    public @Nullable JobStatus getJobStatus(JobID jobId) throws IOException {
        if (!session.getReports().containsKey(jobId)) {
            return null;
        }
        return new ReportedStatus(jobId, session.pollJob(jobId));
    }

    @Override
    public Counters getJobCounters(JobID jobId) throws IOException {
        // waitForCompletion(true) fetches the counters only to log them.
        if (!DriverCallers.include("monitorAndPrintJob")) {
            session.getKnowledge().recordDataRead();
        }
        Counters counters = new Counters();
        for (CounterValue counter : session.getLastReport(jobId).getCountersList()) {
            counters.findCounter(counter.getGroup(), counter.getName()).setValue(counter.getValue());
        }
        return counters;
    }

    @Override
    public void killJob(JobID jobId) throws IOException {
        session.checkRunning();
        session.getCluster().getJobs().killJob(session.getLastReport(jobId).getId());
    }

    @Override
    public void setJobPriority(JobID jobId, String priorityName) throws IOException {
        int priority = switch (priorityName) {
            case "VERY_HIGH" -> 2;
            case "HIGH" -> 1;
            case "NORMAL", "DEFAULT", "UNDEFINED_PRIORITY" -> 0;
            case "LOW" -> -1;
            case "VERY_LOW" -> -2;
            default -> Integer.parseInt(priorityName);
        };
        session.getCluster()
                .getJobs()
                .setJobPriority(session.getLastReport(jobId).getId(), priority);
    }

    @Override
    public JobStatus[] getAllJobs() {
        return session.getReports().entrySet().stream()
                .map(job -> new ReportedStatus(job.getKey(), job.getValue()))
                .toArray(JobStatus[]::new);
    }

    @Override
    public String getFilesystemName() {
        return DriverFileSystem.ROOT_URI.toString();
    }

    @Override
    public String getSystemDir() {
        return getStagingAreaDir();
    }

    @Override
    public String getStagingAreaDir() {
        return DriverFileSystem.ROOT_URI.getScheme() + ":" + StagingArea.ROOT;
    }

    /** A subclass, because Hadoop's setters are protected. */
    private static final class ReportedStatus extends JobStatus {
        ReportedStatus(JobID jobId, JobReport report) {
            super(
                    jobId,
                    1,
                    (float) report.getMapProgress(),
                    (float) report.getReduceProgress(),
                    0,
                    convertState(report),
                    JobPriority.NORMAL,
                    report.getUser(),
                    report.getName(),
                    // Cluster.getJob needs a path here, and reads no settings from a file that is not local.
                    StagingArea.ROOT + "/" + jobId + "/" + MRJobConfig.JOB_CONF_FILE,
                    "");
            setFailureInfo(report.getFailure());
            setStartTime(report.getSubmittedMillis());
            if (isJobComplete()) {
                setFinishTime(report.getSubmittedMillis() + Math.round(report.getElapsedSeconds() * 1000));
            }
        }

        private static State convertState(JobReport report) {
            return switch (report.getState()) {
                case JOB_STATE_RUNNING -> State.RUNNING;
                case JOB_STATE_SUCCEEDED -> State.SUCCEEDED;
                case JOB_STATE_KILLED -> State.KILLED;
                case JOB_STATE_FAILED, UNRECOGNIZED -> State.FAILED;
            };
        }
    }
}
