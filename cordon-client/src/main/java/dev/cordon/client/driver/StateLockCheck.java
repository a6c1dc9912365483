package dev.cordon.client.driver;

import dev.cordon.jvm.ProcessStateLock;

/** Each {@link DriverClassLoader} defines its own copy of this class, so a driver's code finds its lock on any thread. */
public final class StateLockCheck {
    private static final ProcessStateLock LOCK =
            ((DriverClassLoader) StateLockCheck.class.getClassLoader()).getStateLock();

    private StateLockCheck() {}

    public static void ensureHeld() {
        LOCK.ensureHeld();
    }
}
