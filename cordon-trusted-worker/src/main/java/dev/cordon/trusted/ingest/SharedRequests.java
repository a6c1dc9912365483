package dev.cordon.trusted.ingest;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Runs an action for callers that poll for its result. Each gets a run that starts after its first call, and all that
 * arrive before a run starts share it. Thread-safe.
 */
final class SharedRequests<T> {
    /** A caller whose request is forgotten waits for another run. */
    private static final int MAX_KNOWN_REQUESTS = 64;

    private final ExecutorService executor;
    private final Callable<T> action;
    private final Cache<Long, Request<T>> requestsById =
            CacheBuilder.newBuilder().maximumSize(MAX_KNOWN_REQUESTS).build();
    private @Nullable Request<T> queued;

    /** @param id positive and random, so that no other process knows it */
    record Request<T>(long id, Future<T> result) {}

    SharedRequests(ExecutorService executor, Callable<T> action) {
        this.executor = executor;
        this.action = action;
    }

    /** Returns the request with {@code id}, or if that is unknown one that has not started. */
    synchronized Request<T> joinRequest(long id) {
        if (requestsById.getIfPresent(id) instanceof Request<T> known) {
            return known;
        }
        if (queued == null) {
            queued = new Request<>(
                    ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE), executor.submit(this::runAction));
            requestsById.put(queued.id(), queued);
        }
        return queued;
    }

    private T runAction() throws Exception {
        synchronized (this) {
            queued = null;
        }
        return action.call();
    }
}
