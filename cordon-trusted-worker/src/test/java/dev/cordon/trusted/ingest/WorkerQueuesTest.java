package dev.cordon.trusted.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class WorkerQueuesTest {
    private static final int CALL_COUNT = 20;

    private final ListMultimap<String, Callable<Boolean>> calls = LinkedListMultimap.create();

    @Test
    void stalledWorkerDelaysNoCallToAnother() throws Exception {
        CountDownLatch fastCalls = new CountDownLatch(CALL_COUNT);
        for (int index = 0; index < CALL_COUNT; index++) {
            calls.put("slow", () -> fastCalls.await(10, TimeUnit.SECONDS));
            calls.put("fast", () -> {
                fastCalls.countDown();
                return true;
            });
        }

        assertThat(WorkerQueues.runCalls(calls, 1)).hasSize(2 * CALL_COUNT).containsOnly(true);
    }

    @Test
    void failedCallEndsNoOther() {
        AtomicInteger finishedCount = new AtomicInteger();
        calls.put("failing", () -> {
            throw new IOException("unreadable");
        });
        for (int index = 0; index < CALL_COUNT; index++) {
            calls.put(index % 2 == 0 ? "failing" : "other", () -> finishedCount.incrementAndGet() > 0);
        }

        assertThatThrownBy(() -> WorkerQueues.runCalls(calls, 1))
                .isInstanceOf(ExecutionException.class)
                .hasRootCauseMessage("unreadable");
        assertThat(finishedCount).hasValue(CALL_COUNT);
    }
}
