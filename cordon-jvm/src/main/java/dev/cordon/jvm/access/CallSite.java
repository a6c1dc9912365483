package dev.cordon.jvm.access;

import java.lang.StackWalker.StackFrame;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The stack of a call that user code, or Hadoop's code on its behalf, has made.
 *
 * @param callers innermost frame first
 */
public record CallSite(List<StackFrame> callers) {
    /** The current thread's call of the engine. Without frames if the engine has made that call itself. */
    public static CallSite captureCurrent() {
        return new CallSite(Callers.listCallersOfEngine());
    }

    /** Whether {@code method} matches {@code CLASS.METHOD} of a frame up to the innermost one of user code, inclusive. */
    public boolean isMadeBy(Pattern method) {
        for (StackFrame frame : callers) {
            if (method.matcher(Callers.describeMethod(frame)).matches()) {
                return true;
            }
            if (Callers.isUserFrame(frame)) {
                break;
            }
        }
        return false;
    }

    /** Lists {@code CLASS.METHOD} of the frames of user code, innermost first. */
    public List<String> listUserMethods() {
        return callers.stream()
                .filter(Callers::isUserFrame)
                .map(Callers::describeMethod)
                .toList();
    }

    /** Names the innermost frame of user code, or else the outermost frame. */
    public String describe() {
        return callers.stream()
                .filter(Callers::isUserFrame)
                .findFirst()
                .or(() -> callers.stream().reduce((_, outer) -> outer))
                .map(frame -> Callers.describeMethod(frame)
                        + (frame.getLineNumber() > 0 ? ", line " + frame.getLineNumber() : ""))
                .orElse("the engine");
    }
}
