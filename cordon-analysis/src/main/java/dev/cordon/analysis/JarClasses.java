package dev.cordon.analysis;

import dev.cordon.jvm.ClassFileSizes;
import dev.cordon.jvm.HadoopClassPath;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.zip.ZipException;

/** Reads the class files of a job's jars into the heap, if they fit. */
final class JarClasses {
    private static final String CLASS_SUFFIX = ".class";
    private static final long MAX_HEAP_BYTES = Runtime.getRuntime().maxMemory() / 3;

    private interface EntryVisitor {
        void visitEntry(String internalName, JarFile jar, JarEntry entry) throws IOException;
    }

    private JarClasses() {}

    /**
     * Returns the first class file of each internal name that {@link HadoopClassPath} does not override.
     *
     * @throws ZipException before any is read, if they would take more than {@link #MAX_HEAP_BYTES}
     */
    static Map<String, byte[]> readClassFiles(List<Path> jars, boolean prefersJobClasses) throws IOException {
        Set<String> unreadNames = new HashSet<>();
        AtomicLong heapBytes = new AtomicLong();
        visitClasses(jars, (name, _, entry) -> {
            if (!HadoopClassPath.takesPrecedence(name, prefersJobClasses)
                    && unreadNames.add(name)
                    && heapBytes.addAndGet(entry.getSize() + ClassFileSizes.OVERHEAD_BYTES_PER_CLASS)
                            > MAX_HEAP_BYTES) {
                throw new ZipException(
                        "the class files need more than " + (MAX_HEAP_BYTES >> 20)
                                + " MiB of heap, which is a third of the worker's; remove unused libraries, or raise the worker heap");
            }
        });
        Map<String, byte[]> classFiles = new HashMap<>();
        visitClasses(jars, (name, jar, entry) -> {
            if (unreadNames.remove(name)) {
                try (InputStream input = jar.getInputStream(entry)) {
                    // A damaged entry can inflate to more than its declared size.
                    classFiles.put(name, input.readNBytes(Math.toIntExact(entry.getSize())));
                    if (input.read() >= 0) {
                        throw new ZipException(
                                entry.getName() + " exceeds its declared size of " + entry.getSize() + " bytes");
                    }
                }
            }
        });
        ParquetFooters.removeThreadPool(classFiles);
        return classFiles;
    }

    private static void visitClasses(List<Path> jars, EntryVisitor visitor) throws IOException {
        for (Path path : jars) {
            try (JarFile jar = new JarFile(path.toFile(), true, JarFile.OPEN_READ, JarFile.runtimeVersion())) {
                for (Iterator<JarEntry> entries = jar.versionedStream().iterator(); entries.hasNext(); ) {
                    JarEntry entry = entries.next();
                    String name = entry.getName();
                    if (name.endsWith(CLASS_SUFFIX) && !name.startsWith("META-INF/")) {
                        visitor.visitEntry(name.substring(0, name.length() - CLASS_SUFFIX.length()), jar, entry);
                    }
                }
            }
        }
    }
}
