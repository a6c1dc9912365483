package dev.cordon.coordinator.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import dev.cordon.coordinator.catalog.Catalog;
import dev.cordon.storage.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * A copy of the catalog's list of absent voters, in a text file. A restarted member needs it before it may apply its log.
 * Thread-safe.
 */
final class AbsentVoters {
    /** The IDs of the coordinators that a leader found stopped or silent and has not seen since, separated by commas. */
    static final String SETTING = "coordinators.retired";

    private final Path file;
    private volatile List<String> ids;

    AbsentVoters(Path file) throws IOException {
        this.file = file;
        ids = Files.exists(file) ? parseIds(new String(Files.readAllBytes(file), UTF_8)) : List.of();
    }

    static List<String> readIds(Catalog catalog) {
        return parseIds(catalog.getSetting(SETTING).toStringUtf8());
    }

    private static List<String> parseIds(String text) {
        return Splitter.on(',').omitEmptyStrings().splitToList(text);
    }

    List<String> getIds() {
        return ids;
    }

    synchronized void storeIds(List<String> currentIds) {
        if (!currentIds.equals(ids)) {
            try {
                DurableFiles.writeText(file, String.join(",", currentIds));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            ids = currentIds;
        }
    }
}
