package dev.cordon.trusted.job;

import dev.cordon.protocol.task.FileChangeRequest;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** The local paths outside its own directories that one attempt changes, and the leader's permits for them. Thread-safe. */
public final class LocalFileChanges {
    /** Bounds the task's entry in the catalog. */
    private static final int MAX_PERMIT_COUNT = 64;

    private final Set<Path> ownPaths = ConcurrentHashMap.newKeySet();
    private final Set<Path> permittedPaths = new HashSet<>();
    private volatile CompletableFuture<Boolean> decision = new CompletableFuture<>();
    private volatile boolean isCancelled;
    private volatile Consumer<FileChangeRequest.Builder> requestSender = _ -> grantRequest();

    /** Until this call, a request is granted: a fetch of map output, which is no task, has no entry in the catalog. */
    public void setRequestSender(Consumer<FileChangeRequest.Builder> sender) {
        requestSender = sender;
    }

    public void grantRequest() {
        decision.complete(true);
    }

    void denyRequests() {
        isCancelled = true;
        decision.complete(false);
    }

    /** The attempt writes {@code path}, or creates that directory. */
    void addOwnPath(Path path) {
        ownPaths.add(path);
    }

    /** Whether {@code path} is at or below a path of {@link #addOwnPath}. */
    boolean isOwnPath(Path path) {
        return ownPaths.contains(path) || (path.getParent() instanceof Path parent && isOwnPath(parent));
    }

    synchronized boolean exceedsPermitLimit(Path path) {
        return permittedPaths.size() == MAX_PERMIT_COUNT && !permittedPaths.contains(path);
    }

    /** Waits for the leader's answer or for the task's cancellation, and returns whether the task may change {@code path}. */
    synchronized boolean tryAcquirePermit(Path path) {
        if (permittedPaths.contains(path)) {
            return true;
        }
        decision = new CompletableFuture<>();
        if (isCancelled) {
            return false;
        }
        requestSender.accept(
                FileChangeRequest.newBuilder().setPath(path.toString()).setIndex(permittedPaths.size()));
        return decision.join() && permittedPaths.add(path);
    }
}
