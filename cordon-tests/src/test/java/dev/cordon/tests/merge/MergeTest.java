package dev.cordon.tests.merge;

import static dev.cordon.tests.TestCluster.listUntrustedWorkers;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.client.JobClient;
import dev.cordon.local.LocalCluster;
import dev.cordon.local.link.LinkState;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.node.Member;
import dev.cordon.protocol.node.NodeConfig;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.pool.UntrustedWorkerStatus;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.tests.TestCluster;
import dev.cordon.tests.TestJars;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Merges across two groups of real processes. {@code -Dcordon.merge.faults=all} kills every kind of node during a merge. */
@Timeout(300)
class MergeTest {
    private static final int FILE_COUNT = 12;
    private static final int ROWS_PER_FILE = 12_000;
    private static final int ACCOUNT_COUNT = 18_000;
    /** Long keys fill several ranges with few rows. */
    private static final String ACCOUNT_PREFIX = "account".repeat(24);
    /** The merged ranges then take over two seconds to cross. */
    private static final long SLOW_BITS_PER_SECOND = 400_000;

    private static final Pattern MERGE_LINE = Pattern.compile(
            "Job (\\d+) merges (\\d+) partials of (\\d+) workers in (\\d+) ranges, and recomputes (\\d+)");

    enum Victim {
        GROUP_LEADER,
        GATEWAY,
        TRUSTED_WORKER,
        COORDINATOR_LEADER,
        UNTRUSTED_POOL
    }

    private record LoggedMerge(
            String coordinatorId, long jobId, int partialCount, int holderCount, int rangeCount, int recomputedCount) {}

    @TempDir
    static Path directory;

    private static final Map<String, long[]> BALANCES = new TreeMap<>();
    private static TestCluster cordon;
    private static LocalCluster cluster;
    private static Transport administrator;

    @BeforeAll
    @Timeout(300)
    static void ingestTable() throws IOException, InterruptedException {
        cordon = TestCluster.create(directory, 2, 3, "768m");
        cluster = cordon.getCluster();
        for (Member member : cluster.getConfig().members()) {
            Path file = cluster.getNodeDirectory(member.id()).resolve(NodeConfig.CONFIG_FILE);
            Files.writeString(file, Files.readString(file).replace("untrusted-3.group=0", "untrusted-3.group=1"));
        }
        cluster.start();
        administrator = Transport.open(cluster.getDirectory());
        TestJars.writeJar(directory.resolve("jobs.jar"), AccountBalances.class);
        Files.writeString(directory.resolve("policy.yaml"), """
                format: csv
                label_column: labels
                columns: {patient: sensitive, account: public, amount: public}
                """);
        Random random = new Random(1);
        for (int file = 0; file < FILE_COUNT; file++) {
            StringBuilder text = new StringBuilder("patient,account,amount,labels\n");
            for (int row = 0; row < ROWS_PER_FILE; row++) {
                // One account is hot.
                String account = ACCOUNT_PREFIX + (row % 10 == 0 ? 0 : random.nextInt(ACCOUNT_COUNT));
                int amount = random.nextInt(10_000);
                text.append("%s,%s,%d,%s\n".formatted("P" + row % 100, account, amount, row % 50 == 7 ? "amount" : ""));
                long[] balance = BALANCES.computeIfAbsent(account, _ -> new long[2]);
                balance[0] += amount;
                balance[1] = amount;
            }
            // One row that has no patient, and leaves the hot account's balance as it is.
            text.append(file == 1 ? "," + ACCOUNT_PREFIX + "0,0,\n" : "");
            Files.writeString(Files.createDirectories(directory.resolve("data")).resolve("part" + (10 + file)), text);
        }
        // Blocks go only to the groups that are reachable during the upload.
        waitUntilAllLive();
        cordon.run("ingest", "--wait", "--policy", "policy.yaml", "data", "/data")
                .assertSuccess();
    }

    @AfterAll
    static void stopCluster() {
        cordon.close();
        administrator.close();
    }

    @Test
    void eachKeyCrossesOnce() throws Exception {
        JobReport report = awaitExactOutput("clean", startJob("clean", false));

        // A completion that takes over 5 s gets a speculative attempt, which maps its block whole and holds no partial.
        long wholeBlockCount = (report.getRowsMappedTrusted() - report.getRowsDeferred()) / ROWS_PER_FILE;
        assertThat(wholeBlockCount).isBetween(0L, (long) report.getAttemptsSpeculative());
        assertThat(listMerges(report.getId())).singleElement().satisfies(merge -> {
            assertThat(merge.partialCount()).isEqualTo(FILE_COUNT - wholeBlockCount);
            assertThat(merge.holderCount()).isGreaterThan(1);
            assertThat(merge.rangeCount()).isGreaterThan(1);
            assertThat(merge.recomputedCount()).isZero();
        });
        assertThat(listUntrustedWorkers(administrator))
                .extracting(UntrustedWorkerStatus::getGroup)
                .containsExactly(0, 0, 1);
        // Each block is in one group, so a unit of all blocks spans both.
        assertThat(cluster.getNodeDirectory("untrusted-1").resolve("blocks")).isNotEmptyDirectory();
        assertThat(cluster.getNodeDirectory("untrusted-3").resolve("blocks")).isNotEmptyDirectory();
        assertThat(report.getRowsDeferred()).isPositive();
        // Unmerged, each key would cross about six times, with about nine bytes.
        assertThat(report.getLinkBytesToTrusted()).isLessThan(12L * ACCOUNT_COUNT);
    }

    @Test
    void brokenAssumptionSendsNoUnit() throws Exception {
        JobReport report = awaitExactOutput("rejected", startJob("rejected", true));

        assertThat(report.getAttemptsFailed()).isPositive();
        assertThat(listMerges(report.getId())).singleElement().satisfies(merge -> {
            assertThat(merge.rangeCount()).isZero();
            assertThat(merge.recomputedCount()).isPositive();
        });
    }

    static Stream<Victim> listVictims() {
        return Stream.of(Victim.values()).limit("all".equals(System.getProperty("cordon.merge.faults")) ? 5 : 1);
    }

    @ParameterizedTest
    @MethodSource("listVictims")
    void killDuringAMergeChangesNoOutput(Victim victim) throws Exception {
        List<LoggedMerge> earlier = listMerges();
        cluster.getLink().setBitsPerSecond(SLOW_BITS_PER_SECOND);
        TestCluster.RunningCommand command = startJob(victim.name(), false);
        List<UntrustedWorkerStatus> workers = listUntrustedWorkers(administrator);
        List<LoggedMerge> started = List.of();
        for (; started.isEmpty(); Thread.sleep(10)) {
            assertThat(command.result()).isNotDone();
            started = listMerges().stream()
                    .filter(merge -> !earlier.contains(merge))
                    .toList();
        }
        UntrustedWorkerStatus leader = workers.stream()
                .filter(UntrustedWorkerStatus::getLeader)
                .findFirst()
                .orElseThrow();
        // A follower may have mapped all blocks of its group. The other group's only worker is always a holder.
        boolean allWorkersHold = started.getFirst().holderCount() == workers.size();
        List<String> victimIds = switch (victim) {
            case GROUP_LEADER -> allWorkersHold ? List.of(leader.getId()) : List.of(leader.getId(), "untrusted-3");
            case GATEWAY -> List.of(leader.getGatewayId());
            case TRUSTED_WORKER -> List.of("trusted-1");
            case COORDINATOR_LEADER -> List.of(started.getFirst().coordinatorId());
            case UNTRUSTED_POOL ->
                workers.stream().map(UntrustedWorkerStatus::getId).toList();
        };
        for (String victimId : victimIds) {
            cluster.killNode(victimId);
        }
        cluster.getLink().setBitsPerSecond(LinkState.UNLIMITED_RATE);
        if (victim == Victim.TRUSTED_WORKER) {
            cluster.start();
        }
        JobReport report = awaitExactOutput(victim.name(), command);
        cluster.start();

        List<LoggedMerge> merges = listMerges(report.getId());
        assertThat(merges).hasSizeGreaterThan(victim == Victim.GATEWAY ? 0 : 1);
        assertThat(merges.stream().anyMatch(merge -> merge.recomputedCount() > 0))
                .as("whether partials were recomputed")
                .isEqualTo(victim == Victim.GROUP_LEADER || victim == Victim.UNTRUSTED_POOL);
    }

    private static void waitUntilAllLive() throws IOException, InterruptedException {
        while (!listUntrustedWorkers(administrator).stream().allMatch(UntrustedWorkerStatus::getLive)) {
            Thread.sleep(50);
        }
    }

    private static TestCluster.RunningCommand startJob(String name, boolean skipsAnonymous) throws Exception {
        waitUntilAllLive();
        return cordon.startCommand(
                "jar",
                "--placement=untrusted",
                "jobs.jar",
                AccountBalances.class.getName(),
                "/data",
                "/" + name,
                skipsAnonymous);
    }

    private static JobReport awaitExactOutput(String name, TestCluster.RunningCommand command) throws IOException {
        command.result().join().assertSuccess();
        assertThat(cordon.run("fs", "-cat", "/" + name + "/part-r-00000")
                        .assertSuccess()
                        .output()
                        .replace(ACCOUNT_PREFIX, ""))
                .isEqualTo(BALANCES.entrySet().stream()
                        .map(entry -> "%s\t%d %d\n".formatted(entry.getKey(), entry.getValue()[0], entry.getValue()[1]))
                        .collect(Collectors.joining())
                        .replace(ACCOUNT_PREFIX, ""));
        return new JobClient(administrator.getCoordinator())
                .listJobs("").stream()
                        .filter(report -> report.getOutputPath().equals("/" + name))
                        .findAny()
                        .orElseThrow();
    }

    private static List<LoggedMerge> listMerges(long jobId) throws IOException {
        return listMerges().stream().filter(merge -> merge.jobId() == jobId).toList();
    }

    private static List<LoggedMerge> listMerges() throws IOException {
        Stream.Builder<LoggedMerge> merges = Stream.builder();
        for (Member coordinator : cluster.getConfig().getMembers(Role.COORDINATOR)) {
            String log =
                    Files.readString(cluster.getNodeDirectory(coordinator.id()).resolve("node.log"));
            for (MatchResult line : MERGE_LINE.matcher(log).results().toList()) {
                merges.add(new LoggedMerge(
                        coordinator.id(),
                        Long.parseLong(line.group(1)),
                        Integer.parseInt(line.group(2)),
                        Integer.parseInt(line.group(3)),
                        Integer.parseInt(line.group(4)),
                        Integer.parseInt(line.group(5))));
            }
        }
        return merges.build().toList();
    }
}
