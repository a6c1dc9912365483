package dev.cordon.trusted.task;

import com.google.common.primitives.Longs;
import dev.cordon.protocol.task.FailureKind;
import dev.cordon.protocol.task.MapFinished;
import dev.cordon.protocol.task.MapTask;
import dev.cordon.protocol.task.SliceOutcome;
import dev.cordon.protocol.task.WorkerHello;
import dev.cordon.storage.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The mismatches that this worker has found since it last held no job. Each hello repeats them, because an answer can be
 * lost with its session, its worker and the leader, while other workers keep results of the same origin. Thread-safe.
 *
 * <p>Each line of the file is {@code worker ID} or {@code job ID}.
 */
final class MismatchLog {
    private static final Logger LOG = LoggerFactory.getLogger(MismatchLog.class);
    private static final String WORKER_PREFIX = "worker ";
    private static final String JOB_PREFIX = "job ";
    /** A restarted worker holds no job, so it keeps the lines for about a minute of a leader's heartbeats. */
    private static final int HEARTBEATS_AFTER_RESTART = 120;

    private final Path file;
    private final Set<String> lines = new ConcurrentSkipListSet<>();
    private int remainingHeartbeatCount;

    MismatchLog(Path file) throws IOException {
        this.file = file;
        if (Files.exists(file)) {
            lines.addAll(Files.readAllLines(file, StandardCharsets.ISO_8859_1));
        }
        remainingHeartbeatCount = lines.isEmpty() ? 0 : HEARTBEATS_AFTER_RESTART;
    }

    /** Call before {@code answer} is sent. */
    void recordAnswer(MapTask task, MapFinished answer) {
        if (!answer.getFaultyWorkerId().isEmpty()) {
            addLine(WORKER_PREFIX + answer.getFaultyWorkerId());
        }
        if (answer.getOutcomesList().stream().anyMatch(MismatchLog::isRewriteMismatch)) {
            for (int index = 0; index < task.getJobsCount(); index++) {
                // The second answer of a task with a stalled job has only that job's outcome, and not its index.
                if (answer.getOutcomesCount() != task.getJobsCount() || isRewriteMismatch(answer.getOutcomes(index))) {
                    addLine(JOB_PREFIX + task.getJobs(index).getJobId());
                }
            }
        }
    }

    /** Returns a hello that has only the mismatches. */
    WorkerHello.Builder createHello() {
        WorkerHello.Builder hello = WorkerHello.newBuilder();
        for (String line : lines) {
            if (line.startsWith(WORKER_PREFIX)) {
                hello.addFaultyWorkerIds(line.substring(WORKER_PREFIX.length()));
            } else if (line.startsWith(JOB_PREFIX)
                    && Longs.tryParse(line.substring(JOB_PREFIX.length())) instanceof Long jobId) {
                hello.addMismatchedJobIds(jobId);
            }
        }
        return hello;
    }

    /** Call for each heartbeat of a leader while this worker holds no job. */
    void onIdleHeartbeat() {
        if (!lines.isEmpty()) {
            synchronized (this) {
                if (--remainingHeartbeatCount <= 0) {
                    clear();
                }
            }
        }
    }

    synchronized void clear() {
        if (!lines.isEmpty()) {
            lines.clear();
            saveLines();
        }
    }

    private static boolean isRewriteMismatch(SliceOutcome outcome) {
        return outcome.getFailure().getKind() == FailureKind.FAILURE_KIND_REWRITE_MISMATCH;
    }

    private synchronized void addLine(String line) {
        if (lines.add(line)) {
            saveLines();
        }
    }

    /** A failure must not keep the answer from the leader. */
    private void saveLines() {
        try {
            DurableFiles.writeText(file, String.join("\n", lines));
        } catch (IOException e) {
            LOG.warn("Cannot write {}: {}", file, e.toString());
        }
    }
}
