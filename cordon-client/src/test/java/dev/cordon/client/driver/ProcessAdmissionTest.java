package dev.cordon.client.driver;

import static dev.cordon.client.driver.ProcessAdmission.PROCESS_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ProcessAdmissionTest {
    @Test
    void hundredsOfStartedProcessesRunAtOnceAndOnlyTheirStartsAreLimited() throws Exception {
        ProcessAdmission admission = new ProcessAdmission(1, 1000 * PROCESS_BYTES, () -> Long.MAX_VALUE);
        for (int index = 0; index < 500; index++) {
            admission.acquirePermit("waiting").recordStart();
        }
        ProcessAdmission.Permit starting = admission.acquirePermit("starting");

        FutureTask<ProcessAdmission.Permit> next = startBlockedRequest(admission);
        starting.recordStart();

        assertThat(next.get()).isNotNull();
    }

    @Test
    void onlyALoneProcessStartsWithoutMemory() throws Exception {
        AtomicLong availableBytes = new AtomicLong();
        ProcessAdmission admission = new ProcessAdmission(4, 10 * PROCESS_BYTES, availableBytes::get);
        admission.acquirePermit("lone").recordStart();

        FutureTask<ProcessAdmission.Permit> next = startBlockedRequest(admission);
        availableBytes.set(2 * PROCESS_BYTES);

        assertThat(next.get()).isNotNull();
    }

    private static FutureTask<ProcessAdmission.Permit> startBlockedRequest(ProcessAdmission admission) {
        FutureTask<ProcessAdmission.Permit> request = new FutureTask<>(() -> admission.acquirePermit("next"));
        Thread thread = Thread.ofPlatform().daemon().start(request);
        await().until(() -> thread.getState() == Thread.State.TIMED_WAITING);
        return request;
    }
}
