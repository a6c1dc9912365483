package dev.cordon.bench.chaos;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * One scheduled fault. Faults of one {@link Domain} follow each other, and the domains fail concurrently.
 *
 * @param nodeIndex chooses among the target's nodes, modulo their count
 * @param delayMillis since the domain's previous fault was undone
 */
public record Fault(Target target, Action action, int nodeIndex, long delayMillis, long durationMillis) {
    private static final long MAX_DELAY_MILLIS = 4_000;
    private static final long MAX_DOWNTIME_MILLIS = 2_500;
    /** Above the 5 s after which a silent node is given up. */
    private static final long MAX_STALL_MILLIS = 7_000;

    /** A part of the cluster. */
    public enum Domain {
        COORDINATORS,
        TRUSTED_WORKERS,
        GATEWAYS,
        UNTRUSTED_WORKERS,
        LINK
    }

    /** The nodes that fail together. A schedule draws them by weight. */
    public enum Target {
        COORDINATOR(Domain.COORDINATORS, 2),
        COORDINATOR_LEADER(Domain.COORDINATORS, 4),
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
        LINK(Domain.LINK, 5);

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
                case COORDINATOR, COORDINATOR_LEADER, TRUSTED_WORKER, UNTRUSTED_WORKER ->
                    List.of(Action.KILL, Action.KILL, Action.PAUSE, Action.PAUSE, Action.OLD_DISK, Action.EMPTY_DISK);
                case UNTRUSTED_TENTH, UNTRUSTED_POOL -> List.of(Action.KILL, Action.PAUSE, Action.EMPTY_DISK);
                case ALL_COORDINATORS, ALL_TRUSTED_WORKERS, GATEWAY, ACTIVE_GATEWAY, ALL_GATEWAYS ->
                    List.of(Action.KILL, Action.PAUSE);
                case LINK -> List.of(Action.CUT, Action.CUT_TO_UNTRUSTED, Action.CUT_TO_TRUSTED, Action.KILL);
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
        CUT_TO_TRUSTED;

        boolean losesDisk() {
            return this == OLD_DISK || this == EMPTY_DISK;
        }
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
