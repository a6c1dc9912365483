package dev.cordon.bench.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.bench.chaos.Event.FaultInjected;
import dev.cordon.bench.chaos.Event.Inspection;
import dev.cordon.bench.chaos.Event.Interval;
import dev.cordon.bench.chaos.Event.JobMetered;
import dev.cordon.bench.chaos.Event.JobRun;
import dev.cordon.bench.chaos.Event.LinkMetered;
import dev.cordon.bench.chaos.Event.Read;
import dev.cordon.bench.chaos.Event.Write;
import dev.cordon.bench.chaos.HistoryChecker.Rule;
import dev.cordon.ingest.testing.MemoryIngest;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Plants one defect at a time in a correct history. */
class HistoryCheckerTest {
    private static final Map<String, String> ABSENT = Map.of();
    private static final Map<String, String> OUTPUT = Map.of("part-r-00000", "total 10", "_SUCCESS", "");
    private static final Map<String, String> VERSION_1 = Map.of("first", "1", "second-1", "1");
    private static final Map<String, String> VERSION_2 = Map.of("first", "2", "second-2", "2");
    private static final Map<String, String> VERSION_3 = Map.of("first", "3", "second-3", "3");
    private static final Read FINAL_OUTPUT = new Read(new Interval(900, 901), "/out", OUTPUT, 3, true, "");
    private static final Read FINAL_VERSION = new Read(new Interval(900, 901), "/in", VERSION_2, 3, true, "");
    private static final Inspection INSPECTION = new Inspection("untrusted-1", 0, 100, "");
    private static final JobMetered JOB_BYTES = new JobMetered(1, 50, 100, 500);

    private final List<Event> history = new ArrayList<>(List.of(
            new JobRun(new Interval(0, 100), "/out", OUTPUT, ""),
            createRead(10, "/out", ABSENT),
            createRead(80, "/out", OUTPUT),
            FINAL_OUTPUT,
            new Write(new Interval(0, 100), "/in", VERSION_1, false, ""),
            new Write(new Interval(200, 300), "/in", VERSION_2, false, ""),
            new Write(new Interval(400, 500), "/in", VERSION_3, false, "unavailable"),
            createRead(10, "/in", ABSENT),
            createRead(210, "/in", VERSION_1),
            createRead(250, "/in", VERSION_2),
            new Read(new Interval(600, 700), "/in", ABSENT, 3, false, "unavailable"),
            FINAL_VERSION,
            INSPECTION,
            JOB_BYTES,
            new LinkMetered(1_020, 1_000, 600, 300, 100)));

    @Test
    void acceptsCorrectHistory() {
        assertThat(findRules()).isEmpty();
    }

    @Test
    void acceptsFailedIngestThatTookEffect() {
        replaceEvent(FINAL_VERSION, new Read(new Interval(900, 901), "/in", VERSION_3, 3, true, ""));
        assertThat(findRules()).isEmpty();
    }

    @Test
    void detectsPartialCountedTwice() {
        history.add(createRead(110, "/out", Map.of("part-r-00000", "total 14", "_SUCCESS", "")));
        assertThat(findRules()).containsExactly(Rule.P2_EXACT_OUTPUT);
    }

    @Test
    void detectsPartialOutput() {
        history.add(createRead(50, "/out", Map.of("part-r-00000", "total 10")));
        assertThat(findRules()).containsExactly(Rule.P3_WHOLE_VERSION);
    }

    @Test
    void acceptsFirstOutputOfChainOnlyWhileItRuns() {
        Map<String, String> first = Map.of("a/part", "1", "a/_SUCCESS", "");
        Map<String, String> both = Map.of("a/part", "1", "a/_SUCCESS", "", "b/part", "2", "b/_SUCCESS", "");
        history.add(new JobRun(new Interval(0, 100), "/chain", both, ""));
        history.add(new Read(new Interval(900, 901), "/chain", both, 3, true, ""));
        history.add(createRead(50, "/chain", first));
        assertThat(findRules()).isEmpty();
        history.add(createRead(110, "/chain", first));
        history.add(createRead(200, "/chain", Map.of("a/part", "1", "a/_SUCCESS", "", "b/_SUCCESS", "")));
        assertThat(findRules()).containsExactly(Rule.P3_DURABLE, Rule.P3_WHOLE_VERSION);
    }

    @Test
    void detectsLostAcknowledgedOutput() {
        replaceEvent(FINAL_OUTPUT, new Read(new Interval(900, 901), "/out", ABSENT, 3, true, ""));
        assertThat(findRules()).contains(Rule.P3_DURABLE);
    }

    @Test
    void detectsMisbehavingJobThatSucceedsOrLeavesOutput() {
        history.add(new Event.MisbehavingJobRun("/failed", "out of memory"));
        history.add(createRead(50, "/failed", ABSENT));
        assertThat(findRules()).isEmpty();
        history.add(new Event.MisbehavingJobRun("/succeeded", ""));
        history.add(createRead(60, "/failed", OUTPUT));
        assertThat(findRules()).containsExactly(Rule.P2_EXACT_OUTPUT, Rule.P2_EXACT_OUTPUT);
    }

    @Test
    void detectsUnreadableOutput() {
        replaceEvent(FINAL_OUTPUT, new Read(new Interval(900, 901), "/out", ABSENT, 0, true, "no replica"));
        assertThat(findRules()).containsExactly(Rule.P3_DURABLE);
    }

    @Test
    void detectsLostAcknowledgedIngest() {
        replaceEvent(FINAL_VERSION, new Read(new Interval(900, 901), "/in", VERSION_1, 3, true, ""));
        assertThat(findRules()).contains(Rule.P3_DURABLE);
    }

    @Test
    void detectsCommitAtOneCopyUnlessDiskWasLost() {
        history.add(new Read(new Interval(110, 111), "/out", OUTPUT, 1, false, ""));
        assertThat(findRules()).containsExactly(Rule.P3_DURABLE);
        Fault fault = new Fault(Fault.Target.TRUSTED_WORKER, Fault.Action.EMPTY_DISK, 0, 0, 0);
        history.add(new FaultInjected(new Interval(105, 200), fault, List.of("trusted-1")));
        assertThat(findRules()).isEmpty();
    }

    @Test
    void detectsReadOfSupersededVersion() {
        history.add(createRead(150, "/in", ABSENT));
        assertThat(findRules()).containsExactly(Rule.P3_NO_STALE_READ);
    }

    @Test
    void detectsReadOlderThanEarlierRead() {
        history.add(createRead(260, "/in", VERSION_1));
        history.add(createRead(90, "/out", ABSENT));
        assertThat(findRules()).containsExactly(Rule.P3_NO_STALE_READ, Rule.P3_NO_STALE_READ);
    }

    @Test
    void detectsMixedVersions() {
        history.add(createRead(220, "/in", Map.of("first", "2", "second-1", "1")));
        assertThat(findRules()).containsExactly(Rule.P3_WHOLE_VERSION);
    }

    @Test
    void detectsFailedJob() {
        history.set(0, new JobRun(new Interval(0, 100), "/out", OUTPUT, "the untrusted pool is lost"));
        assertThat(findRules()).containsExactly(Rule.P4_JOB_FINISHES);
    }

    @Test
    void detectsUnreportedLinkBytes() {
        replaceEvent(JOB_BYTES, new JobMetered(1, 50, 100, 480));
        assertThat(findRules()).containsExactly(Rule.P5_LINK_TOTAL);
        history.add(new JobMetered(2, 50, 20, 0));
        assertThat(findRules()).containsExactly(Rule.P5_JOB_BYTES);
    }

    @Test
    void detectsLeakInBlockAndInLog(@TempDir Path directory) throws IOException {
        byte[] rows = "patient,encounter\nP123456789,EN0000000001\n".getBytes(StandardCharsets.UTF_8);
        for (String label : List.of("sensitive", "public")) {
            String policy = "format: csv\ncolumns:\n  patient: " + label + "\n  encounter: public\n";
            Files.write(
                    directory.resolve("block"),
                    MemoryIngest.ingest(policy, rows).blocks().getFirst().sanitizedBytes());
            history.add(CanarySearch.inspectNode("untrusted-2", directory, false));
        }
        assertThat(findRules()).containsExactly(Rule.P1_NO_LEAK);
        Files.delete(directory.resolve("block"));
        Files.writeString(directory.resolve("node.log"), "Retrying CANARY7");
        history.add(CanarySearch.inspectNode("untrusted-2", directory, true));
        assertThat(findRules()).containsExactly(Rule.P1_NO_LEAK, Rule.P1_NO_LEAK);
    }

    @Test
    void rejectsInspectionsThatCoveredNoData() {
        history.remove(INSPECTION);
        assertThat(findRules()).containsExactly(Rule.P1_NO_LEAK);
    }

    private static Read createRead(long startMillis, String path, Map<String, String> content) {
        return new Read(new Interval(startMillis, startMillis + 1), path, content, 2, false, "");
    }

    private void replaceEvent(Event original, Event replacement) {
        history.set(history.indexOf(original), replacement);
    }

    private List<Rule> findRules() {
        return HistoryChecker.findViolations(history).stream()
                .map(HistoryChecker.Violation::rule)
                .toList();
    }
}
