package dev.cordon.client.driver;

import dev.cordon.client.TemporaryFiles;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.Serializable;
import java.net.URI;
import java.net.URL;
import java.net.URLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.tree.ClassNode;

/** A jar as it was when it was opened, however long its drivers run. They share the rewritten bytecode, but no classes. */
public final class JobJar implements Closeable {
    private static final String CLASSES_DIRECTORY = "classes/";

    private record ClassEntry(JarFile jar, JarEntry entry) {}

    /** The files of an open jar, and the variables of its {@link ClientClassPath}. */
    record Location(
            String path,
            String copy,
            List<String> libraries,
            String temporaryDirectory,
            Map<String, String> environment)
            implements Serializable {}

    private final Location location;
    private final Map<String, Optional<ClassNode>> classNodes = new ConcurrentHashMap<>();
    private final Path path;
    private final Path copy;
    private final JarFile file;
    private final ClientClassPath clientClassPath;
    private final List<JarFile> libraries = new ArrayList<>();
    private final List<URL> classPath = new ArrayList<>();
    private final Map<String, byte[]> rewrittenClasses = new ConcurrentHashMap<>();

    public JobJar(Path path) throws IOException {
        this(path, System.getenv());
    }

    public JobJar(Path path, Map<String, String> environment) throws IOException {
        this(copyFiles(path, environment));
    }

    /** Opens the files that this process or its command has copied. Only their creator may close the jar. */
    JobJar(Location location) throws IOException {
        this.location = location;
        TemporaryFiles.setCommandDirectory(Path.of(location.temporaryDirectory()));
        clientClassPath = new ClientClassPath(location.environment());
        path = Path.of(location.path());
        copy = Path.of(location.copy());
        file = openJar(copy, path.toString());
        classPath.add(copy.toUri().toURL());
        if (file.stream().anyMatch(entry -> entry.getName().startsWith(CLASSES_DIRECTORY))) {
            classPath.add(
                    URI.create("jar:" + copy.toUri() + "!/" + CLASSES_DIRECTORY).toURL());
        }
        for (String library : location.libraries()) {
            libraries.add(openJar(Path.of(library), library));
            classPath.add(Path.of(library).toUri().toURL());
        }
    }

    Location getLocation() {
        return location;
    }

    public Path getPath() {
        return path;
    }

    /** The private copy from which the classes are loaded. */
    public Path getCopy() {
        return copy;
    }

    public ClientClassPath getClientClassPath() {
        return clientClassPath;
    }

    /** Whether a driver finds the class in this jar or on the {@link ClientClassPath}. */
    public boolean containsClass(String className) {
        return (findEntry(className) != null && !clientClassPath.hidesBundledClass(className))
                || clientClassPath.findClassFile(className) != null;
    }

    /** Returns the class file of the {@link ClientClassPath} that a driver loads, if any. The client class loader prefers this jar's. */
    @Nullable
    URL findClientClassFile(String className) {
        return clientClassPath.jarPrecedesHadoop() && findEntry(className) != null
                ? null
                : clientClassPath.findClassFile(className);
    }

    /** Returns the manifest's {@code Main-Class}. */
    public Optional<String> findMainClass() throws IOException {
        return Optional.ofNullable(file.getManifest())
                .map(manifest -> manifest.getMainAttributes().getValue(Attributes.Name.MAIN_CLASS))
                .map(name -> name.replace('/', '.'));
    }

    /** The jar, then its classes/ directory and the jars of its lib/ directory, as in {@code hadoop jar}. */
    URL[] getClassPath() {
        return classPath.toArray(URL[]::new);
    }

    /** Returns the shared, unmodified tree of a class that a driver's own loader defines. */
    Optional<ClassNode> findClassNode(String className) throws IOException {
        if (classNodes.get(className) instanceof Optional<ClassNode> known) {
            return known;
        }
        Optional<ClassNode> found = Optional.empty();
        if (containsClass(className) && !DriverClassLoader.isProvidedByParent(className)) {
            try (InputStream input = openClassFile(className)) {
                ClassNode node = new ClassNode();
                new ClassReader(input).accept(node, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
                found = Optional.of(node);
            }
        }
        return Objects.requireNonNullElse(classNodes.putIfAbsent(className, found), found);
    }

    /** Whether the jar or the {@link ClientClassPath} has a file for {@code service} in META-INF/services. */
    boolean declaresProviders(Class<?> service) {
        String name = "META-INF/services/" + service.getName();
        return clientClassPath.findResource(name) != null || findFile(name) != null;
    }

    private InputStream openClassFile(String className) throws IOException {
        if (findClientClassFile(className) instanceof URL source) {
            URLConnection connection = source.openConnection();
            connection.setUseCaches(false);
            return connection.getInputStream();
        }
        ClassEntry found = Objects.requireNonNull(findEntry(className));
        return found.jar().getInputStream(found.entry());
    }

    byte[] readRewrittenClass(String className) throws IOException {
        byte[] bytecode = rewrittenClasses.get(className);
        if (bytecode == null) {
            try (InputStream input = openClassFile(className)) {
                bytecode = ExitRewriter.rewrite(input.readAllBytes());
            }
            rewrittenClasses.put(className, bytecode);
        }
        return bytecode;
    }

    @Override
    public void close() throws IOException {
        clientClassPath.close();
        file.close();
        Files.delete(copy);
        for (JarFile library : libraries) {
            library.close();
            Files.delete(Path.of(library.getName()));
        }
    }

    private static Location copyFiles(Path path, Map<String, String> environment) throws IOException {
        Path absolutePath = path.toAbsolutePath().normalize();
        Path copy = TemporaryFiles.copyFile(absolutePath);
        List<String> libraries = new ArrayList<>();
        try (JarFile file = openJar(copy, path.toString())) {
            for (JarEntry entry : file.stream()
                    .filter(entry -> entry.getName().startsWith("lib/")
                            && entry.getName().matches("lib/[^/]+\\.jar"))
                    .sorted(Comparator.comparing(JarEntry::getName))
                    .toList()) {
                Path library = TemporaryFiles.createFile(".jar");
                try (InputStream input = file.getInputStream(entry)) {
                    Files.copy(input, library, StandardCopyOption.REPLACE_EXISTING);
                }
                openJar(library, absolutePath + "!/" + entry.getName()).close();
                libraries.add(library.toString());
            }
        }
        return new Location(
                absolutePath.toString(),
                copy.toString(),
                libraries,
                TemporaryFiles.getDirectory().toString(),
                Map.copyOf(environment));
    }

    private static JarFile openJar(Path jar, String name) throws IOException {
        try {
            return new JarFile(jar.toFile(), false, JarFile.OPEN_READ, JarFile.runtimeVersion());
        } catch (ZipException e) {
            throw new IOException(name + " is not a jar: " + e.getMessage(), e);
        }
    }

    private @Nullable ClassEntry findEntry(String className) {
        return findFile(className.replace('.', '/') + ".class");
    }

    private @Nullable ClassEntry findFile(String name) {
        for (String prefix : List.of("", CLASSES_DIRECTORY)) {
            if (file.getJarEntry(prefix + name) instanceof JarEntry entry) {
                return new ClassEntry(file, entry);
            }
        }
        for (JarFile library : libraries) {
            if (library.getJarEntry(name) instanceof JarEntry entry) {
                return new ClassEntry(library, entry);
            }
        }
        return null;
    }
}
