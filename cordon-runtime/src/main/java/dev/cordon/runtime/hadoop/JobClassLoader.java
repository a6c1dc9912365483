package dev.cordon.runtime.hadoop;

import dev.cordon.analysis.JobCode;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.MalformedURLException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Defines a job's classes after a rewrite and the {@link GuardRewriter}. Each loader has its own copy of the job's static fields. */
public final class JobClassLoader extends URLClassLoader {
    /** These library packages keep a task's settings in a static field, so each loader defines them anew. */
    private static final String NEW_AGGREGATE_PACKAGE = "org.apache.hadoop.mapreduce.lib.aggregate.";

    private static final String OLD_AGGREGATE_PACKAGE = "org.apache.hadoop.mapred.lib.aggregate.";

    private final JobCode code;
    private final BiFunction<String, byte[], byte[]> rewrite;

    /** Creates a loader whose {@code rewrite} maps an internal name and its class file to the bytes to define. */
    public JobClassLoader(JobCode code, BiFunction<String, byte[], byte[]> rewrite) {
        super(
                code.getJars().stream().map(JobClassLoader::toUrl).toArray(URL[]::new),
                JobClassLoader.class.getClassLoader());
        this.code = code;
        this.rewrite = rewrite;
    }

    public JobCode getCode() {
        return code;
    }

    /** Defines a generated class beside the job's own. */
    public Class<?> defineGeneratedClass(byte[] bytecode) {
        byte[] guarded = GuardRewriter.rewriteClass(bytecode);
        return defineClass(null, guarded, 0, guarded.length);
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        String internalName = name.replace('.', '/');
        byte[] bytecode = code.findClassFile(internalName);
        if (bytecode == null && (name.startsWith(NEW_AGGREGATE_PACKAGE) || name.startsWith(OLD_AGGREGATE_PACKAGE))) {
            bytecode = readLibraryClass(internalName);
        }
        if (bytecode == null) {
            return super.loadClass(name, resolve);
        }
        synchronized (getClassLoadingLock(name)) {
            Class<?> loaded = findLoadedClass(name);
            return loaded != null ? loaded : defineGeneratedClass(rewrite.apply(internalName, bytecode));
        }
    }

    private byte @Nullable [] readLibraryClass(String internalName) {
        try (InputStream input = getParent().getResourceAsStream(internalName + ".class")) {
            return input == null ? null : input.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static URL toUrl(Path jar) {
        try {
            return jar.toUri().toURL();
        } catch (MalformedURLException e) {
            throw new UncheckedIOException(e);
        }
    }
}
