package dev.cordon.loader;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.hash.HashCode;
import com.google.common.primitives.Longs;
import dev.cordon.ingest.label.LabelSummary;
import dev.cordon.ingest.label.dictionary.DictionarySegment;
import dev.cordon.ingest.label.dictionary.EntrySet;
import dev.cordon.ingest.policy.Policy;
import dev.cordon.ingest.policy.PolicyParser;
import dev.cordon.loader.SegmentBuilder.SegmentConsumer;
import dev.cordon.protocol.TableReferences;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.load.ExportStep;
import dev.cordon.protocol.load.ExternalFiles;
import dev.cordon.protocol.load.FileRequest;
import dev.cordon.protocol.load.FileTask;
import dev.cordon.protocol.load.FileTaskResult;
import dev.cordon.protocol.load.SanitizeStep;
import dev.cordon.protocol.load.ScanResult;
import dev.cordon.protocol.load.SourceLocation;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.storage.StorageClient;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.apache.hadoop.fs.Path;

/** Runs a client's passes over whole files on a trusted worker. Thread-safe. */
public final class FileTaskRunner {
    /** Small files mostly wait for their replicas. */
    private static final int SMALL_FILES_AT_ONCE = 8;

    /** One block is encoded while the previous one is replicated. */
    private static final int OWN_CALL_COUNT = 2;

    private static final long HEAP_BYTES_PER_CALL = 160 << 20;

    /** More candidates of a file are stored in a blob, since the client holds the results of all files. */
    private static final int MAX_SENT_CANDIDATES = 32;

    private static final int MAX_SENT_CANDIDATES_OF_COMPARED_FILE = 4_096;

    /** A task runs one pass, and another worker may run the next. */
    private static final RetainedBatches NOT_RETAINED = new RetainedBatches(0);

    private final Transport transport;
    private final StorageClient storage;
    private final ExternalFileSystems external;
    private final Function<String, BlockWriter> ownWriters;
    private final java.nio.file.Path spoolDirectory;
    private final Cache<List<Block>, EntrySet> candidateKeysBySegments =
            CacheBuilder.newBuilder().maximumSize(2).softValues().build();

    /** @param ownWriters label and encode on this worker, and keep the blocks of one key on the same workers */
    public FileTaskRunner(
            Transport transport,
            StorageClient storage,
            Function<String, BlockWriter> ownWriters,
            java.nio.file.Path spoolDirectory) {
        this.spoolDirectory = spoolDirectory;
        this.transport = transport;
        this.storage = storage;
        this.ownWriters = ownWriters;
        external = new ExternalFileSystems(transport.getConfig().directory());
    }

    /** @param uri as Hadoop's commands take it, without escapes */
    public ExternalFiles listFiles(String uri) throws IOException {
        try (ExternalSources sources = new ExternalSources(external)) {
            return sources.listFiles(new Path(uri));
        }
    }

    /** Closing the stream also closes its file system. */
    public InputStream openFile(SourceLocation location) throws IOException {
        ExternalSources sources = new ExternalSources(external);
        try {
            return new FilterInputStream(sources.openFile(location)) {
                @Override
                public void close() throws IOException {
                    try (sources) {
                        super.close();
                    }
                }
            };
        } catch (IOException | RuntimeException e) {
            sources.close();
            throw e;
        }
    }

    public void commitExport(ExportStep step) throws IOException {
        try (ExportDirectory directory = new ExportDirectory(external, step)) {
            directory.commit();
        }
    }

    /** @param meter takes counts of bytes, from any thread, and may throw to end the task */
    public FileTaskResult runTask(FileTask task, LongConsumer meter) throws IOException {
        if (task.hasMerge()) {
            return FileTaskResult.newBuilder()
                    .addAllMergedSegments(RangeMerger.mergeRange(storage.blobs(), task, spoolDirectory, meter))
                    .build();
        }
        if (task.hasRecheck()) {
            BlockWriter writer = ownWriters.apply(task.getFiles(0).getPath());
            return FileTaskResult.newBuilder()
                    .addAllMovedEntries(MovedRows.recheckBlocks(storage, task, writer, meter))
                    .build();
        }
        if (task.hasExport()) {
            try (ExportDirectory directory = new ExportDirectory(external, task.getExport())) {
                for (FileRequest file : task.getFilesList()) {
                    directory.copyFile(
                            () -> storage.openFile(file.getLocation().getStored()), file.getLocation(), meter);
                }
            }
            return FileTaskResult.getDefaultInstance();
        }
        try (ExternalSources sources = new ExternalSources(external);
                ShardCopies copies = new ShardCopies(transport, spoolDirectory, meter)) {
            Policy policy = PolicyParser.parse(task.getPolicy());
            List<ScannedFile> files = new ArrayList<>();
            for (FileRequest file : task.getFilesList()) {
                SourceLocation location = file.getLocation();
                files.add(new ScannedFile(
                        location.hasStored()
                                ? Source.openStoredFile(
                                        storage, location.getStored(), policy, Charset.forName(file.getEncoding()))
                                : task.getSourceWorkerId().isEmpty()
                                        ? sources.createSource(policy, location, file.getPath())
                                        : copies.copySource(task.getSourceWorkerId(), policy, location, file.getPath()),
                        file.getContentHash(),
                        file.hasChecksum() ? HashCode.fromInt(file.getChecksum()) : null));
            }
            return switch (task.getStepCase()) {
                case SCAN -> scanFiles(task, Lists.transform(files, ScannedFile::source), meter);
                case COMPARE -> compareFiles(task, files, meter);
                case SANITIZE -> sanitizeFiles(task, files, meter);
                case EXPORT, MERGE, RECHECK, STEP_NOT_SET -> throw new IllegalArgumentException("step is not set");
            };
        }
    }

    private FileTaskResult scanFiles(FileTask task, List<Source> sources, LongConsumer meter) throws IOException {
        Map<String, FileRequest> requestsByPath = Maps.uniqueIndex(task.getFilesList(), FileRequest::getPath);
        Map<String, ScanResult.Builder> resultsByPath =
                Maps.toMap(requestsByPath.keySet(), _ -> ScanResult.newBuilder());
        SegmentConsumer segments = (source, entries) -> Objects.requireNonNull(resultsByPath.get(source.path()))
                .putAllSegmentsByName(NewSegments.storeSegment(
                        storage.blobs(),
                        task.getWriterTag(),
                        Objects.requireNonNull(requestsByPath.get(source.path()))
                                .getBaseSegmentsList(),
                        entries));
        FileTaskResult.Builder result = FileTaskResult.newBuilder();
        try (FilePasses passes = createPasses(task, segments)) {
            Predicate<Source> clearsCandidates = source ->
                    Objects.requireNonNull(requestsByPath.get(source.path())).getClearsCandidates();
            for (FilePasses.FirstPass pass :
                    passes.scanFiles(sources, task.getScan().getRefusesProblems(), clearsCandidates, meter)) {
                ScannedFile file = pass.file();
                ScanResult.Builder scan = Objects.requireNonNull(
                                resultsByPath.get(file.source().path()))
                        .setContentHash(file.contentHash())
                        .setChecksum(Objects.requireNonNull(file.checksum()).asInt());
                long[] candidates = pass.candidates().apply();
                // Only a bounded number of files is compared later.
                if (pass.candidateCount()
                        > (clearsCandidates.test(file.source())
                                ? MAX_SENT_CANDIDATES
                                : MAX_SENT_CANDIDATES_OF_COMPARED_FILE)) {
                    ByteBuffer content = ByteBuffer.allocate(Math.multiplyExact(candidates.length, Long.BYTES));
                    content.asLongBuffer().put(candidates);
                    scan.setStoredCandidates(storage.blobs().writeBlob(content, task.getWriterTag()));
                } else {
                    scan.addAllCandidates(Longs.asList(candidates));
                }
                result.addScans(scan);
            }
        }
        return result.build();
    }

    private FileTaskResult compareFiles(FileTask task, List<ScannedFile> files, LongConsumer meter) throws IOException {
        FileTaskResult.Builder result = FileTaskResult.newBuilder();
        try (FilePasses passes = createPasses(task, (_, _) -> {})) {
            passes.compareFiles(files, loadCandidateKeys(task.getCompare().getCandidateSegmentsList()), meter)
                    .forEach(keys -> result.addComparisonsBuilder().addAllClearedKeys(Longs.asList(keys)));
        }
        return result.build();
    }

    private synchronized EntrySet loadCandidateKeys(List<Block> segments) throws IOException {
        EntrySet keys = candidateKeysBySegments.getIfPresent(segments);
        if (keys == null) {
            keys = new EntrySet();
            for (Block segment : segments) {
                LongStream.of(DictionarySegment.decode(storage.blobs().readBlob(segment))
                                .entries())
                        .forEach(keys::addEntry);
            }
            candidateKeysBySegments.put(segments, keys);
        }
        return keys;
    }

    private FileTaskResult sanitizeFiles(FileTask task, List<ScannedFile> files, LongConsumer meter)
            throws IOException {
        SanitizeStep step = task.getSanitize();
        LabelSummary summary = new LabelSummary();
        List<FileEntry> entries = Collections.synchronizedList(new ArrayList<>());
        try (FilePasses passes = createPasses(task, (_, _) -> {})) {
            passes.sanitizeFiles(
                    files,
                    new FilePasses.Round(
                            task.getWriterTag(),
                            step.getDictionaryVersion(),
                            step.getDictionaryIndexHash(),
                            meter,
                            summary,
                            task.getFilesList().stream()
                                    .collect(Collectors.toMap(FileRequest::getPath, FileRequest::getEarlierVersion)),
                            new KeptVersions(
                                    storage.blobs(),
                                    task.getFilesList().stream()
                                            .collect(Collectors.toMap(
                                                    FileRequest::getPath, FileRequest::getKeptVersion)),
                                    step.getAllowedWordsList(),
                                    step.getMovedFields().getSegmentsCount() == 0
                                            ? MovedRows.Fields.NONE
                                            : new MovedRows.Fields(
                                                    step.getMovedFields(),
                                                    loadCandidateKeys(step.getMovedFields()
                                                            .getSegmentsList())))),
                    entries::add);
        }
        return FileTaskResult.newBuilder()
                .addAllEntries(TableReferences.encodeFiles(entries))
                .setLabelCounts(summary.getCounts())
                .build();
    }

    private FilePasses createPasses(FileTask task, SegmentConsumer segments) {
        if (task.getSanitize().getUsesAllWorkers()) {
            int workerCount =
                    transport.getConfig().getMembers(Role.TRUSTED_WORKER).size();
            int callCount = Math.clamp(
                    Runtime.getRuntime().maxMemory() / 2 / HEAP_BYTES_PER_CALL, 1, OWN_CALL_COUNT * workerCount);
            return new LocalPasses(1, callCount, segments, new IngestWorkers(transport, storage.blobs()), NOT_RETAINED);
        }
        int fileCount = Math.min(SMALL_FILES_AT_ONCE, task.getFilesCount());
        return new LocalPasses(
                fileCount,
                Math.max(OWN_CALL_COUNT, fileCount),
                segments,
                ownWriters.apply(task.getFiles(0).getPath()),
                NOT_RETAINED);
    }
}
