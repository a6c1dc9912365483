package dev.cordon.client.ingest;

import dev.cordon.client.ingest.ValueScan.ScannedFile;
import dev.cordon.ingest.label.DictionarySegment;
import dev.cordon.protocol.catalog.ExistingFileRule;
import dev.cordon.protocol.catalog.PathStatus;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.storage.DictionaryPaths;
import dev.cordon.storage.StorageClient;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The dictionary segments of one ingest. A file that replaces another stores only the entries that the earlier versions
 * lack, and names those as its bases, so reloads add no entry twice.
 */
final class NewSegments implements ValueScan.SegmentConsumer {
    private final StorageClient storage;
    private final String writerTag;
    private final Map<String, FileSegments> segmentsByPath = new ConcurrentHashMap<>();

    /** @param basePaths the segments of {@code bases} */
    private record FileSegments(List<String> bases, List<String> basePaths, Map<String, Block> blobsByName) {}

    NewSegments(StorageClient storage, String writerTag) {
        this.storage = storage;
        this.writerTag = writerTag;
    }

    /** The calls for one source are consecutive. */
    @Override
    public void acceptSegment(Source source, long[] entries) throws IOException {
        FileSegments file = segmentsByPath.get(source.path());
        if (file == null) {
            file = findBases(source.path());
            segmentsByPath.put(source.path(), file);
        }
        long[] newEntries = entries;
        for (String path : file.basePaths()) {
            Block base = storage.catalog().getFile(path).getBlocks(0);
            newEntries = subtractSorted(
                    newEntries,
                    DictionarySegment.decode(storage.blobs().readBlob(base)).entries());
        }
        if (newEntries.length > 0) {
            byte[] segment = new DictionarySegment(newEntries).encode();
            file.blobsByName()
                    .put(
                            DictionarySegment.computeName(segment),
                            storage.blobs().writeBlob(ByteBuffer.wrap(segment), writerTag));
        }
    }

    List<String> listBases(String path) {
        FileSegments file = segmentsByPath.get(path);
        return file == null ? List.of() : file.bases();
    }

    void publishSegments(List<ScannedFile> scanned) throws IOException {
        Map<String, FileEntry> entries = new HashMap<>();
        for (ScannedFile file : scanned) {
            FileSegments segments = segmentsByPath.get(file.source().path());
            if (segments != null) {
                segments.blobsByName().forEach((name, blob) -> {
                    String path = DictionaryPaths.getContentDirectory(file.contentHash()) + "/" + name;
                    entries.put(
                            path,
                            FileEntry.newBuilder()
                                    .setPath(path)
                                    .setLength(blob.getLength())
                                    .addBlocks(blob)
                                    .setContentHash(name)
                                    .build());
                });
            }
        }
        storage.catalog()
                .publishFiles(List.copyOf(entries.values()), ExistingFileRule.EXISTING_FILE_RULE_SKIP_IDENTICAL);
    }

    /** Fails unless the dictionary still has the entries that were left out. */
    void verifyBases() throws IOException {
        for (FileSegments file : segmentsByPath.values()) {
            Set<String> currentPaths = new HashSet<>();
            for (String hash : file.bases()) {
                currentPaths.addAll(storage.catalog().listFilePaths(DictionaryPaths.getContentDirectory(hash)));
            }
            if (!currentPaths.containsAll(file.basePaths())) {
                throw new IOException(
                        "A purge erased an earlier version of a file during the ingest; repeat the ingest");
            }
        }
    }

    private FileSegments findBases(String path) throws IOException {
        FileSegments file = new FileSegments(new ArrayList<>(), new ArrayList<>(), new HashMap<>());
        FileEntry existing =
                storage.catalog().findStatus(path).map(PathStatus::getEntry).orElse(FileEntry.getDefaultInstance());
        List<String> hashes = Stream.concat(
                        existing.getDictionaryBasesList().stream(), Stream.of(existing.getContentHash()))
                .filter(hash -> !hash.isEmpty())
                .distinct()
                .toList();
        for (String hash : hashes) {
            if (file.basePaths().addAll(storage.catalog().listFilePaths(DictionaryPaths.getContentDirectory(hash)))) {
                file.bases().add(hash);
            }
        }
        return file;
    }

    private static long[] subtractSorted(long[] entries, long[] removed) {
        return LongStream.of(entries)
                .filter(entry -> Arrays.binarySearch(removed, entry) < 0)
                .toArray();
    }
}
