package dev.cordon.coordinator.untrusted;

import com.google.common.collect.Maps;
import dev.cordon.protocol.task.SealedCode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The sealed code of the running jobs. Labels may change between a job's plan and the sending of its code, so a code is
 * sent only while a trusted worker's last search of it is as recent as the dictionary.
 */
final class JobCodes {
    /** A code whose search takes longer is revoked. The first search may have to load the dictionary. */
    static final long FIRST_CHECK_TIMEOUT_NANOS = 300_000_000_000L;

    static final long RECHECK_TIMEOUT_NANOS = 30_000_000_000L;

    interface Checker {
        /** Starts a search, and later gives its result to {@link PoolState#onCodeChecked}, unless it fails. */
        void startCheck(long checkId, SealedCode code);
    }

    private static final class Code {
        final SealedCode sealed;
        /** Zero when the code may be sent. */
        long checkId;

        long deadlineNanos;

        Code(SealedCode sealed) {
            this.sealed = sealed;
        }
    }

    private final Map<Long, Code> codesByJob = new HashMap<>();
    private final Checker checker;
    private long lastCheckId;

    JobCodes(Checker checker) {
        this.checker = checker;
    }

    void addCode(long jobId, SealedCode sealed, long nowNanos) {
        Code code = new Code(sealed);
        codesByJob.put(jobId, code);
        startCheck(code, nowNanos + FIRST_CHECK_TIMEOUT_NANOS);
    }

    void removeCode(long jobId) {
        codesByJob.remove(jobId);
    }

    @Nullable
    SealedCode findCode(long jobId) {
        return codesByJob.get(jobId) instanceof Code code ? code.sealed : null;
    }

    boolean isChecking(long jobId) {
        return codesByJob.get(jobId) instanceof Code code && code.checkId != 0;
    }

    boolean isAwaited(long checkId) {
        return codesByJob.values().stream().anyMatch(code -> code.checkId == checkId);
    }

    void onDictionaryChanged(long nowNanos) {
        codesByJob.values().forEach(code -> startCheck(code, nowNanos + RECHECK_TIMEOUT_NANOS));
    }

    /** Returns the job whose code must be revoked, if any. A superseded search has no effect. */
    List<Long> finishCheck(long checkId, boolean isOutdated) {
        List<Long> jobIds = listJobs(code -> code.checkId == checkId);
        if (isOutdated) {
            return jobIds;
        }
        jobIds.forEach(jobId -> Objects.requireNonNull(codesByJob.get(jobId)).checkId = 0);
        return List.of();
    }

    List<Long> listOverdueJobs(long nowNanos) {
        return listJobs(code -> code.checkId != 0 && nowNanos - code.deadlineNanos >= 0);
    }

    List<Long> listJobsWithTableBlock(Predicate<String> isSelected) {
        return listJobs(code -> code.sealed.getTableSanitizedIdsList().stream().anyMatch(isSelected));
    }

    private List<Long> listJobs(Predicate<Code> isSelected) {
        return List.copyOf(Maps.filterValues(codesByJob, isSelected::test).keySet());
    }

    private void startCheck(Code code, long deadlineNanos) {
        if (code.sealed.hasCheckedTexts() || code.sealed.getTableSanitizedIdsCount() > 0) {
            code.deadlineNanos = code.checkId == 0 ? deadlineNanos : code.deadlineNanos;
            code.checkId = ++lastCheckId;
            checker.startCheck(code.checkId, code.sealed);
        }
    }
}
