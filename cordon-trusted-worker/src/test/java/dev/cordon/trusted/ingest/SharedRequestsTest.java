package dev.cordon.trusted.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SharedRequestsTest {
    @Test
    void pollGetsItsOwnRunAndANewCallerOneThatStartsLater() throws Exception {
        Semaphore starts = new Semaphore(0);
        Semaphore ends = new Semaphore(0);
        AtomicInteger runCount = new AtomicInteger();
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            SharedRequests<Integer> requests = new SharedRequests<>(executor, () -> {
                starts.release();
                ends.acquire();
                return runCount.incrementAndGet();
            });
            long firstId = requests.joinRequest(0).id();
            starts.acquire();

            long secondId = requests.joinRequest(0).id();
            long unknownId = requests.joinRequest(-1).id();
            ends.release(10);

            assertThat(unknownId).isEqualTo(secondId);
            assertThat(requests.joinRequest(secondId).result().get()).isEqualTo(2);
            assertThat(requests.joinRequest(firstId).result().get()).isEqualTo(1);
        }
        assertThat(runCount).hasValue(2);
    }
}
