package dev.cordon.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.protocol.pool.LinkBytes;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LinkMeterTest {
    @Test
    void keepsItsTotalsWithoutBeingClosed(@TempDir Path directory) throws IOException {
        LinkMeter killed = new LinkMeter(directory);
        killed.chargeJob(1, 10, 200);
        killed.chargeJob(2, 0, 0);
        LinkMeter restarted = new LinkMeter(directory);
        restarted.chargeJob(1, 1, 2);
        assertThat(restarted.getUsage().getJobs())
                .isEqualTo(LinkBytes.newBuilder()
                        .setToUntrusted(11)
                        .setToTrusted(202)
                        .build());
        assertThat(restarted.getIncarnation()).isEqualTo(killed.getIncarnation());
        restarted.markAllJobsChanged();
        assertThat(restarted.takeChangedJobs())
                .containsOnlyKeys(1L, 2L)
                .containsEntry(1L, restarted.getUsage().getJobs());
    }
}
