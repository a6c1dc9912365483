package dev.cordon.coordinator.catalog;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import dev.cordon.protocol.InputManifest;
import dev.cordon.protocol.TableReferences;
import dev.cordon.protocol.cataloglog.LogRecord;
import dev.cordon.protocol.cataloglog.SnapshotHeader;
import dev.cordon.protocol.cataloglog.SnapshotItem;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.job.JobState;
import dev.cordon.storage.DurableFiles;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of log records and snapshots. Integers are 32 bits, big-endian.
 *
 * <pre>
 * frame    = magic, version, payload length, checksum, payload
 * checksum = CRC-32C of the payload, plus the version less 2
 * record   = one frame with magic "CRLG", whose payload is a LogRecord
 * snapshot = frames with magic "CRSN", whose payloads are SnapshotItems; then one with an empty payload
 * </pre>
 *
 * <p>A snapshot and a publication hold each distinct table once ({@link TableReferences}), and a job's files and splits
 * are packed ({@link InputManifest}). Versions 2, 3 and 5 to 7 are subsets of
 * the current one, so their records and snapshots are read as they are.
 */
public final class CatalogFormat {
    public static final int VERSION = 8;
    public static final int OLDEST_READABLE_VERSION = 2;

    /** Its rules for a task's rollback differed, so only its snapshots without a running job are readable. */
    public static final int UNRELEASED_VERSION = 4;

    public static final String UNRELEASED_VERSION_ERROR = "the catalog has format " + UNRELEASED_VERSION
            + ", whose log and running jobs this release cannot read; take a 'cordon catalog backup' with the build that"
            + " wrote it while no job runs, and load that with 'cordon catalog restore'";

    private static final int RECORD_MAGIC = 0x43524c47;
    private static final int SNAPSHOT_MAGIC = 0x4352534e;
    private static final int HEADER_BYTES = 16;

    private CatalogFormat() {}

    public static byte[] encodeRecord(LogRecord record) {
        LogRecord stored = record.hasSubmitJob()
                ? record.toBuilder()
                        .setSubmitJob(InputManifest.pack(record.getSubmitJob()))
                        .build()
                : record;
        return encodeFrame(RECORD_MAGIC, stored.toByteArray());
    }

    public static LogRecord decodeRecord(InputStream input) throws IOException {
        return LogRecord.parseFrom(readFrame(RECORD_MAGIC, new DataInputStream(input)));
    }

    /** The snapshot's frames, each encoded when it is consumed. */
    public static Iterator<byte[]> encodeSnapshot(List<SnapshotItem> items) {
        TableReferences tables = new TableReferences();
        return Iterators.transform(
                Iterators.concat(items.iterator(), Iterators.singletonIterator(SnapshotItem.getDefaultInstance())),
                item -> encodeFrame(
                        SNAPSHOT_MAGIC, convertFile(item, tables::encodeFile).toByteArray()));
    }

    /** Replaces {@code file} atomically and durably. */
    public static void writeSnapshot(Path file, List<SnapshotItem> items) throws IOException {
        Path temporaryFile = file.resolveSibling("incomplete");
        try (FileOutputStream fileOutput = new FileOutputStream(temporaryFile.toFile())) {
            OutputStream output = new BufferedOutputStream(fileOutput, 1 << 16);
            for (Iterator<byte[]> frames = encodeSnapshot(items); frames.hasNext(); ) {
                output.write(frames.next());
            }
            output.flush();
            fileOutput.getChannel().force(true);
            DurableFiles.moveFile(temporaryFile, file);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
    }

    public static Catalog readSnapshot(Path file) throws IOException {
        try (DataInputStream input = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
            TableReferences tables = new TableReferences();
            return Catalog.restoreSnapshot(new AbstractIterator<>() {
                @Override
                protected @Nullable SnapshotItem computeNext() {
                    try {
                        byte[] payload = readFrame(SNAPSHOT_MAGIC, input);
                        return payload.length == 0
                                ? endOfData()
                                : convertFile(SnapshotItem.parseFrom(payload), tables::decodeFile);
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                }
            });
        } catch (UncheckedIOException e) {
            throw new IOException(file + " is not an intact catalog snapshot: " + e.getMessage(), e);
        }
    }

    public static SnapshotHeader readSnapshotHeader(Path file) throws IOException {
        try (DataInputStream input = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
            return SnapshotItem.parseFrom(readFrame(SNAPSHOT_MAGIC, input)).getHeader();
        }
    }

    private static SnapshotItem convertFile(SnapshotItem item, UnaryOperator<FileEntry> conversion) {
        SnapshotItem.Builder converted = item.toBuilder();
        switch (item.getItemCase()) {
            case PATH ->
                converted
                        .getPathBuilder()
                        .setEntry(conversion.apply(item.getPath().getEntry()));
            case RETIRED_FILE ->
                converted
                        .getRetiredFileBuilder()
                        .setEntry(conversion.apply(item.getRetiredFile().getEntry()));
            case STAGED_FILE ->
                converted
                        .getStagedFileBuilder()
                        .setEntry(conversion.apply(item.getStagedFile().getEntry()));
            default -> {}
        }
        return converted.build();
    }

    private static byte[] encodeFrame(int magic, byte[] payload) {
        return ByteBuffer.allocate(HEADER_BYTES + payload.length)
                .putInt(magic)
                .putInt(VERSION)
                .putInt(payload.length)
                .putInt(computeChecksum(payload, VERSION))
                .put(payload)
                .array();
    }

    private static byte[] readFrame(int magic, DataInputStream input) throws IOException {
        if (input.readInt() != magic) {
            throw new IOException("the magic number is wrong");
        }
        int version = input.readInt();
        if (version < OLDEST_READABLE_VERSION || version > VERSION) {
            throw new IOException("the format version is " + version + ", but this release reads only "
                    + OLDEST_READABLE_VERSION + " to " + VERSION);
        }
        int length = input.readInt();
        int checksum = input.readInt();
        byte[] payload = input.readNBytes(Math.max(0, length));
        if (payload.length != length || computeChecksum(payload, version) != checksum) {
            throw new IOException("a frame does not match its length and checksum");
        }
        if (version == UNRELEASED_VERSION && (magic == RECORD_MAGIC || isRunningJob(SnapshotItem.parseFrom(payload)))) {
            throw new IOException(UNRELEASED_VERSION_ERROR);
        }
        return payload;
    }

    private static boolean isRunningJob(SnapshotItem item) {
        return item.hasJob() && item.getJob().getReport().getState() == JobState.JOB_STATE_RUNNING;
    }

    private static int computeChecksum(byte[] payload, int version) {
        CRC32C checksum = new CRC32C();
        checksum.update(payload);
        return (int) checksum.getValue() + version - 2;
    }
}
