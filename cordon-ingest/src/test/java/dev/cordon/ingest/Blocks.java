package dev.cordon.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.cordon.format.BlockView;
import dev.cordon.format.OriginalView;
import dev.cordon.ingest.block.EncodedBlock;
import dev.cordon.ingest.block.JoinedBlock;
import dev.cordon.ingest.block.OriginalBlock;
import dev.cordon.ingest.testing.MemoryIngest;
import dev.cordon.ingest.testing.MemoryIngest.IngestedFile;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.BlockKind;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;

/** Decodes ingested files for assertions. */
final class Blocks {
    private Blocks() {}

    static List<String> sanitize(String policy, String file) throws IOException {
        return readSanitizedRows(MemoryIngest.ingest(policy, file.getBytes(UTF_8)));
    }

    /** Each row's fields joined with '|', with '#' for a withheld field. */
    static List<String> readSanitizedRows(IngestedFile file) {
        List<String> rows = new ArrayList<>();
        for (OriginalView original : openViews(file)) {
            BlockView view = original.getSanitizedView();
            for (int row = 0; row < view.getRowCount(); row++) {
                StringJoiner fields = new StringJoiner("|");
                for (int column = 0; column < view.getColumnCount(); column++) {
                    boolean withheld = Arrays.binarySearch(view.getWithheldRows(column), row) >= 0;
                    fields.add(withheld ? "#" : view.getColumn(column).getString(row));
                }
                rows.add(fields.toString());
            }
        }
        return rows;
    }

    /** One view for each map task. */
    static List<OriginalView> openViews(IngestedFile file) {
        List<OriginalView> views = new ArrayList<>();
        List<EncodedBlock> blocks = file.blocks();
        for (int index = 0; index < blocks.size(); index++) {
            OriginalBlock head = OriginalBlock.open(blocks.get(index).originalBytes());
            Map<Block, OriginalBlock> parts = new IdentityHashMap<>();
            List<Block> partBlocks = new ArrayList<>();
            while (index + 1 < blocks.size() && blocks.get(index + 1).block().getKind() == BlockKind.BLOCK_KIND_PART) {
                EncodedBlock part = blocks.get(++index);
                parts.put(part.block(), OriginalBlock.open(part.originalBytes()));
                partBlocks.add(part.block());
            }
            views.add(parts.isEmpty() ? head : new JoinedBlock(head, partBlocks, parts::get));
        }
        return views;
    }

    static byte[] readFile(IngestedFile file) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        openViews(file).forEach(view -> view.readParts().forEach(bytes::writeBytes));
        return bytes.toByteArray();
    }

    static List<String> listSanitizedIds(IngestedFile file) {
        return file.blocks().stream()
                .filter(block -> block.block().getKind() != BlockKind.BLOCK_KIND_PART)
                .map(block -> block.block().getSanitizedId())
                .toList();
    }
}
