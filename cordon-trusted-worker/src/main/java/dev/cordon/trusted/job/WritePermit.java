package dev.cordon.trusted.job;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** The leader's permission for one task to write outside the cluster, which it gives to one attempt only. Thread-safe. */
public final class WritePermit {
    private final AtomicBoolean isRequested = new AtomicBoolean();
    private final CompletableFuture<Boolean> decision = new CompletableFuture<>();
    private volatile Runnable sendRequest = this::deny;

    /** Until this call, a request is denied. */
    public void setRequestSender(Runnable sender) {
        sendRequest = sender;
    }

    public void grant() {
        decision.complete(true);
    }

    void deny() {
        decision.complete(false);
    }

    public boolean isGranted() {
        return decision.getNow(false);
    }

    /** Waits for the leader's answer or for the task's cancellation, and returns whether the task may write. */
    boolean tryAcquire() {
        if (!decision.isDone() && isRequested.compareAndSet(false, true)) {
            sendRequest.run();
        }
        return decision.join();
    }
}
