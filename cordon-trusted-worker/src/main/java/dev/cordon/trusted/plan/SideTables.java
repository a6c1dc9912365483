package dev.cordon.trusted.plan;

import com.google.protobuf.ByteString;
import dev.cordon.format.BlockView;
import dev.cordon.format.FieldBytes;
import dev.cordon.format.OriginalView;
import dev.cordon.format.RecordLayout;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.files.Table;
import dev.cordon.storage.FileBlocks;
import java.io.ByteArrayOutputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Turns the files that a job's setup reads into tables that may leave: the text of their sanitized copies. */
final class SideTables {
    /** Tables travel with the job's code. */
    private static final int MAX_TOTAL_BYTES = 2 << 20;
    /** For one approved file. */
    private static final int MAX_APPROVED_BYTES = 16 << 20;

    /** Starts the text of each withheld field. A table that has one never leaves. */
    private static final String FILLER = "0w1t2h3";

    private final long jobId;
    private final PlanningFiles files;
    private final Predicate<String> isSent;
    private final ApprovedCode approved;
    private final Set<String> approvedHashes = new TreeSet<>();
    private final Map<String, Integer> indexesByPath = new HashMap<>();
    private final List<FileEntry> entries = new ArrayList<>();
    private final List<ByteString> tables = new ArrayList<>();

    /** A file that must stay in the trusted pool; the message says why. */
    static final class RefusedException extends Exception {
        private static final long serialVersionUID = 1L;

        RefusedException(String message) {
            super(message);
        }
    }

    /** {@code isSent} accepts the constants and settings that leave anyway. */
    SideTables(long jobId, PlanningFiles files, Predicate<String> isSent, ApprovedCode approved) {
        this.approved = approved;
        this.jobId = jobId;
        this.files = files;
        this.isSent = isSent;
    }

    List<ByteString> getTables() {
        return tables;
    }

    /** Returns the index of the file's table. */
    int addTable(String path) throws IOException, RefusedException {
        if (indexesByPath.get(path) instanceof Integer index) {
            return index;
        }
        FileEntry file = files.getFile(jobId, path);
        // A replacement may have corrected the labels.
        if (!isCurrent(file)) {
            throw new RefusedException(path + ", which was replaced or deleted after the job was submitted");
        }
        if (!file.hasTable()) {
            return addTable(path, file, readApprovedFile(file));
        }
        long otherBytes = entries.stream()
                .filter(entry -> entry.hasTable() && !entry.equals(file))
                .mapToLong(FileEntry::getLength)
                .sum();
        if (file.getLength() + otherBytes > MAX_TOTAL_BYTES) {
            throw new RefusedException("more than " + MAX_TOTAL_BYTES + " bytes of files");
        }
        if (file.getHeld() || FileBlocks.isConverted(file)) {
            throw new RefusedException(path + ", which is held, or was converted when it was ingested");
        }
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        boolean hasHeader = RowInputs.hasPlainHeader(file.getTable());
        if (hasHeader) {
            text.writeBytes(createHeader(file.getTable()).getBytes(StandardCharsets.UTF_8));
        }
        int excludedCount = 0;
        for (Block block : FileBlocks.listContentBlocks(file)) {
            OriginalView original = files.openReleasedBlock(file, block);
            excludedCount +=
                    original == null ? 0 : original.getExcludedRecords().size();
            if (original == null
                    || excludedCount > (hasHeader ? 1 : 0)
                    || !appendRows(original.getSanitizedView(), text)) {
                throw new RefusedException(
                        path + ", whose sanitized copy leaves records out, or is not delimited text");
            }
        }
        return addTable(path, file, ByteString.copyFrom(text.toByteArray()));
    }

    Set<String> getApprovedHashes() {
        return approvedHashes;
    }

    /** Whether each table is an approved file, and so has the bytes of its original. */
    boolean hasOnlyApprovedFiles() {
        return entries.stream().noneMatch(FileEntry::hasTable);
    }

    private ByteString readApprovedFile(FileEntry file) throws IOException, RefusedException {
        if (approved.hasApprovals() && file.getLength() <= MAX_APPROVED_BYTES) {
            try (InputStream input = files.openFile(file)) {
                byte[] content = input.readAllBytes();
                if (approved.findApproval("", content).orElse(null) instanceof String hash) {
                    approvedHashes.add(hash);
                    return ByteString.copyFrom(content);
                }
            }
        }
        throw new RefusedException(file.getPath() + ", which has no label policy, and is no approved file of at most "
                + MAX_APPROVED_BYTES + " bytes");
    }

    private int addTable(String path, FileEntry file, ByteString table) {
        int index = IntStream.range(0, tables.size())
                .filter(known ->
                        entries.get(known).equals(file) && tables.get(known).equals(table))
                .findFirst()
                .orElse(tables.size());
        if (index == tables.size()) {
            entries.add(file);
            tables.add(table);
        }
        indexesByPath.put(path, index);
        return index;
    }

    /** The blocks whose rows the table holds. */
    List<String> listSanitizedIds(int index) {
        return entries.get(index).getBlocksList().stream()
                .filter(block -> block.getRowCount() > 0)
                .map(Block::getSanitizedId)
                .toList();
    }

    private boolean isCurrent(FileEntry file) throws IOException {
        try {
            return files.getFile(0, file.getPath()).getVersion() == file.getVersion();
        } catch (FileNotFoundException e) {
            return false;
        }
    }

    boolean hasWithheldFields(int index) {
        return entries.get(index).hasTable() && tables.get(index).toStringUtf8().contains(FILLER);
    }

    /** Call when {@code isSent} changes, so that no header keeps a name that only an earlier mapper holds. */
    void forgetPaths() {
        indexesByPath.clear();
    }

    InputStream openOriginal(int index) throws IOException {
        return files.openFile(entries.get(index));
    }

    /** A column keeps its name only if that leaves anyway. */
    private String createHeader(Table table) {
        return IntStream.range(0, table.getColumnsCount())
                .mapToObj(index -> isSent.test(table.getColumns(index).getName())
                        ? table.getColumns(index).getName()
                        : "c" + index)
                .collect(Collectors.joining(table.getDelimiter(), "", "\n"));
    }

    /** Returns false if the rows are not their fields joined. */
    private static boolean appendRows(BlockView block, ByteArrayOutputStream text) {
        int columnCount = block.getColumnCount();
        if (block.getLayout() instanceof RecordLayout.JsonMembers
                || (block.getLayout() instanceof RecordLayout.Opaque && columnCount > 1)) {
            return false;
        }
        FieldBytes field = new FieldBytes();
        for (int rowIndex = 0; rowIndex < block.getRowCount(); rowIndex++) {
            for (int index = 0; index < columnCount; index++) {
                if (block.getFacts(index).alwaysWithheld()
                        || Arrays.binarySearch(block.getWithheldRows(index), rowIndex) >= 0) {
                    // Distinct, since setup may reject a duplicate key.
                    text.writeBytes((FILLER + text.size()).getBytes(StandardCharsets.US_ASCII));
                } else {
                    block.getColumn(index).readField(rowIndex, field);
                    text.write(field.array, field.offset, field.length);
                }
                text.write(index + 1 < columnCount ? block.getLayout().getSpecialByte() : '\n');
            }
        }
        return true;
    }
}
