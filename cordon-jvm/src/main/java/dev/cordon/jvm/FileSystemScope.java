package dev.cordon.jvm;

import java.io.Closeable;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.io.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Gives a task its own entries in Hadoop's cache of file systems. An instance keeps its creator's configuration,
 * a working directory and checksum options, which no other task may see.
 */
public final class FileSystemScope implements AutoCloseable {
    private static final TaskLocal<FileSystemScope> CURRENT = new TaskLocal<>();

    /** The {@code unique} field of Hadoop's own keys is never negative. */
    private static final AtomicLong LAST_ID = new AtomicLong();

    /** The {@code unique} fields of the keys that were created in this scope. */
    private final Set<Long> usedIds = ConcurrentHashMap.newKeySet();

    private final @Nullable FileSystemScope previous = CURRENT.get();
    private volatile long currentId = LAST_ID.decrementAndGet();

    private FileSystemScope() {}

    /** The scope covers the current thread, and those that it starts. */
    public static FileSystemScope open() {
        FileSystemScope scope = new FileSystemScope();
        CURRENT.set(scope);
        return scope;
    }

    /**
     * Gives the calls until the result is closed their own entries, which last as long as the current scope. Use it for each of
     * Hadoop's tasks and each mapper in a scope, since they may have different copies of the job's classes.
     */
    public static Closeable separateEntries() {
        if (!(CURRENT.get() instanceof FileSystemScope scope)) {
            return () -> {};
        }
        long enclosingId = scope.currentId;
        scope.currentId = LAST_ID.decrementAndGet();
        return () -> scope.currentId = enclosingId;
    }

    /** Call with each new {@code FileSystem.Cache.Key}, before its first use. */
    public static void qualifyKey(Object key) {
        try {
            if (CURRENT.get() instanceof FileSystemScope scope) {
                // FileSystem.newInstance has chosen a key of its own.
                long uniqueId = (Long) readField(key, "unique");
                long id = uniqueId == 0 ? scope.currentId : uniqueId;
                scope.usedIds.add(id);
                getField(key.getClass(), "unique").setLong(key, id);
            }
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("Cannot qualify a key of FileSystem.CACHE", e);
        }
    }

    /**
     * Closes the scope's file systems, as the exit of a JVM does. A local one holds no resource, and may have {@code deleteOnExit}
     * paths that other tasks use; it then stays until Hadoop's shutdown hook.
     */
    @Override
    public void close() {
        try {
            if (!usedIds.isEmpty()) {
                removeEntries().forEach(IOUtils::closeStream);
            }
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("Cannot remove entries of FileSystem.CACHE", e);
        } finally {
            CURRENT.set(previous);
        }
    }

    /** Returns the removed file systems that are not local. */
    private List<FileSystem> removeEntries() throws ReflectiveOperationException {
        List<FileSystem> removed = new ArrayList<>();
        Object cache = getField(FileSystem.class, "CACHE").get(null);
        synchronized (cache) {
            Map<?, ?> fileSystemsByKey = (Map<?, ?>) readField(cache, "map");
            for (Object key : Set.copyOf(fileSystemsByKey.keySet())) {
                if (!usedIds.contains((Long) readField(key, "unique"))
                        || !(fileSystemsByKey.get(key) instanceof FileSystem files)) {
                    continue;
                }
                if (!"file".equals(readField(key, "scheme"))) {
                    removed.add(files);
                } else if (!((Set<?>) getField(FileSystem.class, "deleteOnExit").get(files)).isEmpty()) {
                    continue;
                }
                fileSystemsByKey.remove(key);
                ((Set<?>) readField(cache, "toAutoClose")).remove(key);
            }
        }
        return removed;
    }

    private static Object readField(Object owner, String name) throws ReflectiveOperationException {
        return getField(owner.getClass(), name).get(owner);
    }

    private static Field getField(Class<?> owner, String name) throws NoSuchFieldException {
        Field field = owner.getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }
}
