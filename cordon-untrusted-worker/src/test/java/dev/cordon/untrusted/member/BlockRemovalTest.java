package dev.cordon.untrusted.member;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlockRemovalTest implements BlockStore.Listener {
    private final BlockingQueue<String> removedIds = new LinkedBlockingQueue<>();

    @Test
    void aBlockIsReportedAsRemovedOnlyOnceItsFileIsGone(@TempDir Path directory) throws Exception {
        String blockId = "0".repeat(32);
        // A directory with an entry cannot be deleted, whoever runs the test.
        Path file =
                Files.createDirectories(directory.resolve(BlockStore.DIRECTORY).resolve(blockId));
        Path obstacle = Files.createFile(file.resolve("obstacle"));
        BlockStore store = new BlockStore(directory);
        store.setListener(this);

        store.removeBlock(blockId);
        assertThat(removedIds).isEmpty();

        Files.delete(obstacle);
        assertThat(removedIds.poll(1, TimeUnit.MINUTES)).isEqualTo(blockId);
        assertThat(file).doesNotExist();
    }

    @Test
    void theRemovalOfAnAbsentBlockIsConfirmed(@TempDir Path directory) throws Exception {
        String blockId = "0".repeat(32);
        BlockStore store = new BlockStore(directory);
        store.setListener(this);

        store.removeBlock(blockId);

        assertThat(removedIds).containsExactly(blockId);
    }

    @Override
    public void onInventory(List<String> blockIds) {}

    @Override
    public void onBlockAdded(String blockId) {}

    @Override
    public void onBlockRemoved(String blockId) {
        removedIds.add(blockId);
    }
}
