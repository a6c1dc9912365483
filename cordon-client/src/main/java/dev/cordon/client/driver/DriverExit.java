package dev.cordon.client.driver;

import java.util.concurrent.Semaphore;

/**
 * Replaces {@code System.exit} in a driver's classes: it ends that driver, and not the JVM. As with the original, the
 * call never returns, so no {@code catch} or {@code finally} block runs after it. The thread ends
 * where it can unwind without reaching an exception handler of the driver, and otherwise stays parked.
 */
public final class DriverExit {
    /** Unwinds a driver's main thread to {@link Driver}. */
    private static final class ExitError extends Error {
        private static final long serialVersionUID = 1;
    }

    private DriverExit() {}

    public static void exit(int status) {
        completeDriver(status);
        new Semaphore(0).acquireUninterruptibly();
    }

    /** Replaces {@code System.exit} in a method without exception handlers. */
    public static void exitOrUnwind(int status) {
        completeDriver(status);
        boolean isCalledByMain = StackWalker.getInstance()
                .walk(frames -> frames.skip(2).findFirst())
                .filter(frame -> frame.getClassName().equals(Driver.class.getName()))
                .isPresent();
        if (isCalledByMain) {
            throw new ExitError();
        }
        exit(status);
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

    /** Replaces {@code Runtime.exit} and {@code Runtime.halt}. */
    public static void exit(Runtime runtime, int status) {
        exit(status);
    }
}
