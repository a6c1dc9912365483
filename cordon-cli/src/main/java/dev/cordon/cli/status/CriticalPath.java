package dev.cordon.cli.status;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.graph.Traverser;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.run.DriverStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Finds the chain of jobs that ends last in a run. Each job of it waited for the one before. */
public final class CriticalPath {
    private static final Comparator<JobReport> END_ORDER = Comparator.comparingLong(JobTotals::getEndMillis);

    private CriticalPath() {}

    /** In the order of submission. Among running jobs, the one that has made the least progress counts as the last. */
    public static List<JobReport> listJobs(RunSummary summary) {
        ListMultimap<String, JobReport> jobsByDriver = summary.indexJobsByDriver();
        Map<String, DriverStatus> driversByName =
                Maps.uniqueIndex(summary.run().getDriversList(), DriverStatus::getName);
        Traverser<String> dependencies = Traverser.forGraph(name -> driversByName
                .getOrDefault(name, DriverStatus.getDefaultInstance())
                .getAfterList());
        List<JobReport> path = new ArrayList<>();
        Optional<JobReport> next = summary.listRunningJobs().stream()
                .min(Comparator.comparingDouble(JobTotals::getProgress))
                .or(() -> summary.jobs().stream().max(END_ORDER));
        while (next.orElse(null) instanceof JobReport job) {
            path.addFirst(job);
            List<JobReport> candidates = new ArrayList<>();
            dependencies
                    .breadthFirst(RunSummary.getDriverName(job))
                    .forEach(name -> candidates.addAll(jobsByDriver.get(name)));
            next = candidates.stream()
                    .filter(earlier -> earlier.getId() < job.getId()
                            && JobTotals.getEndMillis(earlier) <= job.getSubmittedMillis())
                    .max(END_ORDER);
        }
        return path;
    }
}
