package dev.cordon.jvm.access;

import dev.cordon.jvm.LoggingLibraries;
import dev.cordon.jvm.statics.StaticsRewriter;
import java.lang.StackWalker.StackFrame;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Decides from the stack whether a JDK call acts for user code, since the engine works on the same threads. */
final class Callers {
    /** A method reference is a hidden frame, and may be the only one of user code. */
    private static final StackWalker WALKER = StackWalker.getInstance(
            Set.of(StackWalker.Option.RETAIN_CLASS_REFERENCE, StackWalker.Option.SHOW_HIDDEN_FRAMES));

    private static final ClassLoader ENGINE_LOADER = Callers.class.getClassLoader();

    private static final Pattern CLASS_LOADING_CLASS = Pattern.compile(
            "jdk\\.internal\\.loader\\.(URLClassPath|BuiltinClassLoader).*|sun\\.net\\.www\\.protocol\\.jar\\..*");

    /** Without its native library, Hadoop runs chmod, ls and id for these. */
    private static final Pattern SHELL_USER_CLASS =
            Pattern.compile("org\\.apache\\.hadoop\\.(fs\\.(RawLocalFileSystem.*|Stat)|security\\..*)");

    private enum Origin {
        ENGINE,
        USER,
        HADOOP,
        LOGGING,
        CLASS_LOADING,
        /** The rest of the JDK, and the libraries that the engine shares with user code. */
        LIBRARY
    }

    private static final ClassValue<Origin> ORIGINS = new ClassValue<>() {
        @Override
        protected Origin computeValue(Class<?> type) {
            String name = type.getName();
            ClassLoader loader = type.getClassLoader();
            if (LoggingLibraries.containsClass(name)) {
                return Origin.LOGGING;
            }
            // A proxy of a method handle is in its interface's loader, and only user code creates one.
            if (isUserLoader(loader) || name.startsWith("jdk.MHProxy")) {
                return Origin.USER;
            }
            if (name.startsWith("dev.cordon.") || name.startsWith("io.grpc.")) {
                return Origin.ENGINE;
            }
            if (name.startsWith("org.apache.hadoop.")) {
                return Origin.HADOOP;
            }
            return CLASS_LOADING_CLASS.matcher(name).matches() ? Origin.CLASS_LOADING : Origin.LIBRARY;
        }
    };

    private Callers() {}

    /**
     * Returns the frames from the JDK's entry point down to the engine. The list is empty if they hold no class of the user
     * or of Hadoop, or if the call serves logging, class loading or the initializer of a shared class. User code
     * that one of these calls back, such as an argument's {@code toString}, is still the user's.
     */
    static List<StackFrame> listUserCallers(boolean startsProcess) {
        List<StackFrame> frames = listFramesToEngine();
        boolean hasUserFrame = false;
        boolean hasHadoopFrame = false;
        for (StackFrame frame : frames) {
            Origin origin = getOrigin(frame);
            hasUserFrame |= origin == Origin.USER;
            hasHadoopFrame |= origin == Origin.HADOOP;
            if (!hasUserFrame && (origin == Origin.LOGGING || isSharedWork(frame, startsProcess))) {
                return List.of();
            }
        }
        return hasUserFrame || hasHadoopFrame ? frames : List.of();
    }

    /** As {@link #listUserCallers}, but also for a logging library that a job's loader has defined. */
    static List<StackFrame> listUnfilteredCallers() {
        List<StackFrame> frames = listFramesToEngine();
        return frames.stream()
                        .anyMatch(frame -> getOrigin(frame) == Origin.LOGGING
                                && isUserLoader(frame.getDeclaringClass().getClassLoader()))
                ? frames
                : listUserCallers(false);
    }

    private static List<StackFrame> listFramesToEngine() {
        return WALKER.walk(stack -> stack.dropWhile(frame -> frame.getDeclaringClass() != AccessAgent.class)
                .dropWhile(frame -> getOrigin(frame) == Origin.ENGINE)
                .takeWhile(frame -> getOrigin(frame) != Origin.ENGINE)
                .toList());
    }

    private static boolean isUserLoader(@Nullable ClassLoader loader) {
        return loader != null && loader != ClassLoader.getPlatformClassLoader() && loader != ENGINE_LOADER;
    }

    /** Returns the whole stack's frames of Hadoop and of the user. */
    static List<StackFrame> listCallersOfEngine() {
        return WALKER.walk(
                stack -> stack.filter(frame -> getOrigin(frame) == Origin.USER || getOrigin(frame) == Origin.HADOOP)
                        .toList());
    }

    private static boolean isSharedWork(StackFrame frame, boolean startsProcess) {
        return getOrigin(frame) == Origin.CLASS_LOADING
                || frame.getMethodName().equals("<clinit>")
                || (startsProcess
                        && SHELL_USER_CLASS.matcher(frame.getClassName()).matches());
    }

    static boolean isUserFrame(StackFrame frame) {
        return getOrigin(frame) == Origin.USER;
    }

    private static Origin getOrigin(StackFrame frame) {
        return ORIGINS.get(frame.getDeclaringClass());
    }

    static String describeMethod(StackFrame frame) {
        String name = frame.getMethodName();
        return frame.getClassName() + "." + (name.equals(StaticsRewriter.INITIALIZER) ? "<clinit>" : name);
    }
}
