package dev.cordon.jvm.access;

import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/**
 * An operation of the JDK that user code is about to run, directly or through any library.
 *
 * @param target an absolute, normalized path if {@link Kind#hasPath}; otherwise an address, or a program's name
 * @param callers the stack, innermost frame first, down to the engine's call of the user's or Hadoop's code
 * @param isQuery for {@link Kind#CONNECT}: whether the operation's own arguments show that it changes nothing
 */
public record Access(Kind kind, String target, List<StackWalker.StackFrame> callers, boolean isQuery) {
    public Access(Kind kind, String target, List<StackWalker.StackFrame> callers) {
        this(kind, target, callers, false);
    }

    /** What the operation does to its target. */
    public enum Kind {
        /** Tests whether a path exists, or reads its attributes. */
        INSPECT_FILE,
        /** Opens a file for reading only, or lists a directory. */
        READ_FILE,
        /** Creates a file or a link, opens one for writing, renames onto it, or changes its attributes. */
        WRITE_FILE,
        CREATE_DIRECTORY,
        /** Deletes a file or a directory, or renames it. */
        DELETE_FILE,
        /** Loads a native library. */
        LOAD_LIBRARY,
        /** Connects or binds a socket, sends a datagram or an HTTP request, or opens a JDBC connection. */
        CONNECT,
        START_PROCESS;

        public boolean hasPath() {
            return this != CONNECT && this != START_PROCESS;
        }
    }

    /** Requires {@link Kind#hasPath}. */
    public Path getPath() {
        return Path.of(target);
    }

    /** Whether {@code method} matches {@code CLASS.METHOD} of one of the callers. */
    public boolean hasCaller(Pattern method) {
        return callers.stream()
                .anyMatch(frame -> method.matcher(Callers.describeMethod(frame)).matches());
    }

    /** As {@link #hasCaller}, without the innermost frame of user code and its callers. */
    public boolean hasLibraryCaller(Pattern method) {
        return callers.stream()
                .takeWhile(frame -> !Callers.isUserFrame(frame))
                .anyMatch(frame -> method.matcher(Callers.describeMethod(frame)).matches());
    }

    /** False if only Hadoop's classes, which the engine has called, are among the callers. */
    public boolean hasUserCaller() {
        return callers.stream().anyMatch(Callers::isUserFrame);
    }

    /** Names the method that user code has called, such as "new FileWriter". Unlike the target, that is never a record's value. */
    public String describeCall() {
        StackWalker.StackFrame callee = callers.stream()
                .takeWhile(frame -> !Callers.isUserFrame(frame))
                .reduce((_, outer) -> outer)
                .orElseGet(callers::getFirst);
        String className = callee.getClassName().substring(callee.getClassName().lastIndexOf('.') + 1);
        return callee.getMethodName().equals("<init>") ? "new " + className : className + "." + callee.getMethodName();
    }

    /** Returns a phrase such as "writes /var/log/a". */
    public String describe() {
        return switch (kind) {
                    case INSPECT_FILE -> "looks up ";
                    case READ_FILE -> "reads ";
                    case WRITE_FILE -> "writes ";
                    case CREATE_DIRECTORY -> "creates ";
                    case DELETE_FILE -> "deletes or renames ";
                    case LOAD_LIBRARY -> "loads ";
                    case CONNECT -> "connects to ";
                    case START_PROCESS -> "starts ";
                }
                + target;
    }
}
