package dev.cordon.reference;

import dev.cordon.bytecode.PinningRewriter;
import dev.cordon.jvm.DefaultResources;
import dev.cordon.jvm.HadoopClassPath;
import dev.cordon.jvm.MethodReferences;
import dev.cordon.jvm.PackageLoader;
import dev.cordon.jvm.ProcessStateRewriter;
import dev.cordon.jvm.SideResources;
import dev.cordon.jvm.SystemLoader;
import dev.cordon.jvm.UnguardedMethods;
import java.io.IOException;
import java.net.URL;
import java.util.List;
import org.apache.hadoop.mapred.JobConf;
import org.jspecify.annotations.Nullable;

/** Defines the job's classes anew, so a task starts with fresh static fields, as in its own JVM. */
final class TaskClassLoader extends PackageLoader implements DefaultResources.Owner {
    private final DefaultResources defaultResources = new DefaultResources();
    private final SideResources sideResources;
    private final boolean prefersJobClasses;

    /** The first entry of {@code classPath} holds the {@link SideResources}. */
    TaskClassLoader(List<URL> classPath, JobConf configuration) {
        super(classPath.toArray(URL[]::new));
        sideResources = new SideResources(classPath.getFirst());
        prefersJobClasses = HadoopClassPath.prefersJobClasses(configuration::get);
    }

    @Override
    public DefaultResources getDefaultResources() {
        return defaultResources;
    }

    @Override
    public @Nullable URL getResource(String name) {
        return defaultResources.resolveAlias(name).map(super::getResource).orElse(null);
    }

    @Override
    protected @Nullable URL findSideResource(String name) {
        return sideResources.findResource(name);
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        synchronized (getClassLoadingLock(name)) {
            if (findLoadedClass(name) instanceof Class<?> loaded) {
                return loaded;
            }
            String internalName = name.replace('.', '/');
            URL source = findResource(internalName + ".class");
            if (HadoopClassPath.isDefinedPerLoader(internalName)
                    || (source == null && HadoopClassPath.isProvidedLibrary(internalName))) {
                source = getResource(internalName + ".class");
            } else if (source != null && HadoopClassPath.takesPrecedence(internalName, prefersJobClasses)) {
                source = null;
            }
            if (source == null && HadoopClassPath.isStatefulLibrary(internalName)) {
                source = getParent().getResource(internalName + ".class");
            }
            return source == null ? getParent().loadClass(name) : defineRewrittenClass(name, source);
        }
    }

    private Class<?> defineRewrittenClass(String name, URL source) throws ClassNotFoundException {
        try {
            byte[] bytecode = UnguardedMethods.rewriteClass(
                    readClassFile(source),
                    original -> ProcessStateRewriter.rewriteClass(
                            PinningRewriter.rewriteClass(MethodReferences.acceptBridgedReferences(original)),
                            next -> DefaultResources.redirectCalls(SystemLoader.redirectCalls(next))),
                    DefaultResources::redirectCalls);
            definePackageOf(name);
            return defineClass(name, bytecode, 0, bytecode.length);
        } catch (IOException e) {
            throw new ClassNotFoundException(name, e);
        }
    }
}
