package dev.cordon.jvm;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/**
 * Estimates the heap that a jar's class files take in a worker, with those in its classes/ and lib/. An unreadable jar
 * counts as empty, because the worker reports that error.
 */
public final class ClassFileSizes {
    /** An estimate for a class's name and its entries in maps. */
    public static final int OVERHEAD_BYTES_PER_CLASS = 256;

    private static final String CLASS_SUFFIX = ".class";

    /** A jar that is no local file. */
    public interface JarSource {
        InputStream openStream() throws IOException;
    }

    private ClassFileSizes() {}

    public static long estimateHeapBytes(Path jar) {
        try (ZipFile zip = new ZipFile(jar.toFile())) {
            long heapBytes = 0;
            for (ZipEntry entry : Collections.list(zip.entries())) {
                if (entry.getName().startsWith("lib/") && entry.getName().endsWith(".jar")) {
                    heapBytes += estimateHeapBytes(() -> zip.getInputStream(entry));
                } else if (isJobClass(entry.getName())) {
                    heapBytes += entry.getSize() + OVERHEAD_BYTES_PER_CLASS;
                }
            }
            return heapBytes;
        } catch (IOException e) {
            return 0;
        }
    }

    public static long estimateHeapBytes(JarSource jar) {
        try {
            Path copy = Files.createTempFile("cordon-", ".jar");
            try (InputStream input = jar.openStream();
                    OutputStream output = Files.newOutputStream(copy)) {
                input.transferTo(output);
                return estimateHeapBytes(copy);
            } finally {
                Files.delete(copy);
            }
        } catch (IOException e) {
            return 0;
        }
    }

    private static boolean isJobClass(String entryName) {
        return entryName.endsWith(CLASS_SUFFIX)
                && !entryName.startsWith("META-INF/")
                && !HadoopClassPath.takesPrecedence(
                        entryName.substring(0, entryName.length() - CLASS_SUFFIX.length()), true);
    }
}
