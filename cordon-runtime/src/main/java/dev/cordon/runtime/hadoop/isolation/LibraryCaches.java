package dev.cordon.runtime.hadoop.isolation;

import java.beans.Introspector;
import java.util.Map;
import java.util.ResourceBundle;

/** The static caches of the JDK and of the shared libraries that keep objects by a job's class or loader. */
final class LibraryCaches {
    /** Commons Logging's factories. A job may configure them, or bundle their class. */
    private static final Map<?, ?> LOG_FACTORIES_BY_LOADER =
            (Map<?, ?>) readField("org.apache.commons.logging.LogFactory", "factories");

    private LibraryCaches() {}

    /** Removes what a later task with {@code loader} would not find in a new JVM. */
    static void evictTaskObjects(ClassLoader loader) {
        ResourceBundle.clearCache(loader);
        LOG_FACTORIES_BY_LOADER.remove(loader);
        Introspector.flushCaches();
    }

    private static Object readField(String className, String fieldName) {
        try {
            return HadoopClassCaches.readField(Class.forName(className), fieldName);
        } catch (ClassNotFoundException e) {
            throw new LinkageError("The class path lacks " + className, e);
        }
    }
}
