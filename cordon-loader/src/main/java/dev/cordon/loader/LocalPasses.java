package dev.cordon.loader;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.cordon.ingest.InvalidInputException;
import dev.cordon.ingest.label.ValueCollector;
import dev.cordon.ingest.label.dictionary.EntrySet;
import dev.cordon.loader.FilePasses.FirstPass;
import dev.cordon.loader.FilePasses.Round;
import dev.cordon.loader.SegmentBuilder.SegmentConsumer;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Reads the files in this process. */
final class LocalPasses implements FilePasses {
    /** A file with more unlabeled keys is read again to clear its candidates. */
    private static final long MAX_UNLABELED_KEY_BYTES = 48 << 20;

    private final TaskPool files;
    private final TaskPool batches;
    private final TaskPool calls;
    private final SegmentConsumer segments;
    private final @Nullable BlockWriter writer;
    private final RetainedBatches retained;

    /**
     * @param callCount the batches and blocks that are given to {@code writer} at once
     * @param writer null when no file is sanitized
     */
    LocalPasses(
            int fileCount,
            int callCount,
            SegmentConsumer segments,
            @Nullable BlockWriter writer,
            RetainedBatches retained) {
        files = new TaskPool(fileCount);
        batches = new TaskPool(Math.min(callCount, Runtime.getRuntime().availableProcessors()));
        calls = new TaskPool(callCount);
        this.segments = segments;
        this.writer = writer;
        this.retained = retained;
    }

    @Override
    public List<FirstPass> scanFiles(
            List<Source> sources, boolean refusesProblems, Predicate<Source> clearsCandidates, LongConsumer meter)
            throws IOException {
        return files.mapItems(
                sources, source -> collectValues(source, refusesProblems, clearsCandidates.test(source), meter));
    }

    @Override
    public List<long[]> compareFiles(List<ScannedFile> scanned, EntrySet candidateKeys, LongConsumer meter)
            throws IOException {
        return files.mapItems(
                scanned, file -> compareFile(file, candidateKeys, meter).toArray());
    }

    private EntrySet compareFile(ScannedFile file, EntrySet candidateKeys, LongConsumer meter) throws IOException {
        EntrySet cleared = new EntrySet();
        TaskPool.Sequence<long[]> tasks =
                batches.startSequence(keys -> LongStream.of(keys).forEach(cleared::addEntry));
        file.readAgain(batch -> {
            tasks.submitTask(() -> ValueCollector.findClearedKeys(batch, candidateKeys));
            meter.accept(batch.length());
        });
        tasks.awaitResults();
        return cleared;
    }

    @Override
    public void sanitizeFiles(List<ScannedFile> scanned, Round round, EntryConsumer entries) throws IOException {
        files.mapItems(scanned, file -> {
            entries.acceptEntry(FileSanitizer.sanitizeFile(round, Objects.requireNonNull(writer), calls, file));
            return file;
        });
    }

    private FirstPass collectValues(
            Source source, boolean refusesProblems, boolean clearsCandidates, LongConsumer meter) throws IOException {
        // Before the table is read, so that a later change to the file fails the check of one or the other.
        String originalHash = source.hashOriginal();
        SegmentBuilder values = new SegmentBuilder(source, segments);
        EntrySet candidateKeys = new EntrySet();
        LongStream.Builder candidates = LongStream.builder();
        UnlabeledKeyLog unlabeled = new UnlabeledKeyLog(clearsCandidates ? MAX_UNLABELED_KEY_BYTES : 0);
        TaskPool.Sequence<ValueCollector.Values> tasks = batches.startSequence(found -> {
            values.addEntries(found.entries());
            addNewCandidates(found.candidates(), candidateKeys, candidates);
            unlabeled.addKeys(found.unlabeledKeys());
        });
        AtomicLong readBytes = new AtomicLong();
        Hasher checksum = Hashing.crc32c().newHasher();
        // The original identifies a converted file, so its table needs no cryptographic hash.
        HashFunction contentFunction = originalHash.isEmpty() ? Hashing.sha256() : Hashing.crc32c();
        RetainedBatches.Recording recording = retained.startRecording(source);
        Source.Content content = source.readBatches(contentFunction, batch -> {
            recording.addBatch(batch);
            unlabeled.addBatch(batch);
            long offset = readBytes.getAndAdd(batch.length());
            tasks.submitTask(() -> {
                ValueCollector.Values found = unlabeled.collectValues(batch);
                if (refusesProblems && found.problem() instanceof ValueCollector.Problem problem) {
                    throw new InvalidInputException("%s: line %d: %s"
                            .formatted(
                                    source.name(),
                                    source.findLineNumber(offset + problem.offset()),
                                    problem.message()));
                }
                return found;
            });
            checksum.putBytes(batch.bytes(), 0, batch.length());
            meter.accept(batch.length());
        });
        tasks.awaitResults();
        values.flushSegment();
        ScannedFile file = new ScannedFile(
                source,
                originalHash.isEmpty() ? content.hash().toString() : originalHash,
                checksum.hash(),
                recording.finishRecording(content.schema()));
        long[] pairs = candidates.build().toArray();
        if (!clearsCandidates || pairs.length == 0) {
            return FirstPass.create(file, pairs);
        }
        Optional<EntrySet> logged = unlabeled.findClearedKeys(candidateKeys);
        EntrySet cleared = logged.isPresent() ? logged.get() : compareFile(file, candidateKeys, _ -> meter.accept(0));
        return FirstPass.create(file, ValueCollector.filterCandidates(pairs, cleared, false));
    }

    /** Adds the pairs of each candidate that is not among {@code seenKeys}. A candidate's pairs are consecutive. */
    private static void addNewCandidates(long[] pairs, EntrySet seenKeys, LongStream.Builder candidates) {
        boolean isNew = false;
        for (int index = 0; index < pairs.length; index += 2) {
            isNew = index > 0 && pairs[index] == pairs[index - 2] ? isNew : seenKeys.addEntry(pairs[index]);
            if (isNew) {
                candidates.add(pairs[index]).add(pairs[index + 1]);
            }
        }
    }

    @Override
    public void close() {
        files.close();
        batches.close();
        calls.close();
    }
}
