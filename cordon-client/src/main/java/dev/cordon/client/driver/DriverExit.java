package dev.cordon.client.driver;

import dev.cordon.jvm.TaskIsolation;
import java.lang.StackWalker.Option;
import java.util.Set;
import java.util.concurrent.Semaphore;

/**
 * Replaces {@code System.exit} in a driver's classes: it ends that driver, and not the JVM. As with the original, the
 * call never returns, so no {@code catch} or {@code finally} block runs after it. In a shared JVM the main thread ends, and so
 * frees the driver's memory, where it can unwind without reaching a library's exception handler. Any other stays parked.
 */
public final class DriverExit {
    /** Unwinds a driver's main thread to {@link Driver}. */
    public static final class ExitError extends Error {
        private static final long serialVersionUID = 1;
    }

    private DriverExit() {}

    public static void exit(int status) {
        completeDriver(status);
        if (!TaskIsolation.isInstalled() && canUnwind()) {
            throw new ExitError();
        }
        parkThread();
    }

    public static void parkThread() {
        new Semaphore(0).acquireUninterruptibly();
    }

    /** A reflective call would wrap the error, so only the one that {@link Driver} makes may be on the stack. */
    private static boolean canUnwind() {
        return StackWalker.getInstance(Set.of(Option.RETAIN_CLASS_REFERENCE, Option.SHOW_REFLECT_FRAMES))
                .walk(frames -> frames.<Class<?>>map(StackWalker.StackFrame::getDeclaringClass)
                        .dropWhile(
                                type -> type == DriverExit.class || type.getClassLoader() instanceof DriverClassLoader)
                        .dropWhile(type -> type.getPackageName().endsWith(".reflect") && type.getClassLoader() == null)
                        .findFirst())
                .filter(type -> type == Driver.class)
                .isPresent();
    }

    private static void completeDriver(int status) {
        // The caller's class identifies the driver on any thread; a method reference leaves only the thread's loader.
        StackWalker walker = StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);
        walker.walk(frames -> frames.flatMap(frame ->
                                DriverClassLoader.find(frame.getDeclaringClass().getClassLoader()).stream())
                        .findFirst())
                .or(() -> DriverClassLoader.find(Thread.currentThread().getContextClassLoader()))
                .ifPresent(loader -> loader.getExitStatus().complete(status));
    }

    /** Replaces {@code Runtime.exit}. */
    public static void exit(Runtime runtime, int status) {
        exit(status);
    }
}
