package dev.cordon.loader;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Lists;
import dev.cordon.protocol.catalog.Publish;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.files.Table;
import dev.cordon.storage.CatalogClient;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The files that one round has sanitized. They are staged in the catalog every few seconds, so that a repeated command
 * does not sanitize them again. Thread-safe.
 */
final class SanitizedFiles {
    private static final Duration STAGING_INTERVAL = Duration.ofSeconds(5);

    private final CatalogClient catalog;
    private final String dictionaryVersion;
    private final Interner<Table> tables = Interners.newStrongInterner();
    private final Map<String, FileEntry> entriesByPath = new HashMap<>();
    private final List<FileEntry> unstaged = new ArrayList<>();
    private long stagedNanos = System.nanoTime();

    SanitizedFiles(CatalogClient catalog, String dictionaryVersion) {
        this.catalog = catalog;
        this.dictionaryVersion = dictionaryVersion;
    }

    /** Takes the staged files that sanitizing would give again, and returns the others. */
    synchronized List<ScannedFile> adoptStagedFiles(List<ScannedFile> files) throws IOException {
        Map<String, FileEntry> stagedByPath = catalog.findStagedFiles(
                Lists.transform(files, file -> file.source().path()));
        List<ScannedFile> remaining = new ArrayList<>();
        for (ScannedFile file : files) {
            FileEntry staged = stagedByPath.get(file.source().path());
            if (staged != null
                    && staged.getContentHash().equals(file.contentHash())
                    && staged.getTable().getDictionaryVersion().equals(dictionaryVersion)
                    && staged.getTable()
                            .getPolicyHash()
                            .equals(file.source().policy().computeHash())) {
                entriesByPath.put(staged.getPath(), staged);
                // Staging it again renews it.
                unstaged.add(staged);
            } else {
                remaining.add(file);
            }
        }
        try {
            stageFiles();
        } catch (IOException e) {
            if (!(e.getCause() instanceof StatusRuntimeException refusal)
                    || refusal.getStatus().getCode() != Status.Code.FAILED_PRECONDITION) {
                throw e;
            }
            // Too few workers still hold the staged blocks.
            unstaged.forEach(staged -> entriesByPath.remove(staged.getPath()));
            unstaged.clear();
            return files;
        }
        return remaining;
    }

    /** Returns whether the staging interval has ended. */
    synchronized boolean addFile(FileEntry file) throws IOException {
        FileEntry entry =
                file.toBuilder().setTable(tables.intern(file.getTable())).build();
        entriesByPath.put(entry.getPath(), entry);
        unstaged.add(entry);
        boolean isDue = System.nanoTime() - stagedNanos > STAGING_INTERVAL.toNanos();
        if (isDue) {
            stageFiles();
        }
        return isDue;
    }

    synchronized void stageFiles() throws IOException {
        if (!unstaged.isEmpty()) {
            catalog.publishFiles(
                    Publish.newBuilder().setStages(true).addAllFiles(unstaged).build());
            unstaged.clear();
        }
        stagedNanos = System.nanoTime();
    }

    synchronized FileEntry getFile(String path) {
        return Objects.requireNonNull(entriesByPath.get(path));
    }
}
