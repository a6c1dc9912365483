package dev.cordon.untrusted.member;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class UploadFenceTest {
    private final UploadFence fence = new UploadFence();
    private final List<String> events = new ArrayList<>();

    @Test
    void onlyTheCancelledUploadIsNotWritten() throws IOException {
        fence.cancelUpload(1, () -> events.add("cancelled 1"));

        assertThat(fence.writeUnlessCancelled(1, () -> events.add("wrote 1"))).isFalse();
        assertThat(fence.writeUnlessCancelled(2, () -> events.add("wrote 2"))).isTrue();
        assertThat(events).containsExactly("cancelled 1", "wrote 2");
    }

    @Test
    void aCancellationIsAcknowledgedAfterTheRunningWrite() throws IOException {
        fence.writeUnlessCancelled(1, () -> {
            fence.cancelUpload(1, () -> events.add("cancelled"));
            events.add("wrote");
        });

        assertThat(events).containsExactly("wrote", "cancelled");
    }
}
