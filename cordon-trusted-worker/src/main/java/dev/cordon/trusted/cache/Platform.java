package dev.cordon.trusted.cache;

import com.google.common.base.Splitter;
import com.google.common.base.Suppliers;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.Files;
import dev.cordon.runtime.job.ComputeEnvironment;
import java.io.File;
import java.io.IOException;
import java.util.UUID;
import java.util.function.Supplier;

/** Identifies the engine's build, the JDK and the regional settings, alike on all nodes that have the same ones. */
public final class Platform {
    private static final Supplier<String> DIGEST = Suppliers.memoize(Platform::computeDigest);

    private Platform() {}

    public static String getDigest() {
        return DIGEST.get();
    }

    private static String computeDigest() {
        Hasher hasher = Hashing.sha256()
                .newHasher()
                .putUnencodedChars(Runtime.version() + " " + ComputeEnvironment.describeAll());
        for (String entry : Splitter.on(File.pathSeparator).split(System.getProperty("java.class.path"))) {
            File jar = new File(entry);
            hasher.putUnencodedChars(jar.getName()).putLong(jar.length());
            // A library's name holds its version, but different builds of the engine may share theirs.
            if (jar.getName().startsWith("cordon-") || jar.isDirectory()) {
                hasher.putUnencodedChars(digestContent(jar));
            }
        }
        return hasher.hash().toString();
    }

    /** A directory or an unreadable file equals no other. */
    private static String digestContent(File jar) {
        try {
            return Files.asByteSource(jar).hash(Hashing.sha256()).toString();
        } catch (IOException _) {
            return UUID.randomUUID().toString();
        }
    }
}
