package dev.cordon.runtime.hadoop.isolation;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.cordon.analysis.Artifacts;
import dev.cordon.analysis.JobCode;
import dev.cordon.jvm.HadoopClassPath;
import dev.cordon.jvm.PackageLoader;
import dev.cordon.jvm.UnguardedMethods;
import dev.cordon.jvm.statics.TaskStatics;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.MalformedURLException;
import java.net.URL;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Defines a job's classes after a rewrite and the {@link GuardRewriter}. Each loader has its own copy of the job's static fields. */
public final class JobClassLoader extends PackageLoader implements TaskStatics.Owner {
    /** By the identity of a class file, which each new loader of its code defines again. */
    private static final Cache<byte[], byte[]> GUARDED_CLASS_FILES = Caffeine.newBuilder()
            .weakKeys()
            .maximumWeight(Runtime.getRuntime().maxMemory() / 64)
            .weigher((byte[] _, byte[] guarded) -> guarded.length)
            .executor(Runnable::run)
            .build();

    /** One array for each name, so that its guarded form is cached too. */
    private static final Map<String, byte @Nullable []> STATEFUL_CLASS_FILES = new ConcurrentHashMap<>();

    private final JobCode code;
    /** Otherwise the classes link to the engine's copies, as the models of proven calls do. */
    private final boolean hasOwnLibraries;

    private final BiFunction<String, byte[], byte[]> rewrite;
    private final @Nullable ReusableClasses reusable;
    private final @Nullable TaskStatics statics;

    /** Creates a loader whose {@code rewrite} maps an internal name and its class file to the bytes to define. */
    public JobClassLoader(JobCode code, BiFunction<String, byte[], byte[]> rewrite) {
        this(code, rewrite, code.getLibraries().isDeclared() && !mayCallJacksonModels(code), null);
    }

    /** Creates a loader for one task, whose code may be unproven. */
    JobClassLoader(JobCode code) {
        this(code, (_, bytecode) -> bytecode, true, null);
    }

    /** Creates a loader that serves one task after another. */
    JobClassLoader(JobCode code, ReusableClasses reusable) {
        this(code, (_, bytecode) -> bytecode, true, reusable);
    }

    private JobClassLoader(
            JobCode code,
            BiFunction<String, byte[], byte[]> rewrite,
            boolean hasOwnLibraries,
            @Nullable ReusableClasses reusable) {
        super(code.getJars().stream().map(JobClassLoader::toUrl).toArray(URL[]::new));
        this.code = code;
        this.rewrite = rewrite;
        this.hasOwnLibraries = hasOwnLibraries;
        this.reusable = reusable;
        statics = reusable == null ? null : new TaskStatics(this, reusable.getLayouts());
    }

    /** The rewrite passes the objects of such code to the engine, which links to its own Jackson. */
    private static boolean mayCallJacksonModels(JobCode code) {
        return Stream.of("databind/JsonNode", "databind/node/", "readValue", "dev/cordon/runtime/symbolic/")
                .anyMatch(symbol -> !code.listClassNamesWith(symbol).isEmpty());
    }

    @Override
    public @Nullable TaskStatics findStatics() {
        return statics;
    }

    public JobCode getCode() {
        return code;
    }

    /** Defines a generated class beside the job's own. */
    public Class<?> defineGeneratedClass(byte[] bytecode) {
        byte[] guarded = GUARDED_CLASS_FILES.get(bytecode, JobClassLoader::addGuards);
        return defineClass(null, guarded, 0, guarded.length);
    }

    static byte[] addGuards(byte[] bytecode) {
        return UnguardedMethods.rewriteClass(
                bytecode,
                original -> GuardRewriter.rewriteClass(StringPool.rewriteClass(original)),
                UnaryOperator.identity());
    }

    /** Returns null unless each loader of {@code code} defines the class itself. */
    static byte @Nullable [] findClassFile(JobCode code, String internalName, boolean hasOwnLibraries) {
        byte[] bytecode = code.findClassFile(internalName);
        if (bytecode == null) {
            bytecode = code.getLibraries().classFiles().get(internalName);
        }
        if (bytecode == null && hasOwnLibraries && HadoopClassPath.isStatefulLibrary(internalName)) {
            return STATEFUL_CLASS_FILES.computeIfAbsent(internalName, HadoopClassPath::readClassFile);
        }
        return bytecode == null
                        && (HadoopClassPath.isDefinedPerLoader(internalName)
                                || HadoopClassPath.isProvidedLibrary(internalName))
                ? HadoopClassPath.readClassFile(internalName)
                : bytecode;
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        if (findLoadedClass(name) instanceof Class<?> loaded) {
            return loaded;
        }
        String internalName = name.replace('.', '/');
        byte[] bytecode = reusable == null
                ? findClassFile(code, internalName, hasOwnLibraries)
                : findResettableClass(reusable, internalName);
        if (bytecode == null) {
            return super.loadClass(name, resolve);
        }
        synchronized (getClassLoadingLock(name)) {
            if (code.getLibraries().resources() == null) {
                definePackageOf(name);
            }
            if (findLoadedClass(name) instanceof Class<?> loaded) {
                return loaded;
            }
            if (reusable != null) {
                return defineClass(null, bytecode, 0, bytecode.length);
            }
            boolean isLibrary = code.findClassFile(internalName) == null
                    && (code.getLibraries().classFiles().containsKey(internalName)
                            || code.getLibraries().coversClass(internalName));
            return defineGeneratedClass(isLibrary ? bytecode : rewrite.apply(internalName, bytecode));
        }
    }

    private byte @Nullable [] findResettableClass(ReusableClasses classes, String internalName) {
        try {
            return classes.findRewrittenClass(internalName);
        } catch (RuntimeException e) {
            throw Objects.requireNonNull(statics).reportBypass(internalName + " has no room for barriers");
        }
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
        if (statics != null && findResource(name.replace('.', '/') + Artifacts.CLASS_SUFFIX) != null) {
            throw statics.reportBypass(name + " would be defined without barriers");
        }
        Function<String, List<ByteString>> resources = code.getLibraries().resources();
        List<ByteString> classFiles =
                resources == null ? List.of() : resources.apply(name.replace('.', '/') + Artifacts.CLASS_SUFFIX);
        return classFiles.isEmpty()
                ? super.findClass(name)
                : defineGeneratedClass(classFiles.getFirst().toByteArray());
    }

    @Override
    public void setDefaultAssertionStatus(boolean enabled) {
        beforeChange();
        super.setDefaultAssertionStatus(enabled);
    }

    @Override
    public void setPackageAssertionStatus(String packageName, boolean enabled) {
        beforeChange();
        super.setPackageAssertionStatus(packageName, enabled);
    }

    @Override
    public void setClassAssertionStatus(String className, boolean enabled) {
        beforeChange();
        super.setClassAssertionStatus(className, enabled);
    }

    @Override
    public void clearAssertionStatus() {
        beforeChange();
        super.clearAssertionStatus();
    }

    @Override
    protected void addURL(URL url) {
        beforeChange();
        super.addURL(url);
    }

    @Override
    public void close() throws IOException {
        beforeChange();
        super.close();
    }

    private void beforeChange() {
        if (statics != null) {
            throw statics.reportBypass("its code changes its class loader");
        }
    }

    /** Jobs with different side files may share this loader. */
    @Override
    protected @Nullable URL findSideResource(String name) {
        return JobExecution.findSideResource(name);
    }

    @Override
    public @Nullable URL findResource(String name) {
        return code.getLibraries().resources() == null
                ? super.findResource(name)
                : Iterables.getFirst(listMemoryResources(name), null);
    }

    @Override
    public Enumeration<URL> findResources(String name) throws IOException {
        return code.getLibraries().resources() == null
                ? super.findResources(name)
                : Collections.enumeration(listMemoryResources(name));
    }

    private List<URL> listMemoryResources(String name) {
        return Objects.requireNonNull(code.getLibraries().resources()).apply(name).stream()
                .map(content -> MemoryResource.createUrl(name, content))
                .toList();
    }

    private static URL toUrl(Path jar) {
        try {
            return jar.toUri().toURL();
        } catch (MalformedURLException e) {
            throw new UncheckedIOException(e);
        }
    }
}
