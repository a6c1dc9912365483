package dev.cordon.analysis;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.cordon.protocol.untrusted.UntrustedCode;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.LocalDateTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;

/** The zip files in which approved libraries travel. */
public final class Artifacts {
    public static final String CLASS_SUFFIX = ".class";

    private static final LocalDateTime ENTRY_TIME = LocalDateTime.of(2000, 1, 1, 0, 0);

    private Artifacts() {}

    /** Equal {@code entries} give equal bytes. */
    public static ByteString writeArtifact(SortedMap<String, byte[]> entries) throws IOException {
        ByteString.Output bytes = ByteString.newOutput();
        try (ZipOutputStream zip = new ZipOutputStream(bytes)) {
            zip.setLevel(Deflater.BEST_SPEED);
            for (Map.Entry<String, byte[]> entry : entries.entrySet()) {
                ZipEntry header = new ZipEntry(entry.getKey());
                header.setTimeLocal(ENTRY_TIME);
                zip.putNextEntry(header);
                zip.write(entry.getValue());
            }
        }
        return bytes.toByteString();
    }

    /** Visits nothing unless {@code input} is a zip file. */
    public static void readEntries(InputStream input, BiConsumer<String, byte[]> visitor) throws IOException {
        try (ZipInputStream zip = new ZipInputStream(input)) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                if (!entry.isDirectory()) {
                    visitor.accept(entry.getName(), zip.readAllBytes());
                }
            }
        }
    }

    /** {@code resolver} gives the contents of each name that {@code code} does not list. */
    static LibraryCode readLibraries(UntrustedCode code, Function<String, List<ByteString>> resolver) {
        boolean isDeclared = code.getMapperTraits().getCallsDeclaredLibraries();
        if (!isDeclared && !code.getMapperTraits().getReadsResources()) {
            return LibraryCode.NONE;
        }
        Map<String, byte[]> classFiles = new HashMap<>();
        Map<String, List<ByteString>> resources = new HashMap<>();
        try {
            for (ByteString artifact : code.getArtifactsList()) {
                readEntries(artifact.newInput(), (name, content) -> {
                    resources.put(name, List.of(UnsafeByteOperations.unsafeWrap(content)));
                    if (name.endsWith(CLASS_SUFFIX)) {
                        classFiles.put(name.substring(0, name.length() - CLASS_SUFFIX.length()), content);
                    }
                });
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        code.getResourcesList().forEach(resource -> resources.put(resource.getName(), resource.getContentsList()));
        return new LibraryCode(
                classFiles,
                isDeclared,
                false,
                Set.of(),
                name -> resources.get(name) instanceof List<ByteString> contents ? contents : resolver.apply(name));
    }
}
