package dev.cordon.client.submit;

import dev.cordon.protocol.catalog.PathState;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.job.JobState;
import dev.cordon.protocol.run.DriverCall;
import dev.cordon.protocol.run.PathChange;
import dev.cordon.storage.CatalogClient;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Completes the records of the calls whose command ended before it could store what their tasks had changed. */
final class InterruptedCalls {
    private InterruptedCalls() {}

    /** {@code jobs} are those of the run. No driver of this command may have started. */
    static void recordTaskChanges(CallJournal journal, List<JobReport> jobs, CatalogClient catalog) throws IOException {
        Map<String, DriverCall> lastCallsByDriver = new HashMap<>();
        journal.listCalls().forEach(call -> lastCallsByDriver.putIfAbsent(call.getDriverName(), call));
        for (JobReport job : jobs) {
            String driverName = getDriverName(job);
            DriverCall call = lastCallsByDriver.getOrDefault(driverName, DriverCall.getDefaultInstance());
            boolean hasSucceeded = job.getState() == JobState.JOB_STATE_SUCCEEDED;
            if (call.getEnded() || !(hasSucceeded || job.getState() == JobState.JOB_STATE_RUNNING)) {
                continue;
            }
            DriverCall.Builder record = DriverCall.newBuilder().setDriverName(driverName);
            Set<String> inputTrees = Set.copyOf(job.getInputPathsList());
            for (PathState state : catalog.listJobPathStates(job.getId())) {
                if (state.hasOldState()) {
                    PathChange change =
                            CallRecorder.createChange(state.getPath(), state.getOldState(), PathStates.UNKNOWN);
                    record.addChanges(change);
                    if (hasSucceeded && state.getOldState() > 0 && PathStates.isWithin(state.getPath(), inputTrees)) {
                        record.addReplacedInputs(change);
                    }
                }
            }
            if (record.getChangesList().stream().anyMatch(change -> change.getOldState() > 0)) {
                if (record.getReplacedInputsCount() > 0 && !job.getOutputPath().isEmpty()) {
                    record.addOutputPaths(job.getOutputPath());
                }
                journal.writeRecord(
                        record.setCallId(call.getCallId() != 0 ? call.getCallId() : journal.createSequence()));
                lastCallsByDriver.put(driverName, record.build());
            }
        }
    }

    static String getDriverName(JobReport job) {
        return job.getStageName().replaceFirst("/[^/]*$", "");
    }
}
