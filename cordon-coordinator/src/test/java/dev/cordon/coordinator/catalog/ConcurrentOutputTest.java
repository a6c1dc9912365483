package dev.cordon.coordinator.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.protocol.catalog.SetModifiedTime;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.files.OutputKind;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.job.JobState;
import dev.cordon.protocol.job.OutputRule;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A job's commit to a directory that another writer has changed since the submission. */
class ConcurrentOutputTest {
    private final CatalogDriver driver = new CatalogDriver();

    @ParameterizedTest
    @CsvSource({"created, OUTPUT_KIND_FILE", "replaced, OUTPUT_KIND_FILE", "replaced, OUTPUT_KIND_DELETION"})
    void commitAfterAStaleLookupFailsAndChangesNothing(String name, OutputKind kind) {
        long jobId = submitJobBeforeOtherWrites();
        List<FileEntry> expectedFiles = driver.listFiles();

        JobReport report = commitEntry(jobId, name, kind, true);

        assertThat(report.getState()).isEqualTo(JobState.JOB_STATE_FAILED);
        assertThat(report.getFailure()).contains("another writer has written /table/" + name);
        assertThat(driver.listFiles()).isEqualTo(expectedFiles);
    }

    @ParameterizedTest
    @CsvSource({"created, false", "unchanged, true", "unused, true", "_SUCCESS, true"})
    void commitWithoutAStaleLookupSucceeds(String name, boolean followsLookup) {
        JobReport report = commitEntry(submitJobBeforeOtherWrites(), name, OutputKind.OUTPUT_KIND_FILE, followsLookup);

        assertThat(report.getState()).isEqualTo(JobState.JOB_STATE_SUCCEEDED);
        assertThat(driver.getFile("/table/" + name, 0).getFollowsLookup()).isFalse();
    }

    @Test
    void commitReplacesAFileWhoseModificationTimeChanged() {
        long jobId = submitJobBeforeOtherWrites();
        driver.applyChange(driver.createChange()
                .setSetModifiedTime(
                        SetModifiedTime.newBuilder().setPath("/table/unchanged").setModifiedMillis(1000)));
        assertThat(driver.getFile("/table/unchanged", 0).getModifiedMillis()).isEqualTo(1000);

        JobReport report = commitEntry(jobId, "unchanged", OutputKind.OUTPUT_KIND_FILE, true);

        assertThat(report.getState()).isEqualTo(JobState.JOB_STATE_SUCCEEDED);
    }

    private long submitJobBeforeOtherWrites() {
        writeFiles("unchanged", "replaced");
        long jobId = driver.submitJob(driver.createJob("/table").setOutputRule(OutputRule.OUTPUT_RULE_ADD))
                .getJobReport()
                .getId();
        writeFiles("created", "replaced", "_SUCCESS");
        return jobId;
    }

    private void writeFiles(String... names) {
        for (String name : names) {
            driver.replaceFiles(driver.createFile("/table/" + name, ""));
        }
    }

    private JobReport commitEntry(long jobId, String name, OutputKind kind, boolean followsLookup) {
        FileEntry entry = driver.createFile(name, "").toBuilder()
                .setOutputKind(kind)
                .setFollowsLookup(followsLookup)
                .build();
        return driver.endJob(jobId, JobState.JOB_STATE_SUCCEEDED, entry).getJobReport();
    }
}
