package dev.cordon.jvm.access;

import java.io.IOException;
import java.net.URI;
import java.net.URL;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Passes a call of an {@link EntryPoint} to {@code observer}, if user code has made it.
 *
 * @param requiresUserFrame whether the thread may be the engine's, on which a call by Hadoop's classes alone is not the user's
 */
record AccessReporter(AccessObserver observer, boolean requiresUserFrame) {
    private static final String JAVA_HOME = System.getProperty("java.home");

    /** Devices, and the files that describe the host or the JDK. */
    private static final Pattern SYSTEM_PATH =
            Pattern.compile("(?s)(/dev(?!/shm)|/proc|/sys|" + Pattern.quote(JAVA_HOME) + ")(/.*)?");

    void reportAccess(Access.Kind kind, Object target) {
        List<StackWalker.StackFrame> callers = listCallers(kind == Access.Kind.START_PROCESS);
        if (callers.isEmpty()) {
            return;
        }
        String name = String.valueOf(target);
        if (kind.hasPath()) {
            try {
                name = Path.of(name).toAbsolutePath().normalize().toString();
            } catch (InvalidPathException e) {
                // java.io replaces the characters that the file system's charset lacks.
                name = Path.of(name.replaceAll("[^ -~]", "?"))
                        .toAbsolutePath()
                        .normalize()
                        .toString();
            }
            if (SYSTEM_PATH.matcher(name).matches()) {
                if (!name.startsWith(JAVA_HOME) && !name.equals("/dev/null")) {
                    reportObstacle("reads a device or a file that describes its host");
                }
                return;
            }
        }
        observer.beforeAccess(new Access(kind, name, callers));
    }

    void reportConnection(String target, boolean isQuery) {
        List<StackWalker.StackFrame> callers = listCallers(false);
        if (!callers.isEmpty()) {
            observer.beforeAccess(new Access(Access.Kind.CONNECT, target, callers, isQuery));
        }
    }

    private List<StackWalker.StackFrame> listCallers(boolean startsProcess) {
        List<StackWalker.StackFrame> callers = Callers.listUserCallers(startsProcess);
        return requiresUserFrame && callers.stream().noneMatch(Callers::isUserFrame) ? List.of() : callers;
    }

    boolean observesInputs() {
        return observer.findInputObserver() != null;
    }

    void reportInput(InputObserver.Kind kind, Object name) {
        if (observer.findInputObserver() instanceof InputObserver inputs && name instanceof String text) {
            inputs.recordInput(kind, text);
        }
    }

    void reportObstacle(String action) {
        if (observer.findInputObserver() instanceof InputObserver inputs) {
            List<StackWalker.StackFrame> callers = listCallers(false);
            if (isUserCall(callers)) {
                inputs.recordObstacle(action, new CallSite(callers));
            }
        }
    }

    void reportUnmanagedCode(String action) {
        List<StackWalker.StackFrame> callers = Callers.listUnfilteredCallers();
        if (isUserCall(callers)) {
            observer.beforeUnmanagedCode(action, new CallSite(callers));
        }
    }

    /** A lone frame of Hadoop's is an entry point that the engine has called. */
    private static boolean isUserCall(List<StackWalker.StackFrame> callers) {
        return callers.size() > 1 || callers.stream().anyMatch(Callers::isUserFrame);
    }

    /** As {@link #reportObstacle}, but only if the entry point's own caller is user code. */
    void reportDirectCall(String action) {
        if (observesInputs() && listCallers(false).stream().skip(1).limit(1).anyMatch(Callers::isUserFrame)) {
            reportObstacle(action);
        }
    }

    /** {@code url} has the scheme {@code jar}. */
    void reportJarRead(URL url) {
        if (!(observer.findInputObserver() instanceof InputObserver inputs)) {
            return;
        }
        List<StackWalker.StackFrame> callers = listCallers(false);
        if (callers.isEmpty()) {
            return;
        }
        Path jar;
        try {
            URI location = URI.create(url.getFile().replaceFirst("(?s)!/.*", ""));
            if (!"file".equals(location.getScheme())) {
                reportObstacle("reads a remote jar");
                return;
            }
            jar = Path.of(location.isOpaque() ? location.getSchemeSpecificPart() : location.getPath());
        } catch (IllegalArgumentException e) {
            reportObstacle("reads a jar whose URL is malformed");
            return;
        }
        inputs.recordJarRead(new Access(
                Access.Kind.READ_FILE, jar.toAbsolutePath().normalize().toString(), callers));
    }

    void reportProcess(Process process) {
        if (!listCallers(true).isEmpty()) {
            observer.afterProcessStart(process);
        }
    }

    void reportFailure(IOException failure) {
        listCallers(false).stream()
                .dropWhile(frame -> frame.getMethodName().equals("<init>")
                        && Throwable.class.isAssignableFrom(frame.getDeclaringClass()))
                .findFirst()
                .filter(thrower -> thrower.getDeclaringClass().getClassLoader() == null)
                .ifPresent(_ -> observer.beforeFailure(failure));
    }
}
