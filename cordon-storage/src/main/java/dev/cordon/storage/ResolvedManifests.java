package dev.cordon.storage;

import dev.cordon.protocol.InputManifest;
import dev.cordon.protocol.TableReferences;
import dev.cordon.protocol.catalog.ResolvedManifest;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.files.Table;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Builds the {@link ResolvedManifest} that the coordinator leader gives to trusted workers. */
public final class ResolvedManifests {

    private ResolvedManifests() {}

    /** {@code files} are those of {@code input}, each with at least its first block. */
    public static ResolvedManifest create(InputManifest input, List<FileEntry> files) {
        ResolvedManifest.Builder manifest = ResolvedManifest.newBuilder().setPackedManifest(input.getPacked());
        TableReferences tables = new TableReferences();
        Set<Table> sampledTables = new HashSet<>();
        for (FileEntry file : files) {
            FileEntry.Builder summary = FileEntry.newBuilder()
                    .setLength(file.getLength())
                    .setConversion(file.getConversion())
                    .setConvertedLength(file.getConvertedLength());
            if (file.hasTable()) {
                summary.setTable(file.getTable()).setContentHash(file.getContentHash());
                if (file.getBlocksCount() > 0
                        && file.getBlocks(0).getRowCount() > 0
                        && sampledTables.add(file.getTable())) {
                    summary.addBlocks(file.getBlocks(0));
                }
            }
            manifest.addFiles(tables.encodeFile(summary.build()));
        }
        return manifest.build();
    }
}
