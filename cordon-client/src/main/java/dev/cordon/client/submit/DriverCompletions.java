package dev.cordon.client.submit;

import com.google.protobuf.ByteString;
import dev.cordon.client.driver.ExternalAccesses;
import dev.cordon.client.driver.OutputTables;
import dev.cordon.protocol.DeflatedMessages;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.run.DriverCompletion;
import java.io.IOException;
import java.util.Collection;
import java.util.stream.Collectors;

/** Describes a driver that has succeeded, so that {@link ResumePlanner} can tell whether to call it again. */
final class DriverCompletions {
    private DriverCompletions() {}

    /**
     * Calling a driver of one job again is the surest check of its inputs, unless that repeats side effects. A chain may delete its
     * intermediate output, after which its stages cannot be matched one by one.
     */
    static ByteString encodeCompletion(DriverSession session) throws IOException {
        ExternalAccesses external = session.getExternalAccesses();
        Collection<JobReport> jobs = session.getReports().values();
        boolean hasExternalJob = jobs.stream().anyMatch(JobReport::getWroteExternally);
        // A chain that deletes its intermediate output cannot find its last job again, which would add its rows twice.
        boolean appends = hasExternalJob && !external.getSqlChanges().mayHaveDeleted() && jobs.size() > 1;
        // Nor can a driver that has archived its input, or has replaced it with its result, compute that result again.
        boolean runsOnce = appends
                || external.getReloadGuard().hasDrainedOwnTable()
                || (session.hasChangedFiles() && session.getInputs().hasChangedInput());
        // What the driver read may have changed. But after a command its jobs would repeat effects that it may not have
        // undone.
        boolean isSkippable = external.hasUnverifiableRead()
                ? external.hasRunCommand() && hasExternalJob
                : external.hasWritten()
                        || jobs.size() != 1
                        || session.hasUnrepeatableChange()
                        || (session.hasChangedFiles() && !jobs.stream().allMatch(JobReport::getSideEffectFree));
        DriverCompletion.Builder completion = DriverCompletion.newBuilder();
        external.getReloadGuard()
                .describeCopies(
                        completion,
                        jobs.stream()
                                .map(job -> OutputTables.removeSchema(
                                        job.getOutputTable().getName()))
                                .collect(Collectors.toSet()));
        return DeflatedMessages.deflate(completion
                .setDriverKey(session.getRunner().computeDriverKey(session.getDriver()))
                .putAllClusterStates(session.getInputs().listStates())
                .putAllExternalStates(external.listStates())
                .setSkippable(runsOnce || isSkippable)
                .setRunsOnce(runsOnce)
                .setHasUnverifiableRead(external.hasUnverifiableRead())
                .setHasRunCommand(external.hasRunCommand())
                .setChangedFiles(session.hasChangedFiles())
                .build());
    }
}
