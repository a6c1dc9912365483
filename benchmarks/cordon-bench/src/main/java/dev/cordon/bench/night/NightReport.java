package dev.cordon.bench.night;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.errorprone.annotations.FormatMethod;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** Prints the results of nights as text. */
public record NightReport(
        PrintWriter out,
        List<Workload.Run> runs,
        int trustedCoreCount,
        int untrustedCoreCount,
        double linkBitsPerSecond) {
    private static final int MAX_LISTED_FILES = 10;

    public void printNight(NightResult night) {
        double[] elapsed = night.jobs().stream()
                .mapToDouble(job -> job.path("elapsed_seconds").asDouble())
                .sorted()
                .toArray();
        double makespan = night.makespanSeconds();
        print(
                "%nPlacement %s: makespan %.1f s (command %.1f s), %d stages, median %.1f s, slowest %.1f s",
                night.placement(),
                makespan,
                night.commandSeconds(),
                elapsed.length,
                elapsed[elapsed.length / 2],
                elapsed[elapsed.length - 1]);
        print(
                "  CPU time: trusted %.1f s (%.0f%% of its workers' cores), untrusted %.1f s (%.0f%%)",
                night.trustedCpuSeconds(),
                100 * night.trustedCpuSeconds() / trustedCoreCount / makespan,
                night.untrustedCpuSeconds(),
                100 * night.untrustedCpuSeconds() / Math.max(1, untrustedCoreCount) / makespan);
        print(
                "  Link: %.2f MB to untrusted, %.2f MB to trusted (%.0f%% of its rate); the jobs report %.2f and %.2f MB",
                night.linkBytesToUntrusted() / 1e6,
                night.linkBytesToTrusted() / 1e6,
                100 * 8 * night.linkBytesToTrusted() / linkBitsPerSecond / makespan,
                NightResult.sum(night.jobs(), "link_bytes_to_untrusted") / 1e6,
                NightResult.sum(night.jobs(), "link_bytes_to_trusted") / 1e6);
        printClasses(night);
        if (night.wrongFiles().isEmpty()) {
            print("  All %d output files equal the reference.", night.checkedFileCount());
        } else {
            print(
                    "  WRONG: %d output files differ from the reference: %s",
                    night.wrongFiles().size(),
                    night.wrongFiles().stream().limit(MAX_LISTED_FILES).toList());
        }
    }

    /** Compares the median night of each placement with the median trusted-only night. */
    public void printComparison(List<NightResult> nights) {
        Map<String, List<NightResult>> nightsByPlacement = new TreeMap<>();
        nights.stream()
                .sorted(Comparator.comparingDouble(NightResult::makespanSeconds))
                .forEach(night -> nightsByPlacement
                        .computeIfAbsent(night.placement(), _ -> new ArrayList<>())
                        .add(night));
        List<NightResult> trustedNights = nightsByPlacement.get("trusted");
        print("");
        nightsByPlacement.forEach((placement, sorted) -> {
            NightResult median = sorted.get(sorted.size() / 2);
            print(
                    "%s: median %.1f s of %d runs (%.1f to %.1f)",
                    placement,
                    median.makespanSeconds(),
                    sorted.size(),
                    sorted.getFirst().makespanSeconds(),
                    sorted.getLast().makespanSeconds());
            if (trustedNights != null && !placement.equals("trusted")) {
                NightResult trustedOnly = trustedNights.get(trustedNights.size() / 2);
                double insideSeconds = median.estimateInsideSeconds(trustedOnly);
                if (runs.getFirst().eligibleTables() != null) {
                    EligibleWork eligible = EligibleWork.measure(runs, trustedOnly, median);
                    insideSeconds = NightResult.sum(trustedOnly.jobs(), "cpu_seconds_trusted") - eligible.seconds();
                    print(
                            "  %.1f%% of the map CPU time is eligible, and %.1f%% of that ran outside",
                            100 * eligible.seconds() / NightResult.sum(trustedOnly.jobs(), "cpu_seconds_trusted_map"),
                            100 * eligible.outsideSeconds() / eligible.seconds());
                }
                double roofline = NightResult.computeRooflineSeconds(
                        trustedOnly, insideSeconds, trustedCoreCount, untrustedCoreCount);
                print(
                        "  %.2f times as fast as trusted-only, with %.1f%% of its trusted CPU time; %.2f times the roofline of %.1f s",
                        trustedOnly.makespanSeconds() / median.makespanSeconds(),
                        100 * median.trustedCpuSeconds() / trustedOnly.trustedCpuSeconds(),
                        median.makespanSeconds() / roofline,
                        roofline);
            }
        });
    }

    private void printClasses(NightResult night) {
        Map<String, List<JsonNode>> jobsByClass = new TreeMap<>();
        for (JsonNode job : night.jobs()) {
            String jobClass =
                    Workload.findRun(runs, NightResult.getStageName(job)).group();
            jobsByClass.computeIfAbsent(jobClass, _ -> new ArrayList<>()).add(job);
        }
        print(
                "  %-25s %6s %9s %8s %11s %13s %8s",
                "Class", "Stages", "Combined", "Outside", "Trusted CPU", "Untrusted CPU", "Link MB");
        jobsByClass.forEach((jobClass, jobs) -> {
            double outside = NightResult.sum(jobs, "rows_mapped_untrusted");
            print(
                    "  %-25s %6d %9d %7.1f%% %9.1f s %11.1f s %8.2f",
                    jobClass,
                    jobs.size(),
                    jobs.stream()
                            .filter(job -> job.path("reducer_decomposed").asBoolean())
                            .count(),
                    100 * outside / Math.max(1, outside + NightResult.sum(jobs, "rows_mapped_trusted")),
                    NightResult.sum(jobs, "cpu_seconds_trusted"),
                    NightResult.sum(jobs, "cpu_seconds_untrusted"),
                    NightResult.sum(jobs, "link_bytes_to_trusted") / 1e6);
        });
    }

    @FormatMethod
    public void print(String format, Object... arguments) {
        out.println(String.format(Locale.ROOT, format, arguments));
        out.flush();
    }
}
