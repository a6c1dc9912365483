package dev.cordon.protocol.records;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.cordon.protocol.audit.PruneRequest;
import dev.cordon.protocol.audit.PruneResponse;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An append-only log: numbered {@link RecordFile}s in one directory. A restart or a failed write starts a new segment,
 * so only a segment's end can be torn. So does each UTC day, since whole segments are pruned. Thread-safe.
 */
public class RecordLog<T extends MessageLite> implements Closeable {
    private static final Duration READY_POLL_INTERVAL = Duration.ofMillis(1);
    private static final long MAX_SEGMENT_BYTES = 256L << 20;
    private static final String SEGMENT_PATTERN = "[0-9]{10}\\.log";

    private final Path directory;
    private final Parser<T> parser;
    private final ToLongFunction<T> getTimeMillis;
    /** Held while a segment is synced or closed; taken after this object's own lock. */
    private final Object syncLock = new Object();

    /** Held while the temporary file of an added segment exists; taken before this object's own lock. */
    private final Object additionLock = new Object();

    private volatile @Nullable FileOutputStream segment;
    private long segmentBytes;
    private long segmentDay;
    private volatile long appendedCount;
    /** Guarded by {@code syncLock}. */
    private long syncedCount;

    public RecordLog(Path directory, Parser<T> parser, ToLongFunction<T> getTimeMillis) throws IOException {
        this.getTimeMillis = getTimeMillis;
        this.directory = Files.createDirectories(directory);
        this.parser = parser;
        syncDirectory(directory.toAbsolutePath().resolveSibling(""));
    }

    /**
     * Writes a record that survives the process at once, and a power loss after the next {@link #sync}.
     * {@code createRecord} gets the time under the log's lock, so records are in time order.
     */
    public final synchronized void appendRecord(LongFunction<T> createRecord) throws IOException {
        long timeMillis = System.currentTimeMillis();
        long day = TimeUnit.MILLISECONDS.toDays(timeMillis);
        if (segmentBytes > MAX_SEGMENT_BYTES || day != segmentDay) {
            close();
            segmentDay = day;
        }
        FileOutputStream output = segment != null ? segment : openSegment();
        byte[] record = RecordFile.encodeRecord(createRecord.apply(timeMillis));
        try {
            output.write(record);
            segmentBytes += record.length;
            appendedCount = appendedCount + 1;
        } catch (IOException e) {
            segmentBytes = Long.MAX_VALUE;
            throw e;
        }
    }

    /** Makes every earlier record durable. Concurrent callers share an fsync. */
    public final void sync() throws IOException {
        long requiredCount = appendedCount;
        synchronized (syncLock) {
            long coveredCount = appendedCount;
            FileOutputStream output = segment;
            if (output != null && syncedCount < requiredCount) {
                output.getFD().sync();
                syncedCount = coveredCount;
            }
        }
    }

    /** Answers a call with the records that match {@code filter}, under flow control. */
    public final void sendRecords(Predicate<T> filter, StreamObserver<T> observer) {
        sendRecords(filter, Status.OK, observer);
    }

    /** Ends the call with {@code endStatus}, unless a segment is damaged. */
    public final void sendRecords(Predicate<T> filter, Status endStatus, StreamObserver<T> observer) {
        ServerCallStreamObserver<T> records = (ServerCallStreamObserver<T>) observer;
        try {
            readRecords(record -> {
                if (filter.test(record)) {
                    while (!records.isReady() && !records.isCancelled()) {
                        Uninterruptibles.sleepUninterruptibly(READY_POLL_INTERVAL);
                    }
                    if (!records.isCancelled()) {
                        records.onNext(record);
                    }
                }
            });
            if (endStatus.isOk()) {
                records.onCompleted();
            } else {
                records.onError(endStatus.asRuntimeException());
            }
        } catch (IOException e) {
            records.onError(Status.DATA_LOSS.withDescription(e.getMessage()).asRuntimeException());
        }
    }

    /** Reads every intact record, oldest first, and then throws if a segment was damaged. */
    public final void readRecords(Consumer<T> consumer) throws IOException {
        new SegmentReader<>(parser, getTimeMillis).readRecords(listSegments(), consumer);
    }

    public Path getDirectory() {
        return directory;
    }

    long getTimeMillis(T record) {
        return getTimeMillis.applyAsLong(record);
    }

    /** Durably adds a segment of records that this log has missed, oldest first. */
    final void addSegment(List<T> records) throws IOException {
        synchronized (additionLock) {
            writeSegment(records);
        }
    }

    private void writeSegment(List<T> records) throws IOException {
        Path temporaryFile = directory.resolve("incomplete");
        try (FileOutputStream file = new FileOutputStream(temporaryFile.toFile())) {
            OutputStream output = new BufferedOutputStream(file);
            output.write(RecordFile.encodeHeader());
            for (T record : records) {
                output.write(RecordFile.encodeRecord(record));
            }
            output.flush();
            file.getFD().sync();
        }
        synchronized (this) {
            Files.move(temporaryFile, findNextSegment(), StandardCopyOption.ATOMIC_MOVE);
        }
        syncDirectory(directory);
    }

    /** Answers a call with the result of {@link #pruneSegments}. */
    public final void pruneRecords(
            PruneRequest request, ToLongFunction<T> getTimeMillis, StreamObserver<PruneResponse> observer) {
        try {
            long byteCount = pruneSegments(request, getTimeMillis);
            observer.onNext(
                    PruneResponse.newBuilder().setDeletedBytes(byteCount).build());
            observer.onCompleted();
        } catch (IOException e) {
            observer.onError(
                    Status.FAILED_PRECONDITION.withDescription(e.getMessage()).asRuntimeException());
        }
    }

    /** Deletes the segments whose records have all been exported, and returns their size in bytes. */
    public final long pruneSegments(PruneRequest request, ToLongFunction<T> getTimeMillis) throws IOException {
        List<Path> expiredSegments = new ArrayList<>();
        long oldRecordCount = 0;
        for (Path file : sealSegments()) {
            LongSummaryStatistics isOld = new LongSummaryStatistics();
            try {
                readSegment(
                        file,
                        record -> isOld.accept(getTimeMillis.applyAsLong(record) < request.getUntilMillis() ? 1 : 0));
            } catch (IOException e) {
                if (!request.getAcceptsDamage()) {
                    throw e;
                }
            }
            oldRecordCount += isOld.getSum();
            if (isOld.getSum() == isOld.getCount()) {
                expiredSegments.add(file);
            }
        }
        if (oldRecordCount != request.getExportedRecordCount()) {
            throw new IOException("%s holds %d records to prune, but %d were exported; repeat with an earlier --until"
                    .formatted(directory, oldRecordCount, request.getExportedRecordCount()));
        }
        long byteCount = 0;
        for (Path file : expiredSegments) {
            byteCount += Files.size(file);
            Files.delete(file);
        }
        return byteCount;
    }

    /** Deletes the segments whose intact records all precede {@code untilMillis}. For copies that no export counts. */
    public final void deleteSegmentsBefore(long untilMillis) throws IOException {
        for (Path file : sealSegments()) {
            LongSummaryStatistics times = new LongSummaryStatistics();
            try {
                readSegment(file, record -> times.accept(getTimeMillis.applyAsLong(record)));
            } catch (IOException _) {
                // The records after the damage are lost anyway.
            }
            if (times.getMax() < untilMillis) {
                Files.deleteIfExists(file);
            }
        }
    }

    /** Starts a new segment, so that no number is used twice, and returns the earlier ones. */
    private synchronized List<Path> sealSegments() throws IOException {
        close();
        List<Path> segments = listSegments();
        openSegment();
        return segments;
    }

    private void readSegment(Path file, Consumer<T> consumer) throws IOException {
        try (RecordFile.Reader reader = new RecordFile.Reader(file)) {
            for (byte[] record = reader.readRecord(); record != null; record = reader.readRecord()) {
                consumer.accept(parser.parseFrom(record));
            }
        }
    }

    /** Syncs and closes the current segment. A later append starts another. */
    @Override
    public final synchronized void close() throws IOException {
        synchronized (syncLock) {
            try (FileOutputStream output = segment) {
                segment = null;
                segmentBytes = 0;
                if (output != null) {
                    output.getFD().sync();
                }
            }
        }
    }

    private Path findNextSegment() throws IOException {
        List<Path> segments = listSegments();
        long number = segments.isEmpty()
                ? 1
                : Long.parseLong(segments.getLast().getFileName().toString().replace(".log", "")) + 1;
        return directory.resolve("%010d.log".formatted(number));
    }

    private FileOutputStream openSegment() throws IOException {
        Path file = Files.write(findNextSegment(), RecordFile.encodeHeader());
        syncDirectory(directory);
        FileOutputStream output = new FileOutputStream(file.toFile(), true);
        segment = output;
        return output;
    }

    private List<Path> listSegments() throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> file.getFileName().toString().matches(SEGMENT_PATTERN))
                    .sorted()
                    .toList();
        }
    }

    private static void syncDirectory(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }
}
