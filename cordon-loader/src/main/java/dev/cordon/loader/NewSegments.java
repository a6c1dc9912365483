package dev.cordon.loader;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.cordon.ingest.label.dictionary.DictionarySegment;
import dev.cordon.protocol.catalog.ExistingFileRule;
import dev.cordon.protocol.catalog.Publish;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.storage.BlobClient;
import dev.cordon.storage.CatalogClient;
import dev.cordon.storage.DictionaryPaths;
import dev.cordon.storage.StorageClient;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The dictionary segments of one ingest. A file that replaces another stores only the entries that the earlier versions
 * lack, and names those as its bases, so reloads add no entry twice. Publishing segments only adds to the dictionary.
 */
final class NewSegments implements SegmentBuilder.SegmentConsumer {
    /** Tells a segment from those of the first release. */
    static final String NAME_SUFFIX = "-2";

    /** For more contents, one listing of all is faster than one for each. */
    private static final int MAX_LISTED_CONTENTS = 100;

    private final StorageClient storage;
    private final String writerTag;
    private final Map<String, FileSegments> segmentsByPath = new HashMap<>();

    /** @param baseSegments the segments whose entries are left out */
    private record FileSegments(List<String> bases, List<FileEntry> baseSegments, Map<String, Block> blobsByName) {}

    NewSegments(StorageClient storage, String writerTag) {
        this.storage = storage;
        this.writerTag = writerTag;
    }

    /**
     * Decides each source's bases, from the files that exist at their paths. Precedes every other call.
     *
     * @param storesAllEntries whether to store also the entries that the bases have
     */
    void chooseBases(List<Source> sources, Map<String, FileEntry> existingByPath, boolean storesAllEntries)
            throws IOException {
        Map<String, List<FileEntry>> segmentsByHash =
                storesAllEntries ? Map.of() : listSegments(storage.catalog(), existingByPath.values());
        Set<String> lostPaths = LostBlobs.findUnreadablePaths(
                storage.blobs(),
                segmentsByHash.values().stream().flatMap(List::stream).toList());
        for (Source source : sources) {
            FileSegments file = new FileSegments(new ArrayList<>(), new ArrayList<>(), new HashMap<>());
            for (String hash : listHashes(existingByPath.getOrDefault(source.path(), FileEntry.getDefaultInstance()))) {
                if (storesAllEntries || segmentsByHash.containsKey(hash)) {
                    file.bases().add(hash);
                }
                segmentsByHash.getOrDefault(hash, List.of()).stream()
                        .filter(segment -> !lostPaths.contains(segment.getPath()))
                        .forEach(file.baseSegments()::add);
            }
            segmentsByPath.put(source.path(), file);
        }
    }

    /** Returns an instance for another scan of {@code scanned}, which stores only the entries that this one lacks. */
    NewSegments createComplement(List<ScannedFile> scanned) {
        NewSegments complement = new NewSegments(storage, writerTag);
        for (ScannedFile file : scanned) {
            complement.segmentsByPath.put(
                    file.source().path(), new FileSegments(List.of(), listOwnSegments(file), new HashMap<>()));
        }
        return complement;
    }

    @Override
    public void acceptSegment(Source source, long[] entries) throws IOException {
        addSegments(source, storeSegment(storage.blobs(), writerTag, listBaseBlocks(source), entries));
    }

    /** Stores those of the sorted {@code entries} that {@code bases} lack. Returns the segment by its name, if any. */
    static Map<String, Block> storeSegment(BlobClient blobs, String writerTag, List<Block> bases, long[] entries)
            throws IOException {
        long[] newEntries = entries;
        for (Block base : bases) {
            newEntries = subtractSorted(
                    newEntries, DictionarySegment.decode(blobs.readBlob(base)).entries());
        }
        if (newEntries.length == 0) {
            return Map.of();
        }
        byte[] segment = new DictionarySegment(newEntries).encode();
        return Map.of(DictionarySegment.computeName(segment), blobs.writeBlob(ByteBuffer.wrap(segment), writerTag));
    }

    /** Stores the sorted {@code entries} as unpublished segments, for the workers to read. */
    static List<Block> storeKeys(BlobClient blobs, String writerTag, long[] entries) throws IOException {
        List<Block> segments = new ArrayList<>();
        for (int start = 0; start < entries.length; start += DictionarySegment.MAX_ENTRIES) {
            int end = Math.min(entries.length, start + DictionarySegment.MAX_ENTRIES);
            segments.addAll(storeSegment(blobs, writerTag, List.of(), Arrays.copyOfRange(entries, start, end))
                    .values());
        }
        return segments;
    }

    List<Block> listBaseBlocks(Source source) {
        return Lists.transform(getSegments(source).baseSegments(), segment -> segment.getBlocks(0));
    }

    /** The calls for one source are consecutive. */
    void addSegments(Source source, Map<String, Block> blobsByName) {
        getSegments(source).blobsByName().putAll(blobsByName);
    }

    List<String> listBases(String path) {
        FileSegments file = segmentsByPath.get(path);
        return file == null ? List.of() : file.bases();
    }

    List<FileEntry> listOwnSegments(ScannedFile file) {
        return createEntries(file.contentHash(), getSegments(file.source()).blobsByName());
    }

    /** The paths of the segments that hold the entries of {@code scanned}. */
    Set<String> listRequiredPaths(List<ScannedFile> scanned) {
        return scanned.stream()
                .flatMap(file -> Stream.concat(
                        listOwnSegments(file).stream(), getSegments(file.source()).baseSegments().stream()))
                .map(FileEntry::getPath)
                .collect(Collectors.toSet());
    }

    static List<FileEntry> createEntries(String contentHash, Map<String, Block> blobsByName) {
        return blobsByName.entrySet().stream()
                .map(blob -> FileEntry.newBuilder()
                        .setPath(DictionaryPaths.getContentDirectory(contentHash) + "/" + blob.getKey() + NAME_SUFFIX)
                        .setLength(blob.getValue().getLength())
                        .addBlocks(blob.getValue())
                        .setContentHash(blob.getKey())
                        .build())
                .toList();
    }

    /** Skips each segment that exists, unless its blob is lost. */
    static void publishSegments(StorageClient storage, List<FileEntry> segments) throws IOException {
        Map<String, FileEntry> segmentsByPath = new TreeMap<>();
        segments.forEach(segment -> segmentsByPath.put(segment.getPath(), segment));
        Map<String, FileEntry> existingByPath = storage.catalog().findFiles(List.copyOf(segmentsByPath.keySet()), true);
        Set<String> lostPaths = LostBlobs.findUnreadablePaths(storage.blobs(), existingByPath.values());
        storage.catalog()
                .publishFiles(Publish.newBuilder()
                        .addAllFiles(segmentsByPath.values())
                        .setExistingFileRule(ExistingFileRule.EXISTING_FILE_RULE_SKIP_IDENTICAL)
                        .putAllExpectedVersions(Maps.transformValues(
                                Maps.filterKeys(existingByPath, lostPaths::contains), FileEntry::getVersion))
                        .build());
    }

    private FileSegments getSegments(Source source) {
        return Objects.requireNonNull(segmentsByPath.get(source.path()));
    }

    /** The segments of the contents and bases of {@code files}, by content hash, less those that a witness suspends. */
    static Map<String, List<FileEntry>> listSegments(CatalogClient catalog, Collection<FileEntry> files)
            throws IOException {
        Set<String> hashes =
                files.stream().flatMap(file -> listHashes(file).stream()).collect(Collectors.toSet());
        List<String> paths = new ArrayList<>();
        for (String directory : hashes.size() > MAX_LISTED_CONTENTS
                ? List.of(DictionaryPaths.CONTENTS)
                : hashes.stream().map(DictionaryPaths::getContentDirectory).toList()) {
            paths.addAll(catalog.listFilePaths(directory));
        }
        paths.removeIf(path -> !hashes.contains(DictionaryPaths.getContentHash(path)));
        return catalog.findFiles(paths, true).values().stream()
                .filter(segment -> segment.getWitnessHash().isEmpty())
                .collect(Collectors.groupingBy(segment -> DictionaryPaths.getContentHash(segment.getPath())));
    }

    static List<String> listHashes(FileEntry file) {
        return Stream.concat(file.getDictionaryBasesList().stream(), Stream.of(file.getContentHash()))
                .filter(hash -> !hash.isEmpty())
                .distinct()
                .toList();
    }

    private static long[] subtractSorted(long[] entries, long[] removed) {
        return LongStream.of(entries)
                .filter(entry -> Arrays.binarySearch(removed, entry) < 0)
                .toArray();
    }
}
