package dev.cordon.bench.chaos;

import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;

/** Packs a class of this module for processes that do not have the module. */
public final class ClassJars {
    private ClassJars() {}

    /** The jar has {@code type} and its nested classes. */
    public static Path writeJar(Path directory, Class<?> type, Map<String, String> attributes) throws IOException {
        Manifest manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        attributes.forEach(manifest.getMainAttributes()::putValue);
        Path jar = directory.resolve(type.getSimpleName() + ".jar");
        try (JarOutputStream output = new JarOutputStream(Files.newOutputStream(jar), manifest)) {
            for (Class<?> member : type.getNestMembers()) {
                String name = member.getName().replace('.', '/') + ".class";
                output.putNextEntry(new JarEntry(name));
                Resources.copy(Resources.getResource(type, "/" + name), output);
            }
        }
        return jar;
    }
}
