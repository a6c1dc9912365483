package dev.cordon.trusted.ingest;

import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs calls to workers from one queue for each, so that a slow worker delays only its own calls. */
final class WorkerQueues {
    private WorkerQueues() {}

    /**
     * Starts each worker's calls in their order, and returns all results.
     *
     * @throws ExecutionException for the first failed call, after all others have ended
     */
    static <T> List<T> runCalls(ListMultimap<String, Callable<T>> callsByWorkerId, int callsPerWorker)
            throws ExecutionException, InterruptedException {
        List<ExecutorService> queues = new ArrayList<>();
        List<Future<T>> futures = new ArrayList<>();
        try {
            for (String workerId : callsByWorkerId.keySet()) {
                ExecutorService queue = Executors.newFixedThreadPool(
                        callsPerWorker, Thread.ofVirtual().factory());
                queues.add(queue);
                callsByWorkerId.get(workerId).forEach(call -> futures.add(queue.submit(call)));
            }
            List<T> results = new ArrayList<>();
            for (Future<T> future : futures) {
                results.add(future.get());
            }
            return results;
        } catch (InterruptedException e) {
            queues.forEach(ExecutorService::shutdownNow);
            throw e;
        } finally {
            queues.forEach(ExecutorService::close);
        }
    }
}
