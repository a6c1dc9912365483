package dev.cordon.client.submit;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.cordon.client.driver.Driver;
import dev.cordon.client.driver.ExternalAccesses;
import dev.cordon.protocol.job.JobReport;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Collection;
import java.util.Properties;
import org.apache.hadoop.fs.Path;

/**
 * A cluster file that says that a driver has succeeded in a run, with the state of all that it and its tasks read and
 * wrote. While those states hold, a resume skips the driver together with its jobs.
 */
record CompletionMarker(ClusterRunner runner, Driver driver) {
    private static final String IDENTITY = "identity";
    private static final String CLUSTER_PREFIX = "cluster ";
    private static final String EXTERNAL_PREFIX = "external ";

    /** Deletes an outdated marker, so that it cannot count again while a job of the next attempt may still commit. */
    boolean validateOrDelete() throws IOException {
        Properties states = new Properties();
        try (InputStream marker = runner.getFiles().open(getPath())) {
            states.load(marker);
        } catch (FileNotFoundException e) {
            return false;
        }
        for (String key : states.stringPropertyNames()) {
            if (!readState(key).equals(states.getProperty(key))) {
                runner.getFiles().delete(getPath(), false);
                return false;
            }
        }
        return true;
    }

    /**
     * Calling a driver of one job again is the surest check of its inputs, unless that repeats side effects. A chain may delete its
     * intermediate output, after which its stages cannot be matched one by one.
     */
    void writeIfNeeded(DriverSession session) throws IOException {
        ExternalAccesses external = session.getExternalAccesses();
        // What the driver read may have changed. But after a command its jobs would repeat effects that it may not have
        // undone.
        Collection<JobReport> jobs = session.getReports().values();
        boolean hasExternalJob = jobs.stream().anyMatch(JobReport::getWroteExternally);
        // A chain that deletes its intermediate output cannot find its last job again, which would add its rows twice.
        boolean appends = hasExternalJob && !external.mayHaveDeleted() && jobs.size() > 1;
        // Nor can a driver that has archived its input, or has replaced it with its result, compute that result again.
        boolean runsOnce =
                appends || (session.hasChangedFiles() && session.getInputs().hasChangedInput());
        boolean isSkippable = external.hasUnverifiableRead()
                ? external.hasRunCommand() && hasExternalJob
                : external.hasWritten()
                        || jobs.size() != 1
                        || session.hasUnrepeatableChange()
                        || (session.hasChangedFiles() && !jobs.stream().allMatch(JobReport::getSideEffectFree));
        if (!runsOnce && !isSkippable) {
            return;
        }
        for (JobReport job : session.getReports().values()) {
            session.getInputs().recordTaskAccesses(job.getId());
        }
        Properties states = new Properties();
        states.setProperty(IDENTITY, readState(IDENTITY));
        session.getInputs().listStates().forEach((key, state) -> states.setProperty(CLUSTER_PREFIX + key, state));
        external.listStates(!runsOnce).forEach((key, state) -> states.setProperty(EXTERNAL_PREFIX + key, state));
        try (OutputStream marker = runner.getFiles().create(getPath())) {
            states.store(marker, null);
        }
    }

    private String readState(String key) throws IOException {
        if (key.startsWith(CLUSTER_PREFIX)) {
            return DriverInputs.readState(runner.getStorage().catalog(), key.substring(CLUSTER_PREFIX.length()));
        }
        if (key.startsWith(EXTERNAL_PREFIX)) {
            return ExternalAccesses.readState(key.substring(EXTERNAL_PREFIX.length()));
        }
        return computeDriverKey();
    }

    String computeDriverKey() throws IOException {
        Hasher hasher = Hashing.sha256().newHasher();
        hasher.putUnencodedChars(
                runner.getUploader().uploadLocalJar(driver.jar().getCopy()));
        hasher.putUnencodedChars(runner.getPlatform() + '\0' + driver.className());
        driver.arguments().forEach(argument -> hasher.putUnencodedChars('\0' + argument));
        return hasher.hash().toString();
    }

    private Path getPath() {
        return new Path(
                RunOptions.RUNS_DIRECTORY + "/" + runner.getOptions().runId(),
                Hashing.sha256().hashUnencodedChars(driver.name()).toString());
    }
}
