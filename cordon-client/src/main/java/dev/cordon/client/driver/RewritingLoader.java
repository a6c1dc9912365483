package dev.cordon.client.driver;

import dev.cordon.jvm.PackageLoader;
import java.net.URL;

/** A loader of a driver's rewritten classes, which therefore also defines their {@link BridgeClasses}. */
abstract class RewritingLoader extends PackageLoader {
    RewritingLoader(URL[] classPath, ClassLoader parent) {
        super(classPath, parent);
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        if (!(BridgeClasses.findClassFile(name) instanceof byte[] classFile)) {
            return super.loadClass(name, resolve);
        }
        synchronized (getClassLoadingLock(name)) {
            if (findLoadedClass(name) instanceof Class<?> loaded) {
                return loaded;
            }
            byte[] bytecode = ExitRewriter.rewrite(classFile);
            return defineClass(name, bytecode, 0, bytecode.length);
        }
    }
}
