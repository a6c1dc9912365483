package dev.cordon.trusted.job;

import com.google.common.collect.Lists;
import dev.cordon.protocol.task.FileChangeRequest;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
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
    private final Set<Path> removedPaths = ConcurrentHashMap.newKeySet();
    private volatile CompletableFuture<Boolean> decision = new CompletableFuture<>();
    private int nextSequenceNumber;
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

    boolean hasOwnPaths() {
        return !ownPaths.isEmpty();
    }

    /** Whether {@code path} is at or below a path of {@link #addOwnPath}. */
    boolean isOwnPath(Path path) {
        return isWithin(path, ownPaths);
    }

    private static boolean isWithin(Path path, Set<Path> roots) {
        return roots.contains(path) || (path.getParent() instanceof Path parent && isWithin(parent, roots));
    }

    synchronized boolean exceedsPermitLimit(Path path) {
        return permittedPaths.size() == MAX_PERMIT_COUNT && !permittedPaths.contains(path);
    }

    /** Waits for the leader's answer or for the task's cancellation, and returns whether the task may change {@code path}. */
    synchronized boolean tryAcquirePermit(Path path) {
        if (permittedPaths.contains(path)) {
            return true;
        }
        return sendRequest(FileChangeRequest.newBuilder()
                        .setPath(path.toString())
                        .setIndex(permittedPaths.size())
                        .setSequenceNumber(nextSequenceNumber++))
                && permittedPaths.add(path);
    }

    /** The attempt is about to delete or rename {@code path}. */
    void addRemovedPath(Path path) {
        removedPaths.add(path);
    }

    /** Whether {@link #addRemovedPath} has announced {@code path}, and the attempt has not written it. */
    boolean removesExistingPath(Path path) {
        return removedPaths.contains(path) && !isOwnPath(path);
    }

    /** Has the leader forget the files that the attempt has written and deleted, since no retry can duplicate them. */
    void releaseDeletedPaths() {
        if (removedPaths.isEmpty()) {
            return;
        }
        synchronized (this) {
            List<Path> deletedPaths = permittedPaths.stream()
                    .filter(path -> isWithin(path, removedPaths) && Files.notExists(path, LinkOption.NOFOLLOW_LINKS))
                    .toList();
            if (!deletedPaths.isEmpty()
                    && sendRequest(FileChangeRequest.newBuilder()
                            .addAllDeletedPaths(Lists.transform(deletedPaths, Path::toString)))) {
                deletedPaths.forEach(permittedPaths::remove);
                deletedPaths.forEach(removedPaths::remove);
            }
        }
    }

    private boolean sendRequest(FileChangeRequest.Builder request) {
        decision = new CompletableFuture<>();
        if (isCancelled) {
            return false;
        }
        requestSender.accept(request);
        return decision.join();
    }
}
