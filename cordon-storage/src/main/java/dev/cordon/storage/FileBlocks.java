package dev.cordon.storage;

import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.BlockKind;
import dev.cordon.protocol.files.Conversion;
import dev.cordon.protocol.files.FileEntry;
import java.util.ArrayList;
import java.util.List;

/** Selects from a file's blocks by their {@link BlockKind}. */
public final class FileBlocks {
    private FileBlocks() {}

    public static boolean isConverted(FileEntry file) {
        return file.getConversion() != Conversion.CONVERSION_NONE;
    }

    /** The blocks that hold the file's bytes, in order. */
    public static List<Block> listContentBlocks(FileEntry file) {
        return file.getBlocksList().stream()
                .filter(block -> block.getKind() != BlockKind.BLOCK_KIND_JOINED
                        && (block.getKind() == BlockKind.BLOCK_KIND_SOURCE) == isConverted(file))
                .toList();
    }

    /** The file whose bytes are its table's: {@code file} itself, unless it is converted. */
    public static FileEntry getConvertedFile(FileEntry file) {
        if (!isConverted(file)) {
            return file;
        }
        return file.toBuilder()
                .clearConversion()
                .clearConvertedLength()
                .setLength(file.getConvertedLength())
                .clearBlocks()
                .addAllBlocks(file.getBlocksList().stream()
                        .filter(block -> block.getKind() != BlockKind.BLOCK_KIND_SOURCE)
                        .toList())
                .build();
    }

    /** The table's blocks as map tasks take them, each joined block with its parts. No withheld size changes their count. */
    public static List<Block> listMapBlocks(FileEntry file) {
        List<Block> blocks = new ArrayList<>();
        for (Block block : getConvertedFile(file).getBlocksList()) {
            if (block.getKind() == BlockKind.BLOCK_KIND_PART) {
                Block joined = blocks.removeLast();
                blocks.add(joined.toBuilder()
                        .addParts(block)
                        .setLength(joined.getLength() + block.getLength())
                        .build());
            } else {
                blocks.add(block);
            }
        }
        return blocks;
    }
}
