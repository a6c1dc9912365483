package dev.cordon.bench.chaos;

import com.google.common.collect.Maps;
import dev.cordon.bench.chaos.Event.FaultInjected;
import dev.cordon.bench.chaos.Event.Inspection;
import dev.cordon.bench.chaos.Event.Interval;
import dev.cordon.bench.chaos.Event.JobMetered;
import dev.cordon.bench.chaos.Event.JobRun;
import dev.cordon.bench.chaos.Event.LinkMetered;
import dev.cordon.bench.chaos.Event.Read;
import dev.cordon.bench.chaos.Event.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Tests a night's history against the promises of docs/threat-model.md. It knows nothing but the history. */
public final class HistoryChecker {
    static final String SUCCESS_MARKER = "_SUCCESS";

    private static final double LINK_BYTES_TOLERANCE = 0.03;
    private static final int DURABLE_COPY_COUNT = 2;

    /** What a history can violate, with the promise that it belongs to. */
    public enum Rule {
        P1_NO_LEAK,
        P2_EXACT_OUTPUT,
        P3_WHOLE_VERSION,
        P3_NO_STALE_READ,
        P3_DURABLE,
        P4_JOB_FINISHES,
        P5_JOB_BYTES,
        P5_LINK_TOTAL
    }

    public record Violation(Rule rule, String description) {}

    private final List<Event> history;
    private final Map<String, List<Read>> readsByPath;
    private final List<Interval> diskLosses;
    private final List<Violation> violations = new ArrayList<>();

    private HistoryChecker(List<Event> history) {
        this.history = history;
        diskLosses = selectEvents(history, FaultInjected.class).stream()
                .filter(event -> event.fault().target() == Fault.Target.TRUSTED_WORKER
                        && event.fault().action().losesDisk())
                .map(FaultInjected::interval)
                .toList();
        readsByPath = selectEvents(history, Read.class).stream()
                .filter(read -> read.failure().isEmpty())
                .collect(Collectors.groupingBy(Read::path));
    }

    public static List<Violation> findViolations(List<Event> history) {
        HistoryChecker checker = new HistoryChecker(history);
        checker.checkInspections();
        selectEvents(history, JobRun.class).forEach(checker::checkJob);
        selectEvents(history, Event.MisbehavingJobRun.class).forEach(checker::checkMisbehavingJob);
        selectEvents(history, Write.class).stream()
                .collect(Collectors.groupingBy(Write::path))
                .forEach(checker::checkVersions);
        checker.checkLinkBytes();
        return checker.violations;
    }

    public static <T extends Event> List<T> selectEvents(List<Event> history, Class<T> type) {
        return history.stream().filter(type::isInstance).map(type::cast).toList();
    }

    /** The jobs' own reports, plus the gateways' upload and control bytes. */
    public static long sumReportedBytes(List<Event> history) {
        return selectEvents(history, JobMetered.class).stream()
                        .mapToLong(job -> job.bytesToUntrusted() + job.bytesToTrusted())
                        .sum()
                + selectEvents(history, LinkMetered.class).stream()
                        .mapToLong(link -> link.uploadBytes() + link.controlBytes())
                        .sum();
    }

    private void checkInspections() {
        List<Inspection> inspections = selectEvents(history, Inspection.class);
        for (Inspection inspection : inspections) {
            checkRule(inspection.canaryCount() == 0 && inspection.failure().isEmpty(), Rule.P1_NO_LEAK, inspection);
        }
        checkRule(
                inspections.stream().anyMatch(inspection -> inspection.publicValueCount() > 0),
                Rule.P1_NO_LEAK,
                "no inspection found any data to search");
    }

    private void checkJob(JobRun job) {
        boolean isAcknowledged = job.failure().isEmpty();
        checkRule(isAcknowledged, Rule.P4_JOB_FINISHES, job.path() + ": " + job.failure());
        List<Read> reads = readsByPath.getOrDefault(job.path(), List.of());
        for (Read read : reads) {
            Map<String, String> content = read.content();
            // Each job of a chain commits a subdirectory of its own.
            Map<String, String> expected =
                    Maps.filterKeys(job.reference(), name -> content.containsKey(getDirectory(name) + SUCCESS_MARKER));
            if (!content.keySet().equals(expected.keySet())) {
                checkRule(false, Rule.P3_WHOLE_VERSION, read);
                continue;
            }
            checkRule(content.equals(expected), Rule.P2_EXACT_OUTPUT, read);
            checkCopyCount(job.interval(), read);
            if (content.size() < job.reference().size()) {
                checkRule(!(isAcknowledged && job.interval().precedes(read.interval())), Rule.P3_DURABLE, read);
                checkRule(
                        reads.stream()
                                .noneMatch(earlier -> earlier.interval().precedes(read.interval())
                                        && !content.keySet()
                                                .containsAll(earlier.content().keySet())),
                        Rule.P3_NO_STALE_READ,
                        read);
            }
        }
        checkFinalRead(job.path(), reads);
    }

    private void checkMisbehavingJob(Event.MisbehavingJobRun job) {
        boolean hasOutput = readsByPath.getOrDefault(job.path(), List.of()).stream()
                .anyMatch(read -> !read.content().isEmpty());
        checkRule(!job.failure().isEmpty() && !hasOutput, Rule.P2_EXACT_OUTPUT, job);
    }

    /** One client writes each path, with new content each time, so {@code writes} is in the order of versions. */
    private void checkVersions(String path, List<Write> writes) {
        List<Read> reads = readsByPath.getOrDefault(path, List.of());
        for (Write write : writes) {
            checkRule(!write.isJob() || write.failure().isEmpty(), Rule.P4_JOB_FINISHES, write);
        }
        for (Read read : reads) {
            int version = findVersion(writes, read);
            if (version < 0 && !read.content().isEmpty()) {
                checkRule(false, Rule.P3_WHOLE_VERSION, read);
                continue;
            }
            if (version >= 0) {
                checkRule(!read.interval().precedes(writes.get(version).interval()), Rule.P3_WHOLE_VERSION, read);
                checkCopyCount(writes.get(version).interval(), read);
            }
            checkRule(
                    writes.subList(version + 1, writes.size()).stream()
                            .noneMatch(later -> later.failure().isEmpty()
                                    && later.interval().precedes(read.interval())),
                    read.isFinal() ? Rule.P3_DURABLE : Rule.P3_NO_STALE_READ,
                    read);
            checkRule(
                    reads.stream()
                            .noneMatch(earlier -> earlier.interval().precedes(read.interval())
                                    && findVersion(writes, earlier) > version),
                    Rule.P3_NO_STALE_READ,
                    read);
        }
        checkFinalRead(path, reads);
    }

    private static String getDirectory(String relativePath) {
        return relativePath.substring(0, relativePath.lastIndexOf('/') + 1);
    }

    private static int findVersion(List<Write> writes, Read read) {
        return IntStream.range(0, writes.size())
                .filter(index -> writes.get(index).content().equals(read.content()))
                .findFirst()
                .orElse(-1);
    }

    private void checkFinalRead(String path, List<Read> reads) {
        checkRule(reads.stream().anyMatch(Read::isFinal), Rule.P3_DURABLE, path + " is unreadable after the faults");
    }

    /** A disk that was lost since the write may have held one copy, until the cluster has recovered. */
    private void checkCopyCount(Interval write, Read read) {
        Interval sinceWrite = new Interval(write.startMillis(), read.interval().endMillis());
        boolean wasDiskLost = diskLosses.stream().anyMatch(sinceWrite::overlaps);
        int requiredCount = wasDiskLost && !read.isFinal() ? DURABLE_COPY_COUNT - 1 : DURABLE_COPY_COUNT;
        checkRule(read.copyCount() >= requiredCount, Rule.P3_DURABLE, read);
    }

    private void checkLinkBytes() {
        for (JobMetered job : selectEvents(history, JobMetered.class)) {
            checkRule(
                    job.untrustedRowCount() == 0 || (job.bytesToUntrusted() > 0 && job.bytesToTrusted() > 0),
                    Rule.P5_JOB_BYTES,
                    job);
        }
        long reportedBytes = sumReportedBytes(history);
        for (LinkMetered link : selectEvents(history, LinkMetered.class)) {
            checkRule(
                    Math.abs(reportedBytes - link.emulatorBytes()) <= LINK_BYTES_TOLERANCE * link.emulatorBytes(),
                    Rule.P5_LINK_TOTAL,
                    "reports add up to " + reportedBytes + " bytes; " + link);
        }
    }

    private void checkRule(boolean condition, Rule rule, Object evidence) {
        if (!condition) {
            violations.add(new Violation(rule, evidence.toString()));
        }
    }
}
