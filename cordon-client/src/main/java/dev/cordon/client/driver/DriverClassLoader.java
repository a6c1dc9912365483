package dev.cordon.client.driver;

import dev.cordon.api.ZstdCodec;
import dev.cordon.jvm.DefaultResources;
import dev.cordon.jvm.HadoopClassPath;
import java.io.IOException;
import java.net.URL;
import java.nio.file.Path;
import java.security.CodeSigner;
import java.security.CodeSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The classes and Hadoop configuration of one driver. */
public final class DriverClassLoader extends RewritingLoader implements DefaultResources.Owner {
    private static final List<String> SHARED_PREFIXES =
            List.of("java.", "javax.", "org.apache.hadoop.", "org.slf4j.", "dev.cordon.api.");

    private final DefaultResources defaultResources = new DefaultResources();

    private final JobJar jar;
    private final DriverEnvironment environment;
    /** Replaced once the jar's providers are known, whose constructors may already read settings. */
    private volatile HadoopResources resources;

    private final CompletableFuture<Integer> exitStatus = new CompletableFuture<>();

    DriverClassLoader(JobJar jar, DriverEnvironment environment) throws IOException {
        super(jar.getClassPath(), HadoopClassPath.LOADER);
        this.jar = jar;
        this.environment = environment;
        resources = new HadoopResources(environment.getSiteSettings());
        BundledServices.loadSharedCodecs();
        Map<String, String> settings = BundledServices.createSettings(this, ZstdCodec.class.getName());
        settings.putAll(environment.getSiteSettings());
        environment.findDryRunGuard().ifPresent(_ -> settings.putAll(DryRunFileSystem.SITE_SETTINGS));
        resources = new HadoopResources(settings);
    }

    /** Returns {@code loader} or its nearest ancestor that belongs to a driver. */
    public static Optional<DriverClassLoader> find(@Nullable ClassLoader loader) {
        for (ClassLoader ancestor = loader; ancestor != null; ancestor = ancestor.getParent()) {
            if (ancestor instanceof DriverClassLoader driverLoader) {
                return Optional.of(driverLoader);
            }
        }
        return Optional.empty();
    }

    public DriverEnvironment getEnvironment() {
        return environment;
    }

    boolean isDriverJar(Path path) {
        return path.equals(jar.getPath());
    }

    /** The first completion decides the driver's outcome. */
    public CompletableFuture<Integer> getExitStatus() {
        return exitStatus;
    }

    @Override
    public DefaultResources getDefaultResources() {
        return defaultResources;
    }

    @Override
    public @Nullable URL getResource(String requestedName) {
        String name = defaultResources.resolveAlias(requestedName).orElse(HadoopResources.EMPTY_NAME);
        URL configuration = resources.findResource(name);
        return configuration != null ? configuration : super.getResource(name);
    }

    /** The client's class path is not among the URLs of this loader, which the reference gives to tasks. */
    @Override
    public @Nullable URL findResource(String name) {
        if (jar.getClientClassPath().jarPrecedesHadoop() && super.findResource(name) instanceof URL bundled) {
            return bundled;
        }
        recordResourceLookup(name);
        return jar.getClientClassPath().findResource(name) instanceof URL resource
                ? resource
                : super.findResource(name);
    }

    @Override
    public Enumeration<URL> findResources(String name) throws IOException {
        List<URL> resources = new ArrayList<>(listClientResources(name));
        resources.addAll(
                jar.getClientClassPath().jarPrecedesHadoop() ? 0 : resources.size(),
                Collections.list(super.findResources(name)));
        return Collections.enumeration(resources);
    }

    List<URL> listClientResources(String name) throws IOException {
        recordResourceLookup(name);
        return jar.getClientClassPath().listResources(name);
    }

    /** {@link DriverObserver} does not see a class loader's search, whose result a new file would change. */
    private void recordResourceLookup(String name) {
        environment
                .findExternalAccesses()
                .ifPresent(accesses ->
                        jar.getClientClassPath().listResourcePaths(name).forEach(accesses::recordFileLookup));
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        if (!isDefinedPerLoader(name.replace('.', '/'))
                && (SHARED_PREFIXES.stream().anyMatch(name::startsWith) || !jar.containsClass(name))) {
            return super.loadClass(name, resolve);
        }
        synchronized (getClassLoadingLock(name)) {
            Class<?> loaded = findLoadedClass(name);
            return loaded != null ? loaded : findClass(name);
        }
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
        String internalName = name.replace('.', '/');
        if (isDefinedPerLoader(internalName)
                && HadoopClassPath.readClassFile(internalName) instanceof byte[] classFile) {
            byte[] bytecode = LibraryClassLoader.isOptionParser(internalName)
                    ? LibraryClassLoader.rewriteOptionParser(classFile)
                    : ExitRewriter.rewrite(classFile);
            return defineClass(name, bytecode, 0, bytecode.length);
        }
        if (jar.findClientClassFile(name) instanceof URL source) {
            return defineClientClass(name, source);
        }
        if (!jar.containsClass(name)) {
            throw new ClassNotFoundException(name);
        }
        try {
            definePackageOf(name);
            byte[] bytecode = jar.readRewrittenClass(name);
            return defineClass(
                    name,
                    bytecode,
                    0,
                    bytecode.length,
                    new CodeSource(jar.getPath().toUri().toURL(), (CodeSigner[]) null));
        } catch (IOException | IllegalArgumentException e) {
            throw new ClassNotFoundException(name + " in " + jar.getPath() + " is unreadable: " + e.getMessage(), e);
        }
    }

    private Class<?> defineClientClass(String name, URL source) throws ClassNotFoundException {
        try {
            byte[] bytecode = ExitRewriter.rewrite(readClassFile(source));
            definePackageOf(name);
            return defineClass(name, bytecode, 0, bytecode.length, findCodeSource(name, source));
        } catch (IOException | IllegalArgumentException e) {
            throw new ClassNotFoundException(source + " is unreadable: " + e.getMessage(), e);
        }
    }

    /** Whether a driver gets the class of the JDK or of Hadoop, even if its jar has one of this name. */
    static boolean isProvidedByParent(String className) {
        return SHARED_PREFIXES.stream().anyMatch(className::startsWith)
                && HadoopClassPath.LOADER.getResource(className.replace('.', '/') + ".class") != null;
    }

    private static boolean isDefinedPerLoader(String internalName) {
        return HadoopClassPath.isDefinedPerLoader(internalName) || LibraryClassLoader.isOptionParser(internalName);
    }
}
