package dev.cordon.untrusted.leader;

import dev.cordon.protocol.link.AttemptCounts;
import dev.cordon.protocol.untrusted.UntrustedJobSlice;
import dev.cordon.protocol.untrusted.UntrustedTask;
import dev.cordon.protocol.untrusted.UntrustedTaskResult;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Assigns a group's tasks to its members, and ends each task that is not cancelled exactly once. Not thread-safe.
 *
 * <p>A member runs its attempts in order, and holds one queued attempt per thread so that it never waits for the
 * leader. A task waits briefly for a member that holds its block, but never while a thread is idle. An idle thread
 * with no waiting task steals a queued attempt, or else duplicates a straggler.
 */
final class TaskDispatcher {
    static final int MAX_FAILED_ATTEMPTS = 3;
    static final long LOCALITY_DELAY_NANOS = 250_000_000L;
    static final long MIN_STRAGGLER_NANOS = 1_000_000_000L;
    private static final int ATTEMPTS_PER_THREAD = 2;
    private static final double STRAGGLER_FACTOR = 3;
    private static final double UNMEASURED_JOB_NANOS = 3e9;
    private static final double NEW_SAMPLE_WEIGHT = 0.25;

    /** Receives the decisions. Implementations must not call back into the dispatcher. */
    interface Output {
        void startAttempt(int member, long attemptId, UntrustedTask task, long sourceMembers);

        void cancelAttempt(int member, long attemptId);

        void finishTask(int member, UntrustedTaskResult result, AttemptCounts attempts);

        void failTask(long taskId, AttemptCounts attempts);
    }

    private static final class Task {
        final UntrustedTask message;
        final long sequence;
        final long arrivalNanos;
        final List<Attempt> attempts = new ArrayList<>(2);
        final AttemptCounts.Builder counts = AttemptCounts.newBuilder();
        long failedMembers;

        Task(UntrustedTask message, long sequence, long arrivalNanos) {
            this.message = message;
            this.sequence = sequence;
            this.arrivalNanos = arrivalNanos;
        }
    }

    private static final class Attempt {
        final long id;
        final Task task;
        final Member member;
        boolean running;
        long startNanos;

        Attempt(long id, Task task, Member member) {
            this.id = id;
            this.task = task;
            this.member = member;
        }
    }

    private static final class Member {
        final int index;
        final int threadCount;
        /** In order of assignment; the first threadCount are running. */
        final List<Attempt> attempts = new ArrayList<>();

        Member(int index, int threadCount) {
            this.index = index;
            this.threadCount = threadCount;
        }
    }

    private final LongSupplier clockNanos;
    private final ToLongFunction<String> findHolders;
    private final Output output;
    private final Map<Integer, Member> members = new TreeMap<>();
    private final Map<Long, Task> tasks = new LinkedHashMap<>();
    private final Map<Long, Attempt> attempts = new HashMap<>();
    /** Tasks with no attempt on a responsive member. */
    private final NavigableSet<Task> waiting = new TreeSet<>(Comparator.comparingLong(task -> task.sequence));

    private final Map<Long, Double> sliceNanosByJob = new HashMap<>();
    private long suspectedMembers;
    private long lastSequence;

    /** Creates a dispatcher whose {@code findHolders} maps a block's ID to the live members that hold it. */
    TaskDispatcher(LongSupplier clockNanos, ToLongFunction<String> findHolders, Output output) {
        this.clockNanos = clockNanos;
        this.findHolders = findHolders;
        this.output = output;
    }

    int getThreadCount() {
        return members.values().stream().mapToInt(member -> member.threadCount).sum();
    }

    void addMember(int index, int threadCount) {
        members.put(index, new Member(index, threadCount));
        dispatch();
    }

    /** The member is dead or excluded. Its running attempts count as failed. */
    void removeMember(int index) {
        suspectedMembers &= ~MemberSets.of(index);
        Member member = members.remove(index);
        if (member != null) {
            // Newest first, so that no queued attempt is promoted to running.
            for (Attempt attempt : List.copyOf(member.attempts).reversed()) {
                output.cancelAttempt(index, attempt.id);
                removeAttempt(attempt);
                if (attempt.running) {
                    recordFailure(attempt);
                }
            }
        }
        dispatch();
    }

    /** A suspected member gets no attempt and its tasks also run elsewhere, but its results still count. */
    void setSuspected(int index, boolean suspected) {
        if (MemberSets.contains(suspectedMembers, index) == suspected) {
            return;
        }
        suspectedMembers ^= MemberSets.of(index);
        Member member = members.get(index);
        if (member != null) {
            member.attempts.forEach(attempt -> updateWaiting(attempt.task));
        }
        dispatch();
    }

    void submitTask(UntrustedTask message) {
        Task task = new Task(message, ++lastSequence, clockNanos.getAsLong());
        if (tasks.putIfAbsent(message.getTaskId(), task) == null) {
            waiting.add(task);
            dispatch();
        }
    }

    void cancelTask(long taskId) {
        Task task = tasks.get(taskId);
        if (task != null) {
            endTask(task);
            dispatch();
        }
    }

    void releaseJob(long jobId) {
        sliceNanosByJob.remove(jobId);
    }

    /** Ends an attempt; {@code result} is null when it failed. */
    void onAttemptFinished(int member, long attemptId, @Nullable UntrustedTaskResult result) {
        Attempt attempt = attempts.get(attemptId);
        if (attempt == null || attempt.member.index != member) {
            return;
        }
        removeAttempt(attempt);
        Task task = attempt.task;
        if (result == null
                || result.getTaskId() != task.message.getTaskId()
                || result.getResultsCount() != task.message.getJobsCount()) {
            recordFailure(attempt);
        } else {
            recordCosts(task.message, result);
            endTask(task);
            output.finishTask(member, result, task.counts.build());
        }
        dispatch();
    }

    /** Applies the rules that depend on time. */
    void tick() {
        dispatch();
        long nowNanos = clockNanos.getAsLong();
        for (Task task : tasks.values()) {
            List<Attempt> active = getActiveAttempts(task);
            if (active.size() == 1 && isStraggler(active.getFirst(), nowNanos)) {
                long idleMembers = findMembersBelow(1);
                if (!assign(task, idleMembers & getSources(task))) {
                    assign(task, idleMembers);
                }
            }
        }
    }

    private void dispatch() {
        long overdueNanos = clockNanos.getAsLong() - LOCALITY_DELAY_NANOS;
        for (Task task : List.copyOf(waiting)) {
            long holders = getHolders(task);
            if (holders == 0) {
                failTask(task);
            } else if (!assign(task, findMembersBelow(1) & holders) && task.arrivalNanos <= overdueNanos) {
                long openMembers = findMembersBelow(ATTEMPTS_PER_THREAD);
                if (!assign(task, findMembersBelow(1)) && !assign(task, openMembers & holders)) {
                    assign(task, openMembers);
                }
            }
        }
        for (Task task : List.copyOf(waiting)) {
            if (!assign(task, findMembersBelow(1))) {
                assign(task, findMembersBelow(ATTEMPTS_PER_THREAD) & getSources(task));
            }
        }
        stealQueuedAttempts();
    }

    private void stealQueuedAttempts() {
        if (findMembersBelow(1) == 0) {
            return;
        }
        List<Attempt> queued = attempts.values().stream()
                .filter(attempt -> !attempt.running && attempt.task.attempts.size() == 1)
                .sorted(Comparator.comparingLong(attempt -> attempt.task.sequence))
                .toList();
        for (boolean localOnly : new boolean[] {true, false}) {
            for (Attempt attempt : queued) {
                Task task = attempt.task;
                Member thief = attempts.containsKey(attempt.id)
                        ? chooseMember(task, findMembersBelow(1) & (localOnly ? getSources(task) : -1L))
                        : null;
                if (thief != null) {
                    output.cancelAttempt(attempt.member.index, attempt.id);
                    removeAttempt(attempt);
                    startAttempt(task, thief);
                }
            }
        }
    }

    /** The responsive members with fewer than {@code attemptsPerThread} attempts for each thread. */
    private long findMembersBelow(int attemptsPerThread) {
        long found = 0;
        for (Member member : members.values()) {
            if (member.attempts.size() < member.threadCount * attemptsPerThread) {
                found |= MemberSets.of(member.index);
            }
        }
        return found & ~suspectedMembers;
    }

    private long getSources(Task task) {
        return getHolders(task) & ~suspectedMembers;
    }

    /** A merge reads no block, so every member is as good as a holder. */
    private long getHolders(Task task) {
        return task.message.hasMerge() ? -1L : findHolders.applyAsLong(task.message.getSanitizedId());
    }

    private boolean assign(Task task, long candidates) {
        Member member = chooseMember(task, candidates);
        if (member != null) {
            startAttempt(task, member);
        }
        return member != null;
    }

    /** The least loaded candidate that has no attempt of the task and, if possible, has not failed it. */
    private @Nullable Member chooseMember(Task task, long candidates) {
        if (candidates == 0 || getSources(task) == 0) {
            return null;
        }
        long eligible = candidates;
        if (members.size() > Long.bitCount(task.failedMembers | suspectedMembers)) {
            eligible &= ~task.failedMembers;
        }
        for (Attempt attempt : task.attempts) {
            eligible &= ~MemberSets.of(attempt.member.index);
        }
        return MemberSets.toList(eligible).stream()
                .map(members::get)
                .min(Comparator.comparingDouble(member -> (double) member.attempts.size() / member.threadCount))
                .orElse(null);
    }

    private void startAttempt(Task task, Member member) {
        if (!task.attempts.isEmpty()) {
            task.counts.setSpeculativeCount(task.counts.getSpeculativeCount() + 1);
        }
        Attempt attempt = new Attempt(++lastSequence, task, member);
        attempts.put(attempt.id, attempt);
        task.attempts.add(attempt);
        member.attempts.add(attempt);
        waiting.remove(task);
        markRunning(member);
        output.startAttempt(member.index, attempt.id, task.message, task.message.hasMerge() ? 0 : getSources(task));
    }

    private void removeAttempt(Attempt attempt) {
        attempts.remove(attempt.id);
        attempt.task.attempts.remove(attempt);
        attempt.member.attempts.remove(attempt);
        markRunning(attempt.member);
        updateWaiting(attempt.task);
    }

    private void markRunning(Member member) {
        for (Attempt attempt : member.attempts.subList(0, Math.min(member.threadCount, member.attempts.size()))) {
            if (!attempt.running) {
                attempt.running = true;
                attempt.startNanos = clockNanos.getAsLong();
            }
        }
    }

    private void updateWaiting(Task task) {
        if (getActiveAttempts(task).isEmpty()) {
            waiting.add(task);
        } else {
            waiting.remove(task);
        }
    }

    private List<Attempt> getActiveAttempts(Task task) {
        return task.attempts.stream()
                .filter(attempt -> !MemberSets.contains(suspectedMembers, attempt.member.index))
                .toList();
    }

    private void recordFailure(Attempt attempt) {
        Task task = attempt.task;
        task.failedMembers |= MemberSets.of(attempt.member.index);
        task.counts.setFailedCount(task.counts.getFailedCount() + 1);
        if (task.counts.getFailedCount() >= MAX_FAILED_ATTEMPTS) {
            failTask(task);
        }
    }

    private void failTask(Task task) {
        endTask(task);
        output.failTask(task.message.getTaskId(), task.counts.build());
    }

    private void endTask(Task task) {
        for (Attempt attempt : List.copyOf(task.attempts)) {
            output.cancelAttempt(attempt.member.index, attempt.id);
            removeAttempt(attempt);
        }
        tasks.remove(task.message.getTaskId());
        waiting.remove(task);
    }

    private void recordCosts(UntrustedTask task, UntrustedTaskResult result) {
        for (int i = 0; i < task.getJobsCount(); i++) {
            if (!result.getResults(i).getFailed() && !task.hasMerge()) {
                sliceNanosByJob.merge(
                        task.getJobs(i).getJobId(),
                        result.getResults(i).getCpuMicros() * 1e3,
                        (mean, sample) -> mean + (sample - mean) * NEW_SAMPLE_WEIGHT);
            }
        }
    }

    private boolean isStraggler(Attempt attempt, long nowNanos) {
        long elapsedNanos = nowNanos - attempt.startNanos;
        if (!attempt.running || elapsedNanos < MIN_STRAGGLER_NANOS) {
            return false;
        }
        double expectedNanos = attempt.task.message.hasMerge() ? UNMEASURED_JOB_NANOS : 0;
        for (UntrustedJobSlice job : attempt.task.message.getJobsList()) {
            expectedNanos += sliceNanosByJob.getOrDefault(job.getJobId(), UNMEASURED_JOB_NANOS);
        }
        return elapsedNanos > expectedNanos * STRAGGLER_FACTOR;
    }
}
