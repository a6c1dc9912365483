package dev.cordon.bench.chaos;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * One scheduled fault. Faults of one {@link Domain} follow each other, and the domains fail concurrently.
 *
 * @param nodeIndex chooses among the target's nodes, modulo their count, and seeds the fault's other choices
 * @param delayMillis since the domain's previous fault was undone
 */
public record Fault(Target target, Action action, int nodeIndex, long delayMillis, long durationMillis) {
    private static final long MAX_DELAY_MILLIS = 4_000;
    private static final long MAX_DOWNTIME_MILLIS = 2_500;
    /** Above the 5 s after which a silent node is given up. */
    private static final long MAX_STALL_MILLIS = 7_000;

    /** Above the 8 s after which a leader that no worker reaches hands over. */
    private static final long MAX_PARTITION_MILLIS = 20_000;

    /** A part of the cluster. */
    public enum Domain {
        COORDINATORS,
        TRUSTED_WORKERS,
        GATEWAYS,
        UNTRUSTED_WORKERS,
        LINK,
        TRUSTED_NETWORK,
        CLOCKS,
        JOBS
    }

    /** The nodes that fail together. A schedule draws them by weight. */
    public enum Target {
        COORDINATOR(Domain.COORDINATORS, 2),
        COORDINATOR_LEADER(Domain.COORDINATORS, 4),
        /** The leader, whose connections stay open when {@link KillCosts} stops it, as after the loss of its host. */
        SILENT_LEADER(Domain.COORDINATORS, 0),
        ALL_COORDINATORS(Domain.COORDINATORS, 1),
        TRUSTED_WORKER(Domain.TRUSTED_WORKERS, 7),
        ALL_TRUSTED_WORKERS(Domain.TRUSTED_WORKERS, 1),
        GATEWAY(Domain.GATEWAYS, 5),
        /** The one that carries the untrusted pool. */
        ACTIVE_GATEWAY(Domain.GATEWAYS, 0),
        ALL_GATEWAYS(Domain.GATEWAYS, 1),
        UNTRUSTED_WORKER(Domain.UNTRUSTED_WORKERS, 7),
        UNTRUSTED_TENTH(Domain.UNTRUSTED_WORKERS, 0),
        UNTRUSTED_POOL(Domain.UNTRUSTED_WORKERS, 2),
        /** A trusted worker, a group leader, and a tenth of the other untrusted workers. */
        WORKERS_OF_BOTH_POOLS(Domain.UNTRUSTED_WORKERS, 0),
        LINK(Domain.LINK, 5),
        JOB(Domain.JOBS, 0);

        private final Domain domain;
        private final int weight;

        Target(Domain domain, int weight) {
            this.domain = domain;
            this.weight = weight;
        }

        Domain getDomain() {
            return domain;
        }

        /** An action that is listed twice is drawn twice as often. */
        private List<Action> listActions() {
            return switch (this) {
                case COORDINATOR, COORDINATOR_LEADER, SILENT_LEADER, TRUSTED_WORKER, UNTRUSTED_WORKER ->
                    List.of(Action.KILL, Action.KILL, Action.PAUSE, Action.PAUSE, Action.OLD_DISK, Action.EMPTY_DISK);
                case UNTRUSTED_TENTH, UNTRUSTED_POOL, WORKERS_OF_BOTH_POOLS ->
                    List.of(Action.KILL, Action.PAUSE, Action.EMPTY_DISK);
                case ALL_COORDINATORS, ALL_TRUSTED_WORKERS, GATEWAY, ACTIVE_GATEWAY, ALL_GATEWAYS ->
                    List.of(Action.KILL, Action.PAUSE);
                case LINK -> List.of(Action.CUT, Action.CUT_TO_UNTRUSTED, Action.CUT_TO_TRUSTED, Action.KILL);
                case JOB ->
                    List.of(
                            Action.JOB_EXITS,
                            Action.JOB_LOOPS,
                            Action.JOB_EXHAUSTS_MEMORY,
                            Action.JOB_CHANGES_DEFAULTS);
            };
        }
    }

    /** A kill is SIGKILL and a restart, and so is the loss of a disk. */
    public enum Action {
        KILL,
        PAUSE,
        OLD_DISK,
        EMPTY_DISK,
        FULL_DISK,
        CUT,
        CUT_TO_UNTRUSTED,
        CUT_TO_TRUSTED,
        /** The disk fills, and other coordinators restart so that there is an election. */
        FULL_DISK_IN_ELECTION,
        /** A kill that loses unsynced writes. */
        POWER_LOSS,
        /** A power loss that also leaves part of an entry in the Raft log. */
        TORN_LOG,
        /** The coordinator stays down until another one has restarted without it. */
        LONG_OUTAGE,
        /** Cuts the node off from some of the trusted nodes, in one direction or both. */
        PARTITION,
        CUT_FROM_WORKERS,
        CLOCK_STEP,
        JOB_EXITS,
        JOB_LOOPS,
        JOB_EXHAUSTS_MEMORY,
        JOB_CHANGES_DEFAULTS;

        boolean losesDisk() {
            return this == OLD_DISK || this == EMPTY_DISK;
        }
    }

    Domain getDomain() {
        return switch (action) {
            case PARTITION, CUT_FROM_WORKERS -> Domain.TRUSTED_NETWORK;
            case CLOCK_STEP -> Domain.CLOCKS;
            default -> target.getDomain();
        };
    }

    /** Each kind that {@link #drawSchedule} leaves out, at least once. A long outage takes a minute, so one night in three has it. */
    public static List<Fault> drawRareFaults(long seed, boolean stepsClocks) {
        SplittableRandom random = new SplittableRandom(~seed);
        List<Fault> faults = new ArrayList<>();
        faults.add(drawFault(random, Action.FULL_DISK_IN_ELECTION, Target.COORDINATOR, Target.COORDINATOR_LEADER));
        faults.add(drawFault(random, Action.TORN_LOG, Target.COORDINATOR_LEADER, Target.ALL_COORDINATORS));
        faults.add(drawFault(random, Action.POWER_LOSS, Target.ALL_TRUSTED_WORKERS));
        faults.add(drawFault(random, Action.POWER_LOSS, Target.ALL_GATEWAYS, Target.UNTRUSTED_POOL));
        faults.add(drawFault(random, Action.CUT_FROM_WORKERS, Target.COORDINATOR_LEADER));
        if (seed % 3 == 0) {
            faults.add(drawFault(random, Action.LONG_OUTAGE, Target.COORDINATOR));
        }
        List<Action> jobActions = Target.JOB.listActions();
        for (int count = 0; count < 2; count++) {
            faults.add(drawFault(
                    random,
                    Action.PARTITION,
                    Target.COORDINATOR,
                    Target.COORDINATOR_LEADER,
                    Target.TRUSTED_WORKER,
                    Target.GATEWAY));
            faults.add(drawFault(random, jobActions.get(random.nextInt(jobActions.size())), Target.JOB));
        }
        if (stepsClocks) {
            faults.add(drawFault(random, Action.CLOCK_STEP, Target.COORDINATOR_LEADER, Target.ALL_COORDINATORS));
            faults.add(drawFault(random, Action.CLOCK_STEP, Target.TRUSTED_WORKER, Target.ALL_TRUSTED_WORKERS));
            faults.add(drawFault(
                    random, Action.CLOCK_STEP, Target.ALL_COORDINATORS, Target.ALL_GATEWAYS, Target.UNTRUSTED_POOL));
        }
        return faults;
    }

    private static Fault drawFault(SplittableRandom random, Action action, Target... targets) {
        long durationMillis = switch (action) {
            case PARTITION, CUT_FROM_WORKERS, CLOCK_STEP -> random.nextLong(MAX_DOWNTIME_MILLIS, MAX_PARTITION_MILLIS);
            case FULL_DISK_IN_ELECTION -> random.nextLong(MAX_DOWNTIME_MILLIS, MAX_STALL_MILLIS);
            default -> random.nextLong(MAX_DOWNTIME_MILLIS);
        };
        return new Fault(
                targets[random.nextInt(targets.length)],
                action,
                random.nextInt(Integer.MAX_VALUE),
                random.nextLong(MAX_DELAY_MILLIS),
                durationMillis);
    }

    /** One full disk in each part of the cluster: on the leader, on one or all trusted workers, and on whole pools. */
    public static List<Fault> drawFullDisks(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        return Stream.of(
                        Target.COORDINATOR_LEADER,
                        random.nextBoolean() ? Target.TRUSTED_WORKER : Target.ALL_TRUSTED_WORKERS,
                        Target.ALL_GATEWAYS,
                        Target.UNTRUSTED_POOL)
                .map(target -> new Fault(
                        target,
                        Action.FULL_DISK,
                        random.nextInt(Integer.MAX_VALUE),
                        random.nextLong(MAX_DELAY_MILLIS),
                        random.nextLong(MAX_DOWNTIME_MILLIS, MAX_STALL_MILLIS)))
                .toList();
    }

    public static List<Fault> drawSchedule(long seed, int faultCount) {
        SplittableRandom random = new SplittableRandom(seed);
        List<Target> targets = new ArrayList<>();
        for (Target target : Target.values()) {
            for (int count = 0; count < target.weight; count++) {
                targets.add(target);
            }
        }
        List<Fault> faults = new ArrayList<>();
        while (faults.size() < faultCount) {
            Target target = targets.get(random.nextInt(targets.size()));
            Action action =
                    target.listActions().get(random.nextInt(target.listActions().size()));
            boolean restarts = action == Action.KILL || action.losesDisk();
            faults.add(new Fault(
                    target,
                    action,
                    random.nextInt(Integer.MAX_VALUE),
                    random.nextLong(MAX_DELAY_MILLIS),
                    random.nextLong(restarts ? MAX_DOWNTIME_MILLIS : MAX_STALL_MILLIS)));
        }
        return faults;
    }
}
