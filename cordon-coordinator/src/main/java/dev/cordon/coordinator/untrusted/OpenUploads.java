package dev.cordon.coordinator.untrusted;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The uploads of one attachment of which bytes may still leave its gateway. */
final class OpenUploads {
    /** An upload that ends within this time after a change of the dictionary is not started again. */
    static final long RESTART_DELAY_NANOS = 1_000_000_000L;

    private final Set<String> runningIds = new HashSet<>();
    private final Multiset<String> cancellingIds = HashMultiset.create();

    /** The running uploads that may have been searched under an earlier dictionary. */
    private final Set<String> outdatedIds = new HashSet<>();

    private long restartNanos;

    void addUpload(String sanitizedId) {
        runningIds.add(sanitizedId);
    }

    /** An answer that precedes the confirmation of a cancellation is that of the cancelled upload. */
    void onFinished(String sanitizedId) {
        if (!cancellingIds.contains(sanitizedId)) {
            runningIds.remove(sanitizedId);
            outdatedIds.remove(sanitizedId);
        }
    }

    void onDictionaryChanged(long nowNanos) {
        if (outdatedIds.isEmpty()) {
            restartNanos = nowNanos + RESTART_DELAY_NANOS;
        }
        outdatedIds.addAll(runningIds);
    }

    /** Returns the running uploads that the gateway must now cancel: the removed and the overdue ones. */
    List<String> startCancellations(Predicate<String> isRemoved, long nowNanos) {
        List<String> sanitizedIds = runningIds.stream()
                .filter(id -> isRemoved.test(id) || (outdatedIds.contains(id) && nowNanos - restartNanos >= 0))
                .toList();
        sanitizedIds.forEach(runningIds::remove);
        sanitizedIds.forEach(outdatedIds::remove);
        cancellingIds.addAll(sanitizedIds);
        return sanitizedIds;
    }

    /** Returns those of the blocks that have not been given to the gateway again. */
    List<String> onCancelled(List<String> sanitizedIds) {
        sanitizedIds.forEach(cancellingIds::remove);
        return sanitizedIds.stream().filter(id -> !runningIds.contains(id)).toList();
    }

    boolean isCancelling() {
        return !cancellingIds.isEmpty();
    }

    boolean hasOutdatedUploads() {
        return !outdatedIds.isEmpty();
    }

    boolean hasUpload(Predicate<String> isSelected) {
        return Stream.concat(runningIds.stream(), cancellingIds.stream()).anyMatch(isSelected);
    }
}
