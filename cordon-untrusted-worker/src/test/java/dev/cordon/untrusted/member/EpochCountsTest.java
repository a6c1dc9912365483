package dev.cordon.untrusted.member;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.cordon.protocol.link.EpochBytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EpochCountsTest {
    @Test
    void replacesADamagedFileAndKeepsTheLastEpochsWithoutBeingClosed(@TempDir Path directory) throws IOException {
        Files.write(directory.resolve("link-epochs"), new byte[] {-1, 0});
        EpochCounts killed = new EpochCounts(directory);
        for (long epoch = 1; epoch <= 5; epoch++) {
            killed.addBytes(epoch, epoch, 0);
        }
        killed.addBytes(3, 10, 200);
        assertThat(new EpochCounts(directory).listEndedEpochs(5))
                .extracting(EpochBytes::getEpoch, EpochBytes::getToUntrusted, EpochBytes::getToTrusted)
                .containsExactlyInAnyOrder(tuple(2L, 2L, 0L), tuple(3L, 13L, 200L), tuple(4L, 4L, 0L));
    }
}
