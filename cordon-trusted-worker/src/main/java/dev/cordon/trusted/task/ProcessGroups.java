package dev.cordon.trusted.task;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.util.Collections;

/** A subprocess whose parent has exited is no descendant of its job's JVM, but stays in that JVM's process group. */
final class ProcessGroups {
    private static final int SIGKILL = 9;

    private ProcessGroups() {}

    /** Makes this process lead a new group, whose ID is its process ID. */
    static void createGroup() {
        callFunction("setsid");
    }

    /** Does nothing if {@code leader} created no group. Call soon after its exit, since an empty group's ID can be reused. */
    static void killGroup(ProcessHandle leader) {
        callFunction("kill", -Math.toIntExact(leader.pid()), SIGKILL);
    }

    /** Calls a function of the C library whose parameters and result are of type {@code int}, and ignores the result. */
    @SuppressWarnings("restricted")
    private static void callFunction(String name, Object... arguments) {
        Linker linker = Linker.nativeLinker();
        FunctionDescriptor descriptor = FunctionDescriptor.of(
                JAVA_INT, Collections.nCopies(arguments.length, JAVA_INT).toArray(MemoryLayout[]::new));
        try {
            linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor)
                    .invokeWithArguments(arguments);
        } catch (RuntimeException | Error e) {
            throw e;
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot call " + name, e);
        }
    }
}
