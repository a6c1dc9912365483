package dev.cordon.trusted.job;

import com.google.common.base.Splitter;
import dev.cordon.jvm.JdbcDrivers;
import dev.cordon.jvm.ProcessStateGuard.Effect;
import dev.cordon.jvm.access.Access;
import dev.cordon.jvm.access.AccessAgent;
import dev.cordon.jvm.access.AccessObserver;
import dev.cordon.jvm.access.CallSite;
import dev.cordon.jvm.access.InputObserver;
import dev.cordon.runtime.hadoop.isolation.JobExecution;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileUtil;
import org.jspecify.annotations.Nullable;

/**
 * The rule for what an attempt's code accesses. A change outside its own directories, a connection that may write or a subprocess takes the write
 * permit, and a read there is recorded. On Hadoop a task has its own working and temporary directories, so a change of this
 * process's needs one that runs one task at a time, unless no other task can choose the same name.
 */
final class TaskAccesses implements AccessObserver {
    private static final Path TEMPORARY_DIRECTORY = getAbsolutePath(System.getProperty("java.io.tmpdir"));

    private static final List<Path> OWN_DIRECTORIES = Stream.of(getAbsolutePath(""), TEMPORARY_DIRECTORY)
            .flatMap(directory -> Stream.of(directory, resolveLinks(directory)))
            .toList();

    private static final List<Path> CLASS_PATH = Splitter.on(File.pathSeparator)
            .omitEmptyStrings()
            .splitToStream(System.getProperty("java.class.path"))
            .map(TaskAccesses::getAbsolutePath)
            .toList();

    /** Holds a UUID, or a random number such as that of {@code createTempFile}. A time in milliseconds is shorter. */
    private static final Pattern RANDOM_NAME = Pattern.compile(
            "\\p{XDigit}{8}(-?\\p{XDigit}{4}){3}-?\\p{XDigit}{12}|(?<!\\d)(?!20\\d{12,15}(?!\\d))[1-9]\\d{14}");

    /** Their connections write only through statements, which take the permit themselves. */
    private static final Pattern DATABASE_INPUT =
            Pattern.compile("org\\.apache\\.hadoop\\.mapred(uce)?\\.lib\\.db\\.\\w*(InputFormat|RecordReader)\\W.*");

    private static final Pattern DATABASE_OUTPUT =
            Pattern.compile("org\\.apache\\.hadoop\\.mapred(uce)?\\.lib\\.db\\.DBOutputFormat\\W.*");

    /** A Streaming program is a filter by contract, which Hadoop runs again too. */
    private static final Pattern STREAMING = Pattern.compile("org\\.apache\\.hadoop\\.streaming\\..*");

    private static final Pattern LIBRARY_SEARCH = Pattern.compile("java\\.lang\\.Runtime\\.loadLibrary0");

    static {
        AccessAgent.install();
    }

    private final Attempt attempt;
    private final JobExecution execution;
    private final UploadCheck uploadCheck;
    /** The entries of the temporary directory that this attempt has created under a {@link #RANDOM_NAME}. */
    private final Set<Path> temporaryEntries = ConcurrentHashMap.newKeySet();

    TaskAccesses(Attempt attempt, JobExecution execution) {
        this.attempt = attempt;
        this.execution = execution;
        uploadCheck = new UploadCheck(attempt);
    }

    @Override
    public @Nullable InputObserver findInputObserver() {
        return attempt.findInputRecorder();
    }

    @Override
    public void beforeAccess(Access access) {
        if (attempt.findInputRecorder() instanceof InputRecorder recorder && !isClassPathEntry(access)) {
            recorder.recordAccess(access);
        }
        switch (access.kind()) {
            case INSPECT_FILE, READ_FILE -> beforeRead(access);
            case WRITE_FILE -> beforeChange(access);
            case CREATE_DIRECTORY, DELETE_FILE -> {
                boolean exists = Files.exists(access.getPath(), LinkOption.NOFOLLOW_LINKS);
                if (exists == (access.kind() == Access.Kind.DELETE_FILE)) {
                    beforeChange(access);
                }
            }
            case LOAD_LIBRARY -> {
                beforeRead(access);
                // The JVM gives a library's file to one class loader only, so each task needs its own copy.
                if (!temporaryEntries.contains(getTemporaryEntry(access.getPath()))) {
                    execution.beforeOperation(access.describeCall(), Effect.OUTLIVES_TASK);
                }
            }
            case CONNECT -> beforeConnection(access);
            case START_PROCESS -> {
                requireOwnDirectory(access);
                attempt.beforeExternalRead();
                if (!access.hasCaller(STREAMING)) {
                    attempt.beforeExternalWrite(access.describeCall());
                }
            }
        }
    }

    @Override
    public void beforeUnmanagedCode(String action, CallSite callSite) {
        if (!AuditedCalls.isHarmless(action, callSite)) {
            execution.requireNewClasses(callSite.describe() + " " + action);
        }
    }

    @Override
    public void beforeClassDefinition(byte[] classFile) {
        execution.inspectGeneratedClass(classFile);
    }

    @Override
    public void afterProcessStart(Process process) {
        execution.addSubprocess(process);
    }

    @Override
    public void beforeFailure(IOException failure) {
        attempt.inspectCaughtFailure(failure);
    }

    void deleteTemporaryFiles() {
        temporaryEntries.stream()
                .filter(entry -> Files.exists(entry, LinkOption.NOFOLLOW_LINKS))
                .forEach(entry -> FileUtil.fullyDelete(entry.toFile()));
        temporaryEntries.clear();
    }

    static boolean isClassPathEntry(Access access) {
        return access.kind().hasPath() && CLASS_PATH.contains(access.getPath());
    }

    /** Whether the absolute, normalized {@code path} is outside the task's own directories, or a link leads there. */
    static boolean isExternal(Path path) {
        return OWN_DIRECTORIES.stream().noneMatch(resolveLinks(path)::startsWith);
    }

    private void beforeRead(Access access) {
        Path path = access.getPath();
        if (access.kind() == Access.Kind.READ_FILE) {
            uploadCheck.verifyLocalFile(path);
        }
        boolean isIncidental = access.kind() == Access.Kind.INSPECT_FILE
                && (OWN_DIRECTORIES.stream().anyMatch(directory -> directory.startsWith(path))
                        || access.hasCaller(LIBRARY_SEARCH));
        if (!isIncidental && CLASS_PATH.stream().noneMatch(path::startsWith) && isExternal(path)) {
            attempt.beforeExternalRead();
        }
    }

    private void beforeChange(Access access) {
        Path path = access.getPath();
        // A deletion does not follow a link.
        if (access.kind() == Access.Kind.DELETE_FILE && path.getParent() instanceof Path parent
                ? isExternal(parent)
                : isExternal(path)) {
            // An embedded database writes its lock file even for a query.
            if (!isDriverAccess(access, DATABASE_INPUT) && !isDriverAccess(access, DATABASE_OUTPUT)) {
                attempt.beforeExternalWrite(access.describeCall());
            }
        } else if (access.hasUserCaller() && !tryOwnTemporaryEntry(getTemporaryEntry(path))) {
            requireOwnDirectory(access);
        }
    }

    private void beforeConnection(Access access) {
        if (!isDriverAccess(access, DATABASE_OUTPUT)) {
            attempt.beforeExternalRead();
            if (ReadOnlyConnections.isReadOnly(access)) {
                // The client keeps threads and idle sockets.
                execution.beforeOperation(access.describeCall(), Effect.OUTLIVES_TASK);
            } else if (!isDriverAccess(access, DATABASE_INPUT)) {
                attempt.beforeExternalWrite(access.describeCall());
            }
        }
    }

    /** Whether a JDBC driver makes {@code access} for {@code format}, which also calls the job's rows and subclasses. */
    private static boolean isDriverAccess(Access access, Pattern format) {
        return access.hasCaller(format)
                && (access.hasCaller(ReadOnlyConnections.DRIVER_MANAGER) || JdbcDrivers.isCaller());
    }

    private void requireOwnDirectory(Access access) {
        execution.beforeOperation(
                access.describeCall() + ", which needs a working directory of its own", Effect.REPLACES_STATE);
    }

    private boolean tryOwnTemporaryEntry(Path entry) {
        if (!entry.equals(TEMPORARY_DIRECTORY)
                && !attempt.mapsBlock()
                && RANDOM_NAME.matcher(String.valueOf(entry.getFileName())).find()
                && Files.notExists(entry, LinkOption.NOFOLLOW_LINKS)) {
            temporaryEntries.add(entry);
        }
        return temporaryEntries.contains(entry);
    }

    /** Returns the entry of the temporary directory that is or holds {@code path}, or else that directory. */
    private static Path getTemporaryEntry(Path path) {
        return Stream.of(TEMPORARY_DIRECTORY, resolveLinks(TEMPORARY_DIRECTORY))
                .filter(path::startsWith)
                .map(directory ->
                        TEMPORARY_DIRECTORY.resolve(directory.relativize(path).getName(0)))
                .findFirst()
                .orElse(TEMPORARY_DIRECTORY);
    }

    /** Resolves the links in as much of {@code path} as exists. */
    private static Path resolveLinks(Path path) {
        try {
            return path.toRealPath();
        } catch (IOException e) {
            return path.getParent() instanceof Path parent
                    ? resolveLinks(parent).resolve(parent.relativize(path))
                    : path;
        }
    }

    private static Path getAbsolutePath(String name) {
        return Path.of(name).toAbsolutePath().normalize();
    }
}
