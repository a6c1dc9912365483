package dev.cordon.client.driver;

import dev.cordon.jvm.DefaultResources;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.SimpleRemapper;

/** Replaces the loader that Hadoop creates for {@code -libjars}, so that those classes are rewritten as a driver's own are. */
public final class LibraryClassLoader extends RewritingLoader implements DefaultResources.Owner {
    /** Empty if the driver has replaced its class loader with an unrelated one. */
    private final Optional<DriverClassLoader> driverLoader;

    public LibraryClassLoader(URL[] classPath, ClassLoader parent) {
        super(classPath, parent);
        driverLoader = DriverClassLoader.find(parent);
    }

    /** Whether {@code internalName} is Hadoop's class that creates the loader, or its usual caller. */
    static boolean isOptionParser(String internalName) {
        return internalName.matches("org/apache/hadoop/util/(GenericOptionsParser|ToolRunner)");
    }

    /** Returns {@code classFile} with this class in place of {@link URLClassLoader}. */
    static byte[] rewriteOptionParser(byte[] classFile) {
        ClassWriter writer = new ClassWriter(0);
        SimpleRemapper remapper = new SimpleRemapper(
                Opcodes.ASM9,
                Type.getInternalName(URLClassLoader.class),
                Type.getInternalName(LibraryClassLoader.class));
        new ClassReader(classFile).accept(new ClassRemapper(writer, remapper), 0);
        return writer.toByteArray();
    }

    @Override
    public DefaultResources getDefaultResources() {
        return driverLoader.orElseThrow().getDefaultResources();
    }

    /** The parent resolves an alias only to a resource of its own. */
    @Override
    public @Nullable URL findResource(String name) {
        return super.findResource(driverLoader
                .flatMap(loader -> loader.getDefaultResources().resolveAlias(name))
                .orElse(name));
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
        if (driverLoader.isEmpty() || !(findResource(name.replace('.', '/') + ".class") instanceof URL source)) {
            return super.findClass(name);
        }
        try {
            byte[] bytecode = ExitRewriter.rewrite(readClassFile(source));
            definePackageOf(name);
            return defineClass(name, bytecode, 0, bytecode.length, findCodeSource(name, source));
        } catch (IOException | IllegalArgumentException e) {
            throw new ClassNotFoundException(source + " is unreadable: " + e.getMessage(), e);
        }
    }
}
