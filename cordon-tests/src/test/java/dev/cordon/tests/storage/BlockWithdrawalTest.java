package dev.cordon.tests.storage;

import static dev.cordon.tests.storage.CatalogIncarnationTest.ingestFiles;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.loader.Ingester;
import dev.cordon.protocol.catalog.NodeState;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.ingest.WithdrawOutdatedBlocksResponse;
import dev.cordon.protocol.node.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The search for later labels, when a worker or a block fails. */
class BlockWithdrawalTest {
    private static final int NOTE_COUNT = 24;

    private EmbeddedCluster cluster;
    private List<String> notePaths;

    @BeforeEach
    void ingestNotes(@TempDir Path root) throws Exception {
        cluster = new EmbeddedCluster(root, 1, 3);
        ingestFiles(cluster, "/notes", NOTE_COUNT, index -> "Author" + index + ",met Quillfeather " + index + "\n");
        ingestFiles(cluster, "/clean", 6, index -> "Author" + index + ",met nobody " + index + "\n");
        notePaths = cluster.catalog.listFilePaths("/notes");
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void anotherWorkerSearchesTheBlocksOfOneThatFails() throws Exception {
        cluster.stopNode("trusted-1");
        cluster.startNodeWithout("trusted-1", "trusted-2");
        cluster.waitUntilWorkersAreUp();

        assertThat(labelNameAndSearch()).containsExactlyInAnyOrderElementsOf(notePaths);
    }

    @Test
    void blockWithNoReplicaIsWithdrawnAndDelaysNoOther() throws Exception {
        FileEntry lost = cluster.catalog.getFile("/clean/0.csv");
        for (String id : cluster.listIds(Role.TRUSTED_WORKER)) {
            Files.deleteIfExists(cluster.getReplicaPath(id, lost.getBlocks(0).getBlobId()));
        }

        assertThat(labelNameAndSearch())
                .containsAll(notePaths)
                .contains(lost.getPath())
                .hasSize(NOTE_COUNT + 1);
    }

    @Test
    void unreadableBlockDoesNotWaitForALostWorker() throws Exception {
        FileEntry lost = cluster.catalog.getFile("/clean/0.csv");
        cluster.stopNode("trusted-3");
        for (String id : cluster.listIds(Role.TRUSTED_WORKER)) {
            Files.deleteIfExists(cluster.getReplicaPath(id, lost.getBlocks(0).getBlobId()));
        }
        cluster.advanceClock(Duration.ofMinutes(2));
        EmbeddedCluster.waitUntil(
                "two workers are UP",
                () -> cluster.catalog.listWorkers().stream()
                                .filter(worker -> worker.getState() == NodeState.NODE_STATE_UP)
                                .count()
                        == 2);

        assertThat(labelNameAndSearch()).contains(lost.getPath()).hasSize(NOTE_COUNT + 1);
    }

    /** Returns the paths of the files with a withdrawn block. */
    private Set<String> labelNameAndSearch() throws IOException {
        ingestFiles(cluster, "/patients", 1, _ -> "Quillfeather,stable\n");
        WithdrawOutdatedBlocksResponse search =
                Ingester.withdrawOutdatedBlocks(cluster.transport, Duration.ofMinutes(2));
        assertThat(search.getIsComplete()).as(search.getFailure()).isTrue();
        return search.getWithdrawnCountsByPathMap().keySet();
    }
}
