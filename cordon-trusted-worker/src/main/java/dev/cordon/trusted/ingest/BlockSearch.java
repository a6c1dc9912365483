package dev.cordon.trusted.ingest;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import dev.cordon.format.SanitizedBlock;
import dev.cordon.ingest.block.OriginalBlock;
import dev.cordon.ingest.label.dictionary.DictionaryState;
import dev.cordon.ingest.label.entry.IndexMemory;
import dev.cordon.ingest.label.index.LaterLabels;
import dev.cordon.ingest.label.index.ReadLogPool;
import dev.cordon.ingest.label.index.TokenIndex;
import dev.cordon.ingest.table.Schema;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.BlockRemainder;
import dev.cordon.protocol.files.Table;
import dev.cordon.protocol.ingest.SearchBlocksRequest;
import dev.cordon.protocol.ingest.SearchBlocksResponse;
import dev.cordon.protocol.ingest.SelectBlocksRequest;
import dev.cordon.protocol.ingest.SelectBlocksResponse;
import dev.cordon.storage.LocalBlobStore;
import dev.cordon.storage.StorageClient;
import dev.cordon.trusted.WorkerContext;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** This worker's part of the search for later labels. It keeps an index of each local block that it has searched. */
final class BlockSearch {
    private static final Interner<Table> TABLES = Interners.newWeakInterner();

    private final StorageClient storage;
    private final LocalBlobStore blobStore;
    private final WorkerDictionary dictionary;
    private final LocalBlockWriter cores;
    private final IndexMemory memory;
    private final ReadLogPool logs = new ReadLogPool();
    private final Map<Key, TokenIndex> indexes = new ConcurrentHashMap<>();

    /** A relabeling may keep a blob under another policy. */
    private record Key(String blobId, Table table) {}

    BlockSearch(WorkerContext context, WorkerDictionary dictionary, LocalBlockWriter cores) {
        storage = context.getStorage();
        blobStore = context.getBlobStore();
        this.dictionary = dictionary;
        this.cores = cores;
        memory = new IndexMemory(dictionary.getDirectory());
        context.addReconciliationAction(this::eraseDeletedIndexes);
    }

    SelectBlocksResponse selectBlocks(SelectBlocksRequest request) throws IOException {
        DictionaryState state = dictionary.getState(request.getDictionaryIndexHash());
        Table table = TABLES.intern(request.getTable());
        SelectBlocksResponse.Builder response = SelectBlocksResponse.newBuilder();
        for (int blockIndex = 0; blockIndex < request.getBlocksCount(); blockIndex++) {
            Block block = request.getBlocks(blockIndex);
            TokenIndex index = indexes.get(new Key(block.getBlobId(), table));
            if (index == null
                    || !blobStore.hasBlob(block.getBlobId())
                    || cores.computeOnCore(() -> index.needsSearch(state, block.getWithdrawnColumnsList()))) {
                response.addBlockIndexes(blockIndex);
            }
        }
        return response.build();
    }

    SearchBlocksResponse searchBlocks(SearchBlocksRequest request) throws IOException {
        DictionaryState state = dictionary.getState(request.getDictionaryIndexHash());
        Table table = TABLES.intern(request.getTable());
        Schema schema = Schema.parse(table);
        SearchBlocksResponse.Builder response = SearchBlocksResponse.newBuilder();
        for (int blockIndex = 0; blockIndex < request.getBlocksCount(); blockIndex++) {
            if (request.getIsIndexing() && memory.isFull()) {
                break;
            }
            Block block = request.getBlocks(blockIndex);
            OriginalBlock original = OriginalBlock.open(storage.blobs().readBlob(block));
            Key key = new Key(block.getBlobId(), table);
            TokenIndex index = indexes.computeIfAbsent(key, _ -> new TokenIndex(memory, logs));
            List<Integer> matchingColumns;
            try {
                matchingColumns = cores.computeOnCore(() -> index.findMatchingColumns(
                        original.getSanitizedView(),
                        original::findColumn,
                        schema,
                        state,
                        block.getWithdrawnColumnsList()));
            } finally {
                // A purge may have removed the index while the search waited for a core. No later erasure would find
                // it.
                if (!index.equals(indexes.get(key)) || !blobStore.hasBlob(block.getBlobId())) {
                    indexes.remove(key, index);
                    index.erase();
                }
            }
            if (!matchingColumns.isEmpty()) {
                response.putRemaindersByBlockIndex(
                        blockIndex,
                        createRemainder(
                                original,
                                schema,
                                Stream.concat(block.getWithdrawnColumnsList().stream(), matchingColumns.stream())
                                        .toList()));
            }
        }
        return response.build();
    }

    private static BlockRemainder createRemainder(
            OriginalBlock original, Schema schema, List<Integer> matchingColumns) {
        List<Integer> columns = LaterLabels.addStructures(original.getSanitizedView(), schema, matchingColumns);
        original.withdrawColumns(columns);
        if (LaterLabels.listSearchedColumns(original.getSanitizedView(), schema)
                .findAny()
                .isEmpty()) {
            return BlockRemainder.getDefaultInstance();
        }
        byte[] bytes = original.readSanitizedBytes();
        return BlockRemainder.newBuilder()
                .addAllWithdrawnColumns(columns)
                .setSanitizedId(SanitizedBlock.computeId(bytes))
                .setSanitizedBytes(bytes.length)
                .build();
    }

    /** Erases the indexes of the blobs that this worker no longer has. A worker confirms a purge only after this. */
    private void eraseDeletedIndexes() {
        indexes.forEach((key, index) -> {
            if (!blobStore.hasBlob(key.blobId()) && indexes.remove(key, index)) {
                index.erase();
            }
        });
    }
}
