package dev.cordon.jvm;

import com.google.common.collect.MapMaker;
import com.google.common.util.concurrent.Uninterruptibles;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** The threads that have run one driver's code, and whether any of them can still observe the {@link ProcessState}. */
public final class DriverThreads {
    private static final Pattern BLOCKING_NAME =
            Pattern.compile("(sleep|await|acquire|park|lock)\\w*|\\w+Uninterruptibly|join|wait(For)?|try(Lock|Acquire)"
                    + "|invoke(All|Any)|take|poll|remove|get|forEach|close");

    /** A thread that blocks in one of these is in a native method, and its state is {@code RUNNABLE}. */
    private static final Pattern INPUT_NAME =
            Pattern.compile("read(Line|AllBytes)?|transferTo|accept|select|receive|(hasN|n)extLine");

    /** A thread of a shared pool belongs to the driver whose code it entered last. */
    private static final Map<Thread, DriverThreads> OWNERS =
            new MapMaker().weakKeys().makeMap();

    private enum Activity {
        PARKED,
        SLEEPING,
        RUNNING
    }

    private final Predicate<String> isDriverClass;
    private final Set<Thread> waitingThreads = ConcurrentHashMap.newKeySet();

    DriverThreads(Predicate<String> isDriverClass) {
        this.isDriverClass = isDriverClass;
    }

    /** Whether driver code must call {@link ProcessStateLock#ensureHeld} after a call of this method. */
    public static boolean mayBlock(String name, String descriptor) {
        return name.equals("get")
                ? descriptor.startsWith("()") || descriptor.startsWith("(JLjava/util/concurrent/TimeUnit;)")
                : BLOCKING_NAME.matcher(name).matches()
                        || INPUT_NAME.matcher(name).matches();
    }

    void addThread(Thread thread) {
        if (OWNERS.get(thread) != this) {
            OWNERS.put(thread, this);
        }
    }

    void setWaiting(Thread thread, boolean isWaiting) {
        if (isWaiting) {
            waitingThreads.add(thread);
        } else {
            waitingThreads.remove(thread);
        }
    }

    /** Whether some thread sleeps or waits for a job, and none runs. */
    boolean areIdle() {
        List<Activity> activities = new ArrayList<>();
        OWNERS.forEach((thread, owner) -> {
            if (owner == this) {
                activities.add(getActivity(thread));
            }
        });
        return activities.contains(Activity.SLEEPING) && !activities.contains(Activity.RUNNING);
    }

    private Activity getActivity(Thread thread) {
        if (waitingThreads.contains(thread)) {
            return Activity.SLEEPING;
        }
        StackTraceElement[] frames = thread.getStackTrace();
        if (Arrays.stream(frames).noneMatch(frame -> isDriverClass.test(frame.getClassName()))) {
            return Activity.PARKED;
        }
        // Only the JDK's classes are in named modules.
        int callerIndex = (int) Arrays.stream(frames)
                .takeWhile(frame -> frame.getModuleName() != null
                        || (frame.getClassName().equals(Uninterruptibles.class.getName())
                                && !isDriverClass.test(frame.getClassName())))
                .count();
        if (callerIndex == 0 || !isDriverClass.test(frames[callerIndex].getClassName())) {
            return Activity.RUNNING;
        }
        String calleeName = frames[callerIndex - 1].getMethodName();
        Thread.State state = thread.getState();
        boolean isWaiting = state == Thread.State.WAITING || state == Thread.State.TIMED_WAITING;
        if (isWaiting && BLOCKING_NAME.matcher(calleeName).matches()) {
            return calleeName.startsWith("sleep") ? Activity.SLEEPING : Activity.PARKED;
        }
        return (isWaiting || frames[0].isNativeMethod())
                        && INPUT_NAME.matcher(calleeName).matches()
                ? Activity.PARKED
                : Activity.RUNNING;
    }
}
