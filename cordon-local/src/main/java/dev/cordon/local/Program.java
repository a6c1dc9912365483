package dev.cordon.local;

import com.google.common.base.Splitter;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A main class, which runs on its own module's dependencies alone. */
public record Program(String moduleName, String mainClassName) {
    /** The build writes {@code MODULE.classpath} beside the module's jar and classes. An archive's entries are relative. */
    public String readClassPath() throws IOException {
        Path module = locateModule();
        String dependencies = Files.readString(module.resolveSibling(moduleName + ".classpath"))
                .strip();
        return Splitter.on(File.pathSeparator)
                .splitToStream(module + File.pathSeparator + dependencies)
                .map(entry -> module.resolveSibling(entry).toString())
                .collect(Collectors.joining(File.pathSeparator));
    }

    /** Finds the cache that {@code bin/create-aot-caches} made from the module's jar. */
    public Optional<Path> findAotCache() throws IOException {
        Path module = locateModule();
        Path cache = module.resolveSibling(moduleName + ".aot");
        boolean isCurrent = Files.isRegularFile(module)
                && Files.exists(cache)
                && Files.getLastModifiedTime(cache).compareTo(Files.getLastModifiedTime(module)) >= 0;
        return isCurrent ? Optional.of(cache) : Optional.empty();
    }

    /** A class from an AOT cache has no valid code source once its jar has moved, so this looks up the class file. */
    private Path locateModule() throws IOException {
        String resourceName = mainClassName.replace('.', '/') + ".class";
        URL resource = Program.class.getResource("/" + resourceName);
        if (resource == null) {
            throw new IOException("Cannot locate " + mainClassName);
        }
        String location = resource.toString().replaceFirst("^jar:", "");
        return Path.of(URI.create(location.replaceFirst("!?/" + Pattern.quote(resourceName) + "$", "")));
    }
}
