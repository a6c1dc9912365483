package dev.cordon.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cordon.cli.RelabelCommand.AuditResult;
import dev.cordon.cli.RelabelCommand.OutdatedBlock;
import dev.cordon.protocol.files.Block;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RelabelCommandTest {
    @Test
    void listsOutdatedBlocksWhenGatewayDoesNotConfirm() {
        List<OutdatedBlock> blocks = Stream.of("sent", "crossing", "pending")
                .map(id -> new OutdatedBlock(
                        "/visits.csv",
                        Block.newBuilder().setSanitizedId(id).setRowCount(1).build(),
                        0))
                .toList();
        Map<String, Long> sentMillisById = new HashMap<>(Map.of("sent", 1_000L));
        List<String> lines = new ArrayList<>();
        List<String> linesBeforeWait = new ArrayList<>();

        assertThatThrownBy(() -> RelabelCommand.printOutdatedBlocks(
                        blocks,
                        _ -> new AuditResult(Map.copyOf(sentMillisById), Set.of(), "it may have left"),
                        () -> {
                            linesBeforeWait.addAll(lines);
                            sentMillisById.put("crossing", 2_000L);
                            throw new IOException("gateway-1 is silent");
                        },
                        lines::add))
                .hasMessage("gateway-1 is silent");

        assertThat(lines)
                .containsExactly(
                        "/visits.csv: block sent (1 rows from row 0) is outdated; it left at 1970-01-01T00:00:01Z",
                        "/visits.csv: block crossing (1 rows from row 0) is outdated; it left at 1970-01-01T00:00:02Z",
                        "/visits.csv: block pending (1 rows from row 0) is outdated; it may have left",
                        "2 of 3 outdated blocks had already left.");
        assertThat(linesBeforeWait).containsExactly(lines.getFirst());
    }
}
