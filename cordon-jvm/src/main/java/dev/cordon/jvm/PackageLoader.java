package dev.cordon.jvm;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.JarURLConnection;
import java.net.URL;
import java.net.URLClassLoader;
import java.net.URLConnection;
import java.util.jar.JarFile;
import java.util.jar.Manifest;

/** A loader that defines rewritten classes itself, and so must give their packages the attributes of their jar's manifest. */
public abstract class PackageLoader extends URLClassLoader {
    protected PackageLoader(URL[] classPath) {
        this(classPath, HadoopClassPath.LOADER);
    }

    protected PackageLoader(URL[] classPath, ClassLoader parent) {
        super(classPath, parent);
    }

    protected static byte[] readClassFile(URL source) throws IOException {
        URLConnection connection = source.openConnection();
        // The JVM-wide cache would keep each job's jar open.
        connection.setUseCaches(false);
        try (InputStream input = connection.getInputStream()) {
            return input.readAllBytes();
        }
    }

    /** Call before the class is defined. */
    protected final synchronized void definePackageOf(String className) {
        String name = className.substring(0, Math.max(0, className.lastIndexOf('.')));
        if (name.isEmpty() || getDefinedPackage(name) != null) {
            return;
        }
        try {
            if (findResource(className.replace('.', '/') + ".class") instanceof URL source
                    && source.openConnection() instanceof JarURLConnection connection) {
                connection.setUseCaches(false);
                try (JarFile jar = connection.getJarFile()) {
                    if (jar.getManifest() instanceof Manifest manifest) {
                        definePackage(name, manifest, null);
                    }
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
