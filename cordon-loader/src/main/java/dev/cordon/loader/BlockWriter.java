package dev.cordon.loader;

import dev.cordon.ingest.block.LabeledRecords;
import dev.cordon.ingest.table.Records;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.ingest.RecordLabels;
import java.io.IOException;
import java.util.List;

/** Labels records and stores blocks, in this process or on other workers. Thread-safe. */
public interface BlockWriter {
    /** @param keptPositions as {@link dev.cordon.ingest.label.KeptFields#listPositions} */
    RecordLabels labelRecords(Records records, String dictionaryIndexHash, long[] keptPositions) throws IOException;

    /** Each method that stores a block returns one of {@code earlier} instead if that has the same bytes. */
    Block storeBlock(LabeledRecords block, List<Block> earlier, String writerTag) throws IOException;

    Block joinBlocks(List<Block> parts, List<Block> earlier, String writerTag) throws IOException;

    /** Stores bytes of a converted file as they are. */
    Block storeBytes(byte[] bytes, List<Block> earlier, String writerTag) throws IOException;
}
