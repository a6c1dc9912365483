package dev.cordon.tests.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cordon.ingest.policy.PolicyParser;
import dev.cordon.loader.ExternalFileClient;
import dev.cordon.loader.SourceList;
import dev.cordon.protocol.node.Member;
import dev.cordon.protocol.node.NodeConfig;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.storage.PurgeReceipt;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An administrator whose directory lacks a trusted worker. */
class OutdatedDirectoryTest {
    @Test
    void purgeAndShardedIngestNameTheMissingWorker(@TempDir Path root) throws Exception {
        try (EmbeddedCluster cluster = new EmbeddedCluster(root, 3, 3)) {
            NodeConfig config = cluster.transport.getConfig();
            List<Member> members = config.members().stream()
                    .filter(member -> !member.id().equals("trusted-3"))
                    .toList();
            try (Transport outdated =
                    new Transport(new NodeConfig(config.directory(), config.id(), members, 1, null))) {
                assertThat(PurgeReceipt.collectConfirmations(outdated).pendingNodeIds())
                        .containsExactly("trusted-3");
                SourceList sources = new SourceList(PolicyParser.parse("format: csv\n"), "/table");
                assertThatThrownBy(() -> new ExternalFileClient(outdated).addShardedFiles("file:///shard", sources))
                        .hasMessageContaining("does not list trusted-3");
            }
        }
    }
}
