package dev.cordon.storage;

import com.google.common.hash.HashCode;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Where the jars of jobs are stored. The path of a cluster file's copy names its source, so that a purge finds it. */
public final class JarPaths {
    public static final String DIRECTORY = "/.cordon/jars";

    private static final Pattern COPY_PATH =
            Pattern.compile("(?s)" + Pattern.quote(DIRECTORY) + "/(\\p{XDigit}{64})(/.+)/\\1\\.jar");

    private JarPaths() {}

    /** @param sourcePath the cluster file or directory that the jar is a copy of, or empty for a client's file */
    public static String getJarPath(HashCode hash, String sourcePath) {
        return DIRECTORY + (sourcePath.isEmpty() ? "" : "/" + hash + sourcePath) + "/" + hash + ".jar";
    }

    public static Optional<String> findSourcePath(String jarPath) {
        Matcher matcher = COPY_PATH.matcher(jarPath);
        return matcher.matches() ? Optional.of(matcher.group(2)) : Optional.empty();
    }
}
