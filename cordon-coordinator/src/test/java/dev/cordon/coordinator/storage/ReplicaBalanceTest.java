package dev.cordon.coordinator.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.cordon.coordinator.catalog.CatalogDriver;
import dev.cordon.protocol.catalog.NodeState;
import dev.cordon.protocol.catalog.WorkerStatus;
import dev.cordon.protocol.files.FileEntry;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaBalanceTest {
    private static final WorkerView WORKERS = new WorkerView(
            Maps.toMap(
                    Set.of("w1", "w2", "w3", "w4"),
                    id -> WorkerStatus.newBuilder()
                            .setWorkerId(id)
                            .setState(NodeState.NODE_STATE_UP)
                            .setUsableBytes(1L << 40)
                            .build()),
            Set.of());

    @ParameterizedTest
    @CsvSource({"1, 0", "2, 1"})
    void blockMovesOnlyIfThatNarrowsTheGap(int blockCount, int expectedMoveCount) {
        CatalogDriver driver = new CatalogDriver();
        for (int index = 0; index < blockCount; index++) {
            FileEntry.Builder file = driver.createFile("/" + index, "").toBuilder();
            file.getBlocksBuilder(0).setStoredBytes(100 << 20).addReplicas("w3");
            driver.replaceFiles(file.build());
        }

        assertThat(ReplicaBalance.planMoves(driver.catalog, WORKERS, "w4", false)
                        .getBlocksList())
                .hasSize(expectedMoveCount);
    }
}
