package dev.cordon.bench.night;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * One run of the night.
 *
 * @param makespanSeconds from the first submission to the last commit
 * @param commandSeconds the whole {@code cordon batch} command
 * @param trustedCpuSeconds of every trusted process on a local cluster; of the jobs' tasks on any other
 * @param jobs the report of each stage
 * @param wrongFiles output files that differ from the reference
 */
public record NightResult(
        String placement,
        double makespanSeconds,
        double commandSeconds,
        double trustedCpuSeconds,
        double untrustedCpuSeconds,
        long linkBytesToUntrusted,
        long linkBytesToTrusted,
        int checkedFileCount,
        List<String> wrongFiles,
        List<JsonNode> jobs) {

    NightResult withCheck(int fileCount, List<String> differingFiles) {
        return new NightResult(
                placement,
                makespanSeconds,
                commandSeconds,
                trustedCpuSeconds,
                untrustedCpuSeconds,
                linkBytesToUntrusted,
                linkBytesToTrusted,
                fileCount,
                differingFiles,
                jobs);
    }

    static double computeMakespanSeconds(List<JsonNode> jobs) {
        double first = Double.MAX_VALUE;
        double last = 0;
        for (JsonNode job : jobs) {
            double submitted = job.path("submitted_millis").asLong() / 1e3;
            first = Math.min(first, submitted);
            last = Math.max(last, submitted + job.path("elapsed_seconds").asDouble());
        }
        return last - first;
    }

    static double sum(List<JsonNode> jobs, String key) {
        return jobs.stream().mapToDouble(job -> job.path(key).asDouble()).sum();
    }

    /** The share of the mappers' input records that the count {@code key} holds. */
    static double computeRowShare(List<JsonNode> jobs, String key) {
        double rowCount =
                sum(jobs, "rows_reused") + sum(jobs, "rows_mapped_trusted") + sum(jobs, "rows_mapped_untrusted");
        return sum(jobs, key) / Math.max(1, rowCount);
    }

    /** The stage's output path below the night's output directory, which identifies it between runs. */
    static String getStageName(JsonNode job) {
        return getStageName(job.path("output_path").asText());
    }

    public static String getStageName(String outputPath) {
        return outputPath.replaceFirst("^.*?/out/[^/]+/", "");
    }

    /**
     * The larger of two times, both from {@code trustedOnly}'s CPU time: all of it over every core, and the part that
     * may not leave over the trusted cores.
     */
    static double computeRooflineSeconds(
            NightResult trustedOnly, double insideSeconds, int trustedCoreCount, int untrustedCoreCount) {
        return Math.max(
                trustedOnly.trustedCpuSeconds / (trustedCoreCount + untrustedCoreCount),
                insideSeconds / trustedCoreCount);
    }

    /**
     * For a night without labels, the part of {@code trustedOnly}'s CPU time that may not leave: each job's share of
     * deferred rows in this run, or all of a job that gave a reason for mapping nothing outside.
     */
    double estimateInsideSeconds(NightResult trustedOnly) {
        Map<String, Double> cpuSecondsByStage = trustedOnly.jobs.stream()
                .collect(Collectors.toMap(
                        NightResult::getStageName,
                        job -> job.path("cpu_seconds_trusted").asDouble(),
                        Double::sum));
        double insideSeconds = 0;
        for (JsonNode job : jobs) {
            double deferred = job.path("rows_deferred").asDouble();
            double outside = job.path("rows_mapped_untrusted").asDouble();
            double share = outside + deferred > 0
                    ? deferred / (outside + deferred)
                    : job.path("link_bytes_to_trusted").asLong() == 0
                                    && !job.path("placement_reasons").isEmpty()
                            ? 1
                            : 0;
            insideSeconds += share * cpuSecondsByStage.getOrDefault(getStageName(job), 0.0);
        }
        return insideSeconds;
    }
}
