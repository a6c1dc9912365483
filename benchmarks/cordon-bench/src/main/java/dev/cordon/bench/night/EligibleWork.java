package dev.cordon.bench.night;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The map CPU time, trusted-only or on Hadoop, of mappers that, by their labels, compute with no withheld column.
 *
 * @param outsideSeconds the part of it whose rows a hybrid night mapped in the untrusted pool
 */
record EligibleWork(double seconds, double outsideSeconds) {
    static EligibleWork measure(List<Workload.Run> runs, NightResult trustedOnly, NightResult hybrid) {
        Map<String, Double> outsideRowsByStage = hybrid.jobs().stream()
                .collect(Collectors.toMap(
                        NightResult::getStageName,
                        job -> job.path("rows_mapped_untrusted").asDouble(),
                        Double::sum));
        double seconds = 0;
        double outsideSeconds = 0;
        for (JsonNode job : trustedOnly.jobs()) {
            String stage = NightResult.getStageName(job);
            double eligibleShare = computeEligibleShare(Workload.findRun(runs, stage), job);
            double outsideShare = outsideRowsByStage.getOrDefault(stage, 0.0)
                    / Math.max(1, job.path("rows_mapped_trusted").asDouble());
            double mapSeconds = job.path("cpu_seconds_trusted_map").asDouble();
            seconds += mapSeconds * eligibleShare;
            outsideSeconds += mapSeconds * Math.min(eligibleShare, outsideShare);
        }
        return new EligibleWork(seconds, outsideSeconds);
    }

    /**
     * Measures by Hadoop's map CPU time, which no release's overheads distort. Each of a run's tables counts equally, and
     * only its stages that read a table count toward the share outside.
     */
    static EligibleWork measureOnHadoop(
            List<Workload.Run> runs, Map<String, HadoopOracle.Result> hadoopResults, NightResult hybrid) {
        double seconds = 0;
        double outsideSeconds = 0;
        for (Workload.Run run : runs) {
            List<JsonNode> stages = hybrid.jobs().stream()
                    .filter(job -> Workload.findRun(runs, NightResult.getStageName(job))
                            .equals(run))
                    .filter(job -> computeEligibleShare(run, job) > 0)
                    .toList();
            double eligibleShare = requireNonNull(run.eligibleTables()).values().stream()
                    .mapToInt(isEligible -> isEligible ? 1 : 0)
                    .average()
                    .orElse(0);
            double mapSeconds =
                    requireNonNull(hadoopResults.get(run.name())).cost().mapSeconds();
            seconds += mapSeconds * eligibleShare;
            outsideSeconds +=
                    mapSeconds * Math.min(eligibleShare, NightResult.computeRowShare(stages, "rows_mapped_untrusted"));
        }
        return new EligibleWork(seconds, outsideSeconds);
    }

    /** A report does not divide a join's time between its inputs, so each input counts equally. */
    private static double computeEligibleShare(Workload.Run run, JsonNode job) {
        Map<String, Boolean> eligibleTables = requireNonNull(run.eligibleTables());
        return job.path("input_paths")
                .valueStream()
                .map(path -> path.asText().replaceFirst("^.*?/data/([^/]+).*", "$1"))
                .mapToInt(table -> eligibleTables.getOrDefault(table, false) ? 1 : 0)
                .average()
                .orElse(0);
    }
}
