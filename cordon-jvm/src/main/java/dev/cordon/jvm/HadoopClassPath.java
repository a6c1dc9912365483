package dev.cordon.jvm;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URL;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.hadoop.mapreduce.MRJobConfig;
import org.jspecify.annotations.Nullable;

/** The classes of this process that job code can see: the JDK, Hadoop, and the libraries that Hadoop puts on a task's class path. */
public final class HadoopClassPath extends ClassLoader {
    static {
        registerAsParallelCapable();
    }

    /** The parent of every loader of job code. */
    public static final ClassLoader LOADER = new HadoopClassPath();

    private static final ClassLoader ENGINE_LOADER = HadoopClassPath.class.getClassLoader();

    private static final String SERVICES = "META-INF/services/";

    /** Objects of these pass between job code and the engine. */
    private static final List<String> FRAMEWORK =
            List.of("org/apache/hadoop/", "dev/cordon/", "org/slf4j/", "org/apache/commons/logging/");

    /** Hadoop's libraries that the engine uses too, and whose static fields hold objects that their users can configure. */
    private static final List<String> STATEFUL_LIBRARIES = List.of(
            "com/google/gson/",
            "com/fasterxml/jackson/core/",
            "com/fasterxml/jackson/databind/",
            "org/apache/commons/cli/",
            "org/apache/commons/codec/",
            "org/apache/commons/io/");

    /** All of Hadoop's libraries that the engine uses too. */
    private static final List<String> SHARED_LIBRARIES = Stream.concat(
                    STATEFUL_LIBRARIES.stream(),
                    Stream.of(
                            "com/google/common/",
                            "com/google/thirdparty/",
                            "com/fasterxml/jackson/annotation/",
                            "org/xerial/snappy/",
                            "javax/annotation/",
                            "org/jspecify/"))
            .toList();

    /** Hadoop's other libraries. A job that does not bundle one gets it as if it did. */
    private static final List<String> PROVIDED_LIBRARIES = List.of(
            "org/apache/log4j/",
            "org/apache/commons/lang3/",
            "org/apache/commons/text/",
            "org/apache/commons/math3/",
            "org/apache/commons/collections4/",
            "org/apache/commons/compress/",
            "org/apache/commons/net/",
            "org/apache/commons/configuration2/",
            "org/apache/avro/",
            "org/apache/http/",
            "com/google/re2j/");

    /** What Commons Math and HttpClient read outside their packages. */
    private static final List<String> LIBRARY_RESOURCES = List.of("assets/org/apache/commons/math3/", "mozilla/");

    /** Hadoop has no Commons CSV, but {@code cordon-api} depends on it. */
    public static final String COMMONS_CSV = "org/apache/commons/csv/";

    /** The aggregate library keeps a task's settings in a static field. The JDBC formats load drivers through their own loader. */
    private static final Pattern PER_LOADER_CLASS =
            Pattern.compile("org/apache/hadoop/mapred(uce)?/lib/(aggregate|db)/.*");

    private HadoopClassPath() {
        super("hadoop", getPlatformClassLoader());
    }

    /** Whether the job asks for its own libraries before Hadoop's. */
    public static boolean prefersJobClasses(UnaryOperator<@Nullable String> settings) {
        return Stream.of(MRJobConfig.MAPREDUCE_JOB_USER_CLASSPATH_FIRST, MRJobConfig.MAPREDUCE_JOB_CLASSLOADER)
                .anyMatch(name -> settings.apply(name) instanceof String value && Boolean.parseBoolean(value.strip()));
    }

    /** Whether this class path's class is used even when the job bundles one of the same name. */
    public static boolean takesPrecedence(String internalName, boolean prefersJobClasses) {
        boolean hasPrecedence =
                isIn(FRAMEWORK, internalName) || (!prefersJobClasses && isIn(SHARED_LIBRARIES, internalName));
        return (hasPrecedence ? ENGINE_LOADER : getPlatformClassLoader()).getResource(internalName + ".class") != null;
    }

    /** Whether the engine links against its own class of this name, and so cannot be passed a job's. */
    public static boolean isEngineLibrary(String internalName) {
        return isIn(SHARED_LIBRARIES, internalName) || internalName.startsWith(COMMONS_CSV);
    }

    /** Whether a class of this name, if this class path has one, is the JDK's or another that all jobs share. */
    static boolean mayBeShared(String internalName) {
        return (internalName.startsWith("java") || isIn(FRAMEWORK, internalName) || isEngineLibrary(internalName))
                && !internalName.startsWith("dev/cordon/")
                && !isDefinedPerLoader(internalName);
    }

    /** Whether the loader of a task defines its own copy of this class, so that no change of its state reaches another task. */
    public static boolean isStatefulLibrary(String internalName) {
        return isIn(STATEFUL_LIBRARIES, internalName);
    }

    public static boolean isProvidedLibrary(String internalName) {
        return isIn(PROVIDED_LIBRARIES, internalName);
    }

    /** Whether each loader of job code must define this class of Hadoop's itself. */
    public static boolean isDefinedPerLoader(String internalName) {
        return internalName.startsWith("org/apache/hadoop/")
                && PER_LOADER_CLASS.matcher(internalName).matches();
    }

    public static byte @Nullable [] readClassFile(String internalName) {
        try (InputStream input = LOADER.getResourceAsStream(internalName + ".class")) {
            return input == null ? null : input.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        return isVisible(name.replace('.', '/'))
                ? ENGINE_LOADER.loadClass(name)
                : getParent().loadClass(name);
    }

    @Override
    protected @Nullable URL findResource(String name) {
        return isVisibleResource(name) ? ENGINE_LOADER.getResource(name) : null;
    }

    @Override
    protected Enumeration<URL> findResources(String name) throws IOException {
        return isVisibleResource(name) ? ENGINE_LOADER.getResources(name) : Collections.emptyEnumeration();
    }

    private static boolean isVisibleResource(String name) {
        return !name.contains("/")
                || isVisible(name)
                || isIn(LIBRARY_RESOURCES, name)
                || (name.startsWith(SERVICES + "org.apache.")
                        && isVisible(name.substring(SERVICES.length()).replace('.', '/')));
    }

    private static boolean isVisible(String internalName) {
        return isIn(FRAMEWORK, internalName) || isEngineLibrary(internalName) || isProvidedLibrary(internalName);
    }

    private static boolean isIn(List<String> packages, String internalName) {
        return packages.stream().anyMatch(internalName::startsWith);
    }
}
