package dev.cordon.coordinator.untrusted;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.protocol.link.WorkerGroup;
import dev.cordon.protocol.pool.UploadFinished;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FullGroupTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void backoffSurvivesAReattachmentOnlyWhileADiskIsFull(boolean isDiskFull) {
        GroupState group = new GroupState(new WorkerGroup(0, List.of()), 0);
        UploadPlanner uploads = new UploadPlanner(new BlockResidency(List.of(), _ -> 0), List.of(group), _ -> null, 0);
        uploads.onUploadFinished(
                group,
                UploadFinished.newBuilder()
                        .setSanitizedId("%032d".formatted(1))
                        .setIsDiskFull(isDiskFull)
                        .build(),
                0);

        uploads.clearBackoff(group, 0);

        assertThat(group.nextUploadNanos > 0).isEqualTo(isDiskFull);
    }
}
