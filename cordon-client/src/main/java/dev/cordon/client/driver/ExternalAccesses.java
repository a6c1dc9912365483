package dev.cordon.client.driver;

import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import com.google.common.io.Files;
import dev.cordon.client.TemporaryFiles;
import dev.cordon.jvm.SqlStatements;
import dev.cordon.protocol.catalog.PathDepth;
import java.io.File;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a driver has read and changed outside the cluster, so that a resume can tell whether to call it again. Thread-safe. */
public final class ExternalAccesses {
    private static final String EXISTENCE = "exists";
    private static final String VARIABLE = "variable";
    private static final String PROPERTY = "property";
    private static final String DATE = "date";

    private final Runnable writeCheck;
    private final ReloadGuard reloadGuard;
    private final @Nullable StatementTracker tracker;
    /** By a kind, a colon and a name. The kind of a local file's content is a {@link PathDepth}. */
    private final Map<String, String> firstStatesByKey = new ConcurrentHashMap<>();

    private final Set<String> writtenPaths = ConcurrentHashMap.newKeySet();
    private final Set<String> appendedPaths = ConcurrentHashMap.newKeySet();
    private final Set<String> writtenProperties = ConcurrentHashMap.newKeySet();
    private final SqlChanges sqlChanges = new SqlChanges();
    private volatile boolean hasUnverifiableRead;
    private volatile boolean hasWritten;
    private volatile boolean hasInspectedFiles;
    private volatile boolean hasRunCommand;

    /** {@code writeCheck} precedes each change of another system, and throws to prevent it. */
    public ExternalAccesses(Runnable writeCheck, ReloadGuard reloadGuard, boolean isResume) {
        this.reloadGuard = reloadGuard;
        tracker = isResume ? new StatementTracker(reloadGuard) : null;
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

    /** Precedes an append to the absolute {@code path}, and throws to prevent it. An empty file has no append of a lost call. */
    public void recordAppend(String path) {
        if ((path.startsWith("/dev/") && !path.startsWith("/dev/shm/")) || appendedPaths.contains(path)) {
            return;
        }
        if (new File(path).length() > 0) {
            reloadGuard.checkLostCalls("append to " + path);
        }
        appendedPaths.add(path);
    }

    /** An empty {@code name} stands for all variables. */
    void recordEnvironmentVariable(String name) {
        recordState(VARIABLE + ":" + name);
    }

    /** An empty {@code name} stands for all properties that the JVM's options set. */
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

    /** Precedes a change of a database or another system. */
    private void recordWrite() {
        writeCheck.run();
        hasWritten = true;
    }

    /** Precedes a bulk load, or another change of rows whose SQL is not seen. */
    void recordRowChange() {
        recordWrite();
        reloadGuard.checkLostCalls("change of rows");
    }

    /** A subprocess or a request, which may read or delete anything, or nothing. */
    void recordCommand() {
        recordWrite();
        reloadGuard.checkCommand();
        sqlChanges.recordUnknownChange();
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
        return hasWritten || !appendedPaths.isEmpty();
    }

    /** {@code text} may hold several statements. */
    void recordSql(String text) {
        for (String statement : SqlChanges.splitStatements(text)) {
            if (SqlStatements.isQuery(statement)) {
                recordUnverifiableRead();
            } else {
                recordWrite();
                if (!StatementTracker.isTransactionControl(statement)) {
                    reloadGuard.recordStatement(statement);
                    sqlChanges.recordStatement(statement);
                }
            }
        }
    }

    /** Empty unless the run is resumed. */
    Optional<StatementTracker> findTracker() {
        return Optional.ofNullable(tracker);
    }

    public ReloadGuard getReloadGuard() {
        return reloadGuard;
    }

    public SqlChanges getSqlChanges() {
        return sqlChanges;
    }

    /** After the driver has ended: what it read as it found it, and what it wrote as it left it. */
    public Map<String, String> listStates() {
        Map<String, String> states = new HashMap<>(firstStatesByKey);
        Set<String> changedKeys = new HashSet<>();
        for (String path : writtenPaths) {
            for (PathDepth depth : PathDepth.values()) {
                changedKeys.add(normalizeKey(depth + ":" + path));
            }
            changedKeys.add(normalizeKey(PathDepth.PATH_DEPTH_LISTING + ":" + path + "/.."));
            states.put(EXISTENCE + ":" + path, readState(EXISTENCE + ":" + path));
        }
        states.replaceAll((key, state) -> changedKeys.contains(normalizeKey(key)) ? readState(key) : state);
        return states;
    }

    /** Equal for all spellings of one local path. */
    private static String normalizeKey(String key) {
        int nameStart = key.indexOf(':') + 1;
        return key.substring(0, nameStart) + Files.simplifyPath(new File(key.substring(nameStart)).getAbsolutePath());
    }

    /**
     * Whether {@code states}, a result of {@link #listStates}, still hold.
     *
     * @param comparesAmbientState whether to compare the date and the whole environment, which often reach only a log line
     */
    public static boolean areCurrent(Map<String, String> states, boolean comparesAmbientState) {
        return states.entrySet().stream()
                .filter(state -> comparesAmbientState
                        || !Set.of(DATE + ":", VARIABLE + ":").contains(state.getKey()))
                .allMatch(state -> readState(state.getKey()).equals(state.getValue()));
    }

    private void recordState(String key) {
        firstStatesByKey.computeIfAbsent(key, ExternalAccesses::readState);
    }

    /** The current state for a key of {@link #listStates}. It is a digest, because a variable may hold a password. */
    private static String readState(String key) {
        String kind = key.substring(0, key.indexOf(':'));
        String name = key.substring(kind.length() + 1);
        Object state = switch (kind) {
            case EXISTENCE -> new File(name).exists();
            case VARIABLE -> name.isEmpty() ? new TreeMap<>(System.getenv()) : Arrays.asList(System.getenv(name));
            case PROPERTY -> name.isEmpty() ? listPropertyOptions() : Arrays.asList(System.getProperty(name));
            case DATE -> LocalDate.now();
            default -> describeFiles(new File(name), PathDepth.valueOf(kind));
        };
        return Hashing.sha256().hashString(key + state, StandardCharsets.UTF_8).toString();
    }

    private static List<String> listPropertyOptions() {
        return ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
                .filter(option -> option.startsWith("-D") && !option.startsWith("-Dcordon."))
                .toList();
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
