package dev.cordon.loader;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.cordon.ingest.label.dictionary.EntrySet;
import dev.cordon.ingest.policy.Policy;
import dev.cordon.loader.SegmentBuilder.SegmentConsumer;
import dev.cordon.loader.ValueScan.Witness;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.storage.FileBlocks;
import dev.cordon.storage.StorageClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;

/**
 * Searches the latest current files of an operation's datasets for unlabeled copies, and collects the segments that those
 * suspend. The search is bounded, so that a day's load does not read the history.
 */
final class DatasetWitnesses implements ValueScan.WitnessSearch {
    private static final int MAX_FILES_PER_DATASET = 32;
    /** Files are searched up to this many bytes, or the sources' own size if that is larger. */
    private static final long MIN_SEARCHED_BYTES = 256 << 20;

    private final Transport transport;
    private final StorageClient storage;
    private final String writerTag;
    private final List<Source> sources;
    private final Progress progress;
    private final Queue<Segment> segments = new ConcurrentLinkedQueue<>();

    private record Segment(String path, String witnessHash, Map<String, Block> blobsByName) {}

    DatasetWitnesses(
            Transport transport, StorageClient storage, String writerTag, List<Source> sources, Progress progress) {
        this.transport = transport;
        this.storage = storage;
        this.writerTag = writerTag;
        this.sources = sources;
        this.progress = progress;
    }

    /** A file that cannot be read is no witness, which can only withhold more. */
    @Override
    public List<Witness> findWitnesses(EntrySet candidateKeys) throws IOException {
        List<ScannedFile> files = new ArrayList<>();
        for (FileEntry file : listLatestFiles()) {
            files.add(new ScannedFile(Source.openStoredFile(storage, file, null), file.getContentHash(), null));
        }
        if (files.isEmpty()) {
            return List.of();
        }
        try (FilePasses passes =
                new WorkerPasses(transport, storage.blobs(), writerTag, new NewSegments(storage, writerTag))) {
            List<long[]> clearedKeys = passes.compareFiles(
                    files,
                    candidateKeys,
                    progress.startPass("comparing earlier files", Lists.transform(files, ScannedFile::source)));
            return Streams.zip(files.stream().map(ScannedFile::contentHash), clearedKeys.stream(), Witness::new)
                    .toList();
        } catch (IOException e) {
            progress.reportWarning(
                    "the dataset's earlier files exempt no labeled value, since one is unreadable: " + e.getMessage());
            return List.of();
        }
    }

    /** The oldest comes first, since recent files are corrected more often. */
    private List<FileEntry> listLatestFiles() throws IOException {
        Set<String> ownPaths = sources.stream().map(Source::path).collect(Collectors.toSet());
        long maxBytes = Math.max(
                MIN_SEARCHED_BYTES,
                sources.stream().mapToLong(Source::estimatedBytes).sum());
        List<FileEntry> files = new ArrayList<>();
        for (Map.Entry<String, List<Source>> dataset : sources.stream()
                .collect(Collectors.groupingBy(source -> InheritedPolicy.getDataset(source.path(), source.policy())))
                .entrySet()) {
            if (dataset.getKey().isEmpty()
                    || storage.catalog().findStatus(dataset.getKey()).isEmpty()) {
                continue;
            }
            Policy policy = dataset.getValue().getFirst().policy();
            List<FileEntry> latest = storage.catalog().listFiles(dataset.getKey()).stream()
                    .filter(file -> file.hasTable()
                            && !ownPaths.contains(file.getPath())
                            && InheritedPolicy.getDataset(file.getPath(), policy)
                                    .equals(dataset.getKey()))
                    .sorted(Comparator.comparingLong(FileEntry::getVersion).reversed())
                    .limit(MAX_FILES_PER_DATASET)
                    .toList();
            for (FileEntry file : latest) {
                long length = FileBlocks.getConvertedFile(file).getLength();
                if (length <= maxBytes) {
                    maxBytes -= length;
                    files.add(file);
                }
            }
        }
        return files.reversed();
    }

    @Override
    public SegmentConsumer getSuspendedSegments(String witnessHash) {
        return (source, entries) -> segments.add(new Segment(
                source.path(), witnessHash, NewSegments.storeSegment(storage.blobs(), writerTag, List.of(), entries)));
    }

    /** The suspended segments of {@code files}. Their names differ from those of segments without a witness. */
    List<FileEntry> listSegments(List<ScannedFile> files) {
        Map<String, String> hashesByPath =
                files.stream().collect(Collectors.toMap(file -> file.source().path(), ScannedFile::contentHash));
        Map<String, FileEntry> entriesByPath = new TreeMap<>();
        for (Segment segment : segments) {
            if (hashesByPath.get(segment.path()) instanceof String contentHash) {
                for (FileEntry entry : NewSegments.createEntries(contentHash, segment.blobsByName())) {
                    String path = entry.getPath() + "-" + segment.witnessHash() + NewSegments.NAME_SUFFIX;
                    entriesByPath.put(
                            path,
                            entry.toBuilder()
                                    .setPath(path)
                                    .setWitnessHash(segment.witnessHash())
                                    .build());
                }
            }
        }
        return List.copyOf(entriesByPath.values());
    }
}
