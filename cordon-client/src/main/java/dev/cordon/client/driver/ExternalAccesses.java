package dev.cordon.client.driver;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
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
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reports a driver's effects outside the cluster, and keeps the state of what it has read there. Thread-safe. */
public final class ExternalAccesses {
    private static final String WORKING_DIRECTORY = "directory";
    private static final String VARIABLE = "variable";
    private static final String PROPERTY = "property";
    private static final String DATE = "date";
    private static final String OUTPUT = "output";
    /** Only the records of earlier releases have this kind. */
    private static final String SUBPROCESS = "subprocess";
    /** The shell and the launcher set these, and they are no part of the whole environment that a driver has read. */
    private static final Pattern LAUNCHER_VARIABLE = Pattern.compile("_|SHLVL|OLDPWD|CORDON_(LAUNCHER|JAVA_OPTIONS)");

    /** The host's name may take a lookup, which only a driver that writes local files needs. */
    private static final Supplier<LocalOutputs> LOCAL_OUTPUTS = Suppliers.memoize(LocalOutputs::forThisProcess);

    private final Consumer<String> effectListener;
    /** By a kind, a colon and a name. The kind of a local file's content is a {@link PathDepth}. */
    private final Map<String, String> firstStatesByKey = new ConcurrentHashMap<>();

    /** Absolute and normalized, as are all local paths here. */
    private final Set<String> readPaths = ConcurrentHashMap.newKeySet();

    private final Set<String> createdDirectories = ConcurrentHashMap.newKeySet();
    private final Set<String> writtenPaths = ConcurrentHashMap.newKeySet();
    private final Set<String> writtenProperties = ConcurrentHashMap.newKeySet();
    private final Set<String> scratchPaths = ConcurrentHashMap.newKeySet();
    private volatile boolean hasEffect;
    private volatile boolean hasUnverifiableRead;
    private volatile boolean hasInspectedFiles;

    /** {@code effectListener} gets the argument of {@link #recordEffect}, and throws to prevent the effect. */
    public ExternalAccesses(Consumer<String> effectListener) {
        this.effectListener = effectListener;
    }

    /** Precedes a read of the content of the local {@code path}, which may be relative. */
    public void recordFileRead(String path, PathDepth depth) {
        String absolutePath = Files.simplifyPath(new File(path).getAbsolutePath());
        if (tryRecordFile(absolutePath, depth)) {
            readPaths.add(absolutePath);
        }
    }

    /** Precedes a read of the attributes of {@code path}. */
    void recordFileLookup(String path) {
        tryRecordFile(path, PathDepth.PATH_DEPTH_STATUS);
    }

    /** Returns false for a file that the driver or the engine has written, which is no input. */
    private boolean tryRecordFile(String path, PathDepth depth) {
        if (TemporaryFiles.contains(path)
                || scratchPaths.contains(path)
                || writtenPaths.contains(path)
                || createdDirectories.contains(path)) {
            return false;
        }
        recordState(depth + ":" + path);
        if (path.startsWith(getWorkingDirectory() + "/")) {
            // The driver may have used a relative path, which another client resolves in its own directory.
            recordState(WORKING_DIRECTORY + ":");
        }
        return true;
    }

    private static String getWorkingDirectory() {
        return new File("").getAbsolutePath();
    }

    /** The driver's own code has looked at a local path. */
    void recordInspection() {
        hasInspectedFiles = true;
    }

    public boolean hasInspectedFiles() {
        return hasInspectedFiles;
    }

    /** Precedes a change of the local {@code path}. */
    void recordFileWrite(String path) {
        recordEffect("changed the local path " + path);
        writtenPaths.add(path);
    }

    /** Precedes a change of the local {@code path}, which only this call uses. That is neither an effect nor an input. */
    void recordScratchFile(String path) {
        scratchPaths.add(path);
    }

    /** Precedes the start of a subprocess, which may read anything. */
    void recordSubprocess() {
        recordEffect("started a subprocess");
        recordUnverifiableRead();
    }

    /** Precedes a creation of the local directory {@code path}. That is no effect, since a repetition changes nothing. */
    void recordDirectoryCreation(String path) {
        if (!new File(path).exists()) {
            createdDirectories.add(path);
        }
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

    /** Precedes an {@code effect}, which is the predicate of a sentence about the driver. */
    void recordEffect(String effect) {
        effectListener.accept(effect);
        hasEffect = true;
    }

    public boolean hasEffect() {
        return hasEffect;
    }

    public boolean hasUnverifiableRead() {
        return hasUnverifiableRead;
    }

    /** After the driver has ended: what it read as it found it or, if it has changed that itself, as it left it. */
    public Map<String, String> listStates() {
        Map<String, String> states = new HashMap<>(firstStatesByKey);
        for (String path : Sets.union(writtenPaths, createdDirectories)) {
            if (!readPaths.contains(path)) {
                // A lookup before a write tells nothing: other drivers may append to the file too.
                states.remove(PathDepth.PATH_DEPTH_STATUS + ":" + path);
            }
            for (PathDepth depth : PathDepth.values()) {
                states.computeIfPresent(depth + ":" + path, (key, _) -> readState(key));
            }
        }
        Sets.union(writtenPaths, createdDirectories).stream()
                .map(path -> PathDepth.PATH_DEPTH_LISTING + ":" + new File(path).getParent())
                .distinct()
                .forEach(parentKey -> states.computeIfPresent(parentKey, (key, _) -> readState(key)));
        for (String path : writtenPaths) {
            if (!TemporaryFiles.contains(path)) {
                String name = LOCAL_OUTPUTS.get().getName(path);
                states.put(OUTPUT + ":" + name, LOCAL_OUTPUTS.get().readState(name));
            }
        }
        return states;
    }

    /**
     * Names one of {@code states}, a result of {@link #listStates}, that no longer holds.
     *
     * @param comparesDate whether to compare the date, which often reaches only a log line
     */
    public static Optional<String> findChange(Map<String, String> states, boolean comparesDate) {
        return states.entrySet().stream()
                .filter(state -> comparesDate || !state.getKey().equals(DATE + ":"))
                .filter(state -> !isUnchanged(state.getKey(), state.getValue()))
                .findFirst()
                .map(state -> describeKey(state.getKey()));
    }

    /** As {@link #findChange}, for the local paths alone. */
    public static Optional<String> findFileChange(Map<String, String> states) {
        return findChange(
                Maps.filterKeys(
                        states, key -> Stream.of(PathDepth.values()).anyMatch(depth -> key.startsWith(depth + ":"))),
                false);
    }

    private static boolean isUnchanged(String key, String state) {
        return key.startsWith(OUTPUT + ":")
                ? LOCAL_OUTPUTS.get().isUnchanged(key.substring(OUTPUT.length() + 1), state)
                : readState(key).equals(state);
    }

    private static String describeKey(String key) {
        String kind = key.substring(0, key.indexOf(':'));
        String name = key.substring(kind.length() + 1);
        return switch (kind) {
            case VARIABLE, PROPERTY -> name.isEmpty() ? "a " + kind : "the " + kind + " " + name;
            case DATE -> "the date";
            case SUBPROCESS -> "the host or the working directory of its subprocess";
            case OUTPUT -> "the host or the directory of its local file " + name;
            case WORKING_DIRECTORY -> "the working directory";
            default -> "the local path " + name;
        };
    }

    private void recordState(String key) {
        firstStatesByKey.computeIfAbsent(key, ExternalAccesses::readState);
    }

    /** The current state for a key of {@link #listStates}. It is a digest, because a variable may hold a password. */
    private static String readState(String key) {
        String kind = key.substring(0, key.indexOf(':'));
        String name = key.substring(kind.length() + 1);
        Object state = switch (kind) {
            case WORKING_DIRECTORY -> getWorkingDirectory();
            case VARIABLE ->
                name.isEmpty()
                        ? new TreeMap<>(Maps.filterKeys(
                                System.getenv(),
                                variable -> !LAUNCHER_VARIABLE.matcher(variable).matches()))
                        : Arrays.asList(System.getenv(name));
            case PROPERTY -> name.isEmpty() ? listPropertyOptions() : Arrays.asList(System.getProperty(name));
            case DATE -> LocalDate.now();
            case SUBPROCESS -> LOCAL_OUTPUTS.get().hostName() + ":" + getWorkingDirectory();
            default -> describeFiles(new File(name), PathDepth.valueOf(kind));
        };
        return Hashing.sha256().hashString(key + state, StandardCharsets.UTF_8).toString();
    }

    private static List<String> listPropertyOptions() {
        return DriverLaunch.listSharedOptions().stream()
                .filter(option -> option.startsWith("-D") && !option.startsWith("-Dcordon."))
                .distinct()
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
