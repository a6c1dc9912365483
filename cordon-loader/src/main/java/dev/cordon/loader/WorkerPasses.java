package dev.cordon.loader;

import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.common.primitives.Longs;
import dev.cordon.ingest.label.dictionary.EntrySet;
import dev.cordon.loader.FilePasses.FirstPass;
import dev.cordon.loader.FilePasses.Round;
import dev.cordon.loader.FileTaskDispatcher.Task;
import dev.cordon.protocol.TableReferences;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.load.CompareStep;
import dev.cordon.protocol.load.FileRequest;
import dev.cordon.protocol.load.FileTask;
import dev.cordon.protocol.load.FileTaskResult;
import dev.cordon.protocol.load.SanitizeStep;
import dev.cordon.protocol.load.ScanResult;
import dev.cordon.protocol.load.ScanStep;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.storage.BlobClient;
import java.io.IOException;
import java.nio.LongBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/** Has trusted workers read the files. Only results pass through this process. */
final class WorkerPasses implements FilePasses {
    /** A smaller file has too few blocks to gain from other workers. */
    private static final long MIN_SPREAD_BYTES = 64 << 20;

    /** Labeling waits for the whole copy, so a larger file stays on the worker whose shard has it. */
    private static final long MAX_COPIED_BYTES = 4L << 30;

    private final Transport transport;
    private final BlobClient blobs;
    private final String writerTag;
    private final NewSegments segments;

    private interface BatchConsumer {
        void acceptResult(List<ScannedFile> batch, FileTaskResult result) throws IOException;
    }

    WorkerPasses(Transport transport, BlobClient blobs, String writerTag, NewSegments segments) {
        this.transport = transport;
        this.blobs = blobs;
        this.writerTag = writerTag;
        this.segments = segments;
    }

    @Override
    public List<FirstPass> scanFiles(
            List<Source> sources, boolean refusesProblems, Predicate<Source> clearsCandidates, LongConsumer meter)
            throws IOException {
        Map<String, FirstPass> passesByPath = new ConcurrentHashMap<>();
        runTasks(
                sources.stream()
                        .map(source -> new ScannedFile(source, "", null))
                        .toList(),
                batch -> FileTask.newBuilder()
                        .addAllFiles(Lists.transform(
                                batch,
                                file -> createRequest(file)
                                        .addAllBaseSegments(segments.listBaseBlocks(file.source()))
                                        .setClearsCandidates(clearsCandidates.test(file.source()))
                                        .build()))
                        .setScan(ScanStep.newBuilder().setRefusesProblems(refusesProblems)),
                (batch, result) -> {
                    for (int index = 0; index < batch.size(); index++) {
                        Source source = batch.get(index).source();
                        ScanResult scan = result.getScans(index);
                        segments.addSegments(source, scan.getSegmentsByNameMap());
                        passesByPath.put(source.path(), createFirstPass(source, scan));
                    }
                },
                meter);
        return sources.stream()
                .map(source -> Objects.requireNonNull(passesByPath.get(source.path())))
                .toList();
    }

    private FirstPass createFirstPass(Source source, ScanResult scan) {
        ScannedFile file = new ScannedFile(source, scan.getContentHash(), HashCode.fromInt(scan.getChecksum()));
        if (!scan.hasStoredCandidates()) {
            return FirstPass.create(file, Longs.toArray(scan.getCandidatesList()));
        }
        Block stored = scan.getStoredCandidates();
        return new FirstPass(file, stored.getLength() / (2 * Long.BYTES), () -> {
            LongBuffer content = blobs.readBlob(stored).slice().asLongBuffer();
            long[] candidates = new long[content.remaining()];
            content.get(candidates);
            return candidates;
        });
    }

    /** The keys travel as unpublished blobs, which each worker reads once. */
    @Override
    public List<long[]> compareFiles(List<ScannedFile> files, EntrySet candidateKeys, LongConsumer meter)
            throws IOException {
        CompareStep step = CompareStep.newBuilder()
                .addAllCandidateSegments(NewSegments.storeKeys(blobs, writerTag, candidateKeys.toArray()))
                .build();
        Map<String, long[]> keysByPath = new ConcurrentHashMap<>();
        runTasks(
                files,
                batch -> FileTask.newBuilder()
                        .addAllFiles(Lists.transform(
                                batch, file -> createRequest(file).build()))
                        .setCompare(step),
                (batch, result) -> {
                    for (int index = 0; index < batch.size(); index++) {
                        keysByPath.put(
                                batch.get(index).source().path(),
                                Longs.toArray(result.getComparisons(index).getClearedKeysList()));
                    }
                },
                meter);
        return files.stream()
                .map(file -> Objects.requireNonNull(keysByPath.get(file.source().path())))
                .toList();
    }

    @Override
    public void sanitizeFiles(List<ScannedFile> files, Round round, EntryConsumer entries) throws IOException {
        long shareBytes =
                sumLengths(files) / FileTaskDispatcher.listWorkerIds(transport).size();
        List<Task> tasks = createTasks(
                files,
                batch -> FileTask.newBuilder()
                        .addAllFiles(Lists.transform(
                                batch,
                                file -> createRequest(file)
                                        .setEarlierVersion(round.getEarlierVersion(
                                                file.source().path()))
                                        .setKeptVersion(round.keptVersions()
                                                .getVersion(file.source().path()))
                                        .build()))
                        .setSanitize(SanitizeStep.newBuilder()
                                .setDictionaryVersion(round.dictionaryVersion())
                                .setDictionaryIndexHash(round.dictionaryIndexHash())
                                .addAllAllowedWords(round.keptVersions().allowedWords())
                                .setMovedFields(round.keptVersions().moved().stored())
                                .setUsesAllWorkers(sumLengths(batch) > Math.max(MIN_SPREAD_BYTES, shareBytes * 3 / 2))),
                (_, result) -> {
                    round.summary().addCounts(result.getLabelCounts());
                    for (FileEntry entry : TableReferences.decodeFiles(result.getEntriesList())) {
                        entries.acceptEntry(entry);
                    }
                });
        tasks.forEach(task -> task.isMovable = task.byteCount <= MAX_COPIED_BYTES);
        FileTaskDispatcher.runTasks(transport, tasks, round.meter());
    }

    private void runTasks(
            List<ScannedFile> files,
            Function<List<ScannedFile>, FileTask.Builder> createStep,
            BatchConsumer consumer,
            LongConsumer meter)
            throws IOException {
        FileTaskDispatcher.runTasks(transport, createTasks(files, createStep, consumer), meter);
    }

    private List<Task> createTasks(
            List<ScannedFile> files, Function<List<ScannedFile>, FileTask.Builder> createStep, BatchConsumer consumer) {
        return FileTaskDispatcher.batchFiles(
                        transport,
                        files,
                        WorkerPasses::getRemote,
                        file -> file.source().policy().text())
                .stream()
                .map(batch -> new Task(
                        Lists.transform(batch, WorkerPasses::getRemote),
                        () -> createTask(createStep.apply(batch), batch),
                        result -> consumer.acceptResult(batch, result)))
                .toList();
    }

    private static FileRequest.Builder createRequest(ScannedFile file) {
        FileRequest.Builder request = FileRequest.newBuilder()
                .setLocation(getRemote(file).location())
                .setPath(file.source().path())
                .setEncoding(file.source().encoding().name())
                .setContentHash(file.contentHash());
        return file.checksum() instanceof HashCode checksum ? request.setChecksum(checksum.asInt()) : request;
    }

    private FileTask createTask(FileTask.Builder task, List<ScannedFile> batch) {
        return task.setPolicy(batch.getFirst().source().policy().text())
                .setWriterTag(writerTag)
                .build();
    }

    private static Source.Remote getRemote(ScannedFile file) {
        return Objects.requireNonNull(file.source().remote());
    }

    private static long sumLengths(List<ScannedFile> files) {
        return files.stream()
                .map(WorkerPasses::getRemote)
                .mapToLong(FileTaskDispatcher::getLength)
                .sum();
    }

    @Override
    public void close() {}
}
