package dev.cordon.runtime.hadoop.isolation;

import dev.cordon.analysis.JobCode;
import dev.cordon.jvm.statics.StaticLayouts;
import dev.cordon.jvm.statics.StaticsRewriter;
import dev.cordon.jvm.statics.TaskStatics;
import java.util.Deque;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The loaders of one {@link JobCode} whose classes stay compiled between tasks; see {@link TaskStatics}. Thread-safe. */
final class ReusableClasses {
    /** A library's {@code ClassValue} may leave an entry in a class for each task. */
    private static final int MAX_TASKS_PER_LOADER = 2000;

    private final JobCode code;
    private final StaticLayouts layouts;
    private final Map<String, StaticsRewriter.Result> rewritesByName = new ConcurrentHashMap<>();
    /** The most recent one is first, so that few loaders get most tasks. */
    private final Deque<Lease> idleLeases = new ConcurrentLinkedDeque<>();

    /** One loader, while a task has it or it is idle. */
    final class Lease {
        final JobClassLoader loader = new JobClassLoader(code, ReusableClasses.this);
        private int taskCount;

        /** Call once no code and no object of the task is in use. */
        void returnLoader() {
            HadoopClassCaches.evictTaskObjects(loader);
            LibraryCaches.evictTaskObjects(loader);
            if (getStatics().endTask() && ++taskCount < MAX_TASKS_PER_LOADER) {
                idleLeases.addFirst(this);
            }
        }

        TaskStatics getStatics() {
            return Objects.requireNonNull(loader.findStatics());
        }
    }

    ReusableClasses(JobCode code) {
        this.code = code;
        layouts = new StaticLayouts(name -> JobClassLoader.findClassFile(code, name, true));
    }

    StaticLayouts getLayouts() {
        return layouts;
    }

    /** See {@link TaskStatics#tryBeginTask}. */
    Lease leaseLoader(Consumer<String> bypassListener) {
        while (true) {
            Lease lease = Objects.requireNonNullElseGet(idleLeases.pollFirst(), Lease::new);
            if (lease.getStatics().tryBeginTask(bypassListener)) {
                return lease;
            }
        }
    }

    /** Returns the bytes to define for a class or a holder, or null if these loaders define no class {@code internalName}. */
    byte @Nullable [] findRewrittenClass(String internalName) {
        String heldName = StaticsRewriter.findHeldClass(internalName);
        StaticsRewriter.Result result = rewritesByName.computeIfAbsent(
                Objects.requireNonNullElse(heldName, internalName),
                name -> JobClassLoader.findClassFile(code, name, true) instanceof byte[] classFile
                        ? StaticsRewriter.rewriteClass(JobClassLoader.addGuards(classFile), layouts)
                        : null);
        return result == null ? null : heldName == null ? result.classFile() : result.holder();
    }
}
