package dev.cordon.trusted.ingest;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cordon.ingest.block.BlockEncoder;
import dev.cordon.ingest.block.BlockJoiner;
import dev.cordon.ingest.block.EncodedBlock;
import dev.cordon.ingest.block.LabeledRecords;
import dev.cordon.ingest.block.OriginalBlock;
import dev.cordon.ingest.label.Labeler;
import dev.cordon.ingest.label.SearchCache;
import dev.cordon.ingest.label.dictionary.Dictionary;
import dev.cordon.ingest.table.Records;
import dev.cordon.loader.BlockWriter;
import dev.cordon.loader.EarlierBlocks;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.ingest.RecordLabels;
import dev.cordon.storage.BlobClient;
import dev.cordon.trusted.WorkerContext;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import org.apache.hadoop.util.functional.CallableRaisingIOE;

/** Labels and encodes on this worker's cores. */
final class LocalBlockWriter implements BlockWriter {
    private final BlobClient blobs;
    private final WorkerDictionary dictionary;

    /** Bounds the memory of the batches being worked on. A block that waits for its replicas holds no permit. */
    private final Semaphore cores;

    /** At most one for each permit of {@link #cores}. The last one used is the likeliest to suit the next batch. */
    private final Deque<SearchCache> idleCaches;

    private final String placementKey;

    LocalBlockWriter(WorkerContext context, WorkerDictionary dictionary) {
        this(
                context.getStorage().blobs(),
                dictionary,
                new Semaphore(context.getConfig().threadCount(), true),
                new ConcurrentLinkedDeque<>(),
                "");
    }

    private LocalBlockWriter(
            BlobClient blobs,
            WorkerDictionary dictionary,
            Semaphore cores,
            Deque<SearchCache> idleCaches,
            String placementKey) {
        this.blobs = blobs;
        this.dictionary = dictionary;
        this.cores = cores;
        this.idleCaches = idleCaches;
        this.placementKey = placementKey;
    }

    /** A writer whose blocks all go to the same workers. */
    BlockWriter withPlacementKey(String key) {
        return new LocalBlockWriter(blobs, dictionary, cores, idleCaches, key);
    }

    @Override
    public RecordLabels labelRecords(Records records, String dictionaryIndexHash, long[] keptPositions)
            throws IOException {
        Dictionary current = dictionary.getDictionary(dictionaryIndexHash);
        return computeOnCore(() -> {
            SearchCache cache = Objects.requireNonNullElseGet(idleCaches.pollFirst(), SearchCache::new);
            RecordLabels labels = Labeler.labelRecords(records, current, keptPositions, cache);
            idleCaches.addFirst(cache);
            return labels;
        });
    }

    @Override
    public Block storeBlock(LabeledRecords block, List<Block> earlier, String writerTag) throws IOException {
        return writeBlock(computeOnCore(() -> BlockEncoder.encodeBlock(block)), earlier, writerTag);
    }

    @Override
    public Block joinBlocks(List<Block> parts, List<Block> earlier, String writerTag) throws IOException {
        return writeBlock(computeOnCore(() -> joinParts(parts)), earlier, writerTag);
    }

    @Override
    public Block storeBytes(byte[] bytes, List<Block> earlier, String writerTag) throws IOException {
        Optional<Block> kept = EarlierBlocks.findEqualBlob(blobs, earlier, bytes);
        return kept.isPresent() ? kept.get() : blobs.writeBlob(ByteBuffer.wrap(bytes), writerTag, placementKey);
    }

    <T> T computeOnCore(CallableRaisingIOE<T> step) throws IOException {
        cores.acquireUninterruptibly();
        try {
            return step.apply();
        } finally {
            cores.release();
        }
    }

    private EncodedBlock joinParts(List<Block> parts) throws IOException {
        checkArgument(!parts.isEmpty(), "parts is empty");
        BlockJoiner joiner = new BlockJoiner(OriginalBlock.open(blobs.readBlob(parts.getFirst())));
        for (Block part : parts.subList(1, parts.size())) {
            joiner.addPart(OriginalBlock.open(blobs.readBlob(part)));
        }
        return joiner.finishBlock();
    }

    private Block writeBlock(EncodedBlock encoded, List<Block> earlier, String writerTag) throws IOException {
        return storeBytes(encoded.originalBytes(), earlier, writerTag).toBuilder()
                .clearLength()
                .mergeFrom(encoded.block())
                .build();
    }
}
