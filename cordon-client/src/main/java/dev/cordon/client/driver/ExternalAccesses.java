package dev.cordon.client.driver;

import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import com.google.common.io.Files;
import dev.cordon.client.TemporaryFiles;
import dev.cordon.protocol.catalog.PathDepth;
import java.io.File;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What a driver has read and changed outside the cluster, so that a resume can tell whether to call it again. Thread-safe. */
public final class ExternalAccesses {
    private static final String EXISTENCE = "exists";
    private static final String VARIABLE = "variable";
    private static final String PROPERTY = "property";
    private static final String DATE = "date";

    private final Runnable writeCheck;
    /** By a kind, a colon and a name. The kind of a local file's content is a {@link PathDepth}. */
    private final Map<String, String> firstStatesByKey = new ConcurrentHashMap<>();

    private final Set<String> writtenPaths = ConcurrentHashMap.newKeySet();
    private final Set<String> writtenProperties = ConcurrentHashMap.newKeySet();
    private final Set<String> updateStatements = ConcurrentHashMap.newKeySet();
    private volatile boolean hasUnverifiableRead;
    private volatile boolean hasWritten;
    private volatile boolean hasInspectedFiles;
    private volatile boolean hasRunCommand;
    private volatile boolean mayHaveDeleted;
    private volatile boolean hasDeletedRows;

    /** {@code writeCheck} precedes each change of another system, and throws to prevent it. */
    public ExternalAccesses(Runnable writeCheck) {
        this.writeCheck = writeCheck;
    }

    /** A relative {@code path} stays relative, since another client resolves it in its own directory. */
    public void recordFileRead(String path, PathDepth depth) {
        if (!TemporaryFiles.contains(path)) {
            recordState(depth + ":" + path);
        }
    }

    /** As {@link #recordFileRead}, for a read by the driver's own code. */
    void recordInspection(String path, PathDepth depth) {
        hasInspectedFiles = true;
        recordFileRead(path, depth);
    }

    public boolean hasInspectedFiles() {
        return hasInspectedFiles;
    }

    void recordFileWrite(String path) {
        writtenPaths.add(path);
    }

    /** An empty {@code name} stands for all variables. */
    void recordEnvironmentVariable(String name) {
        recordState(VARIABLE + ":" + name);
    }

    void recordProperty(String name, boolean isWrite) {
        if (isWrite) {
            writtenProperties.add(name);
        } else if (!writtenProperties.contains(name)) {
            recordState(PROPERTY + ":" + name);
        }
    }

    void recordDate() {
        recordState(DATE + ":");
    }

    void recordUnverifiableRead() {
        hasUnverifiableRead = true;
    }

    /** A change of a database or another system. {@code mayDelete} unless it is known only to add. */
    void recordWrite(boolean mayDelete) {
        writeCheck.run();
        hasWritten = true;
        if (mayDelete) {
            mayHaveDeleted = true;
        }
    }

    /** A subprocess or a request, which may read or delete anything, or nothing. */
    void recordCommand() {
        recordWrite(true);
        hasUnverifiableRead = true;
        hasRunCommand = true;
    }

    public boolean hasRunCommand() {
        return hasRunCommand;
    }

    public boolean hasUnverifiableRead() {
        return hasUnverifiableRead;
    }

    public boolean hasWritten() {
        return hasWritten;
    }

    /** An UPDATE, or with {@code deletes} a DELETE, TRUNCATE or DROP TABLE. */
    void recordUpdate(String statement, boolean deletes) {
        recordWrite(false);
        if (deletes) {
            hasDeletedRows = true;
        }
        updateStatements.add(statement.toLowerCase(Locale.ROOT));
    }

    public boolean mayHaveDeleted() {
        return mayHaveDeleted || hasDeletedRows;
    }

    /** Whether the driver may have undone what an earlier job wrote to {@code table}, which is empty if it is unknown. */
    public boolean mayHaveUndone(String table) {
        return hasDeletedRows || !namesOnlyOtherTables(table);
    }

    /** Whether each change that may have removed rows was a statement that does not name {@code table}. */
    public boolean namesOnlyOtherTables(String table) {
        String name = table.toLowerCase(Locale.ROOT).replaceAll(".*\\.|\\W", "");
        return !mayHaveDeleted && updateStatements.stream().noneMatch(statement -> statement.contains(name));
    }

    /** After the driver has ended: what it read as it found it, and what it wrote as it left it.
     *
     * @param includesAmbientState whether to list the date and the whole environment, which often reach only a log line
     */
    public Map<String, String> listStates(boolean includesAmbientState) {
        Map<String, String> states = new HashMap<>(firstStatesByKey);
        if (!includesAmbientState) {
            states.keySet().removeAll(Set.of(DATE + ":", VARIABLE + ":"));
        }
        for (String path : writtenPaths) {
            for (PathDepth depth : PathDepth.values()) {
                states.computeIfPresent(depth + ":" + path, (key, _) -> readState(key));
            }
            states.computeIfPresent(
                    PathDepth.PATH_DEPTH_LISTING + ":" + new File(path).getParent(), (key, _) -> readState(key));
            states.put(EXISTENCE + ":" + path, readState(EXISTENCE + ":" + path));
        }
        return states;
    }

    private void recordState(String key) {
        firstStatesByKey.computeIfAbsent(key, ExternalAccesses::readState);
    }

    /** The current state for a key of {@link #listStates}. It is a digest, because a variable may hold a password. */
    public static String readState(String key) {
        String kind = key.substring(0, key.indexOf(':'));
        String name = key.substring(kind.length() + 1);
        Object state = switch (kind) {
            case EXISTENCE -> new File(name).exists();
            case VARIABLE -> name.isEmpty() ? new TreeMap<>(System.getenv()) : Arrays.asList(System.getenv(name));
            case PROPERTY -> Arrays.asList(System.getProperty(name));
            case DATE -> LocalDate.now();
            default -> describeFiles(new File(name), PathDepth.valueOf(kind));
        };
        return Hashing.sha256().hashString(key + state, StandardCharsets.UTF_8).toString();
    }

    private static String describeFiles(File root, PathDepth depth) {
        Stream<File> files = switch (depth) {
            case PATH_DEPTH_TREE -> Streams.stream(Files.fileTraverser().breadthFirst(root));
            case PATH_DEPTH_LISTING -> Stream.of(Objects.requireNonNullElse(root.listFiles(), new File[] {root}));
            default -> Stream.of(root);
        };
        return files.sorted()
                .map(file -> file
                        + (file.isDirectory() || (depth == PathDepth.PATH_DEPTH_LISTING && !file.equals(root))
                                ? ""
                                : " " + file.length() + " " + file.lastModified()))
                .collect(Collectors.joining("\n"));
    }
}
