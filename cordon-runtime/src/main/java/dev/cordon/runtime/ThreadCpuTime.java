package dev.cordon.runtime;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/** The CPU time that a platform thread has used. Each read is a system call. */
public final class ThreadCpuTime {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private ThreadCpuTime() {}

    public static long readNanos() {
        return THREADS.getCurrentThreadCpuTime();
    }

    /** Returns -1 for a thread that has ended. */
    public static long readNanos(Thread thread) {
        return THREADS.getThreadCpuTime(thread.threadId());
    }
}
