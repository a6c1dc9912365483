package dev.cordon.jvm.access;

import java.util.function.IntConsumer;

/** Observes the JVM's last step, which follows all shutdown hooks and has the exit status. Requires {@link AccessAgent#install}. */
public final class HaltListener {
    static final EntryPoint POINT = EntryPoint.atEntry("java/lang/Shutdown", "halt(I", (EntryPoint.DirectHandler)
            operands -> HaltListener.listener.accept((int) operands[0]));

    private static volatile IntConsumer listener = _ -> {};

    private HaltListener() {}

    /** {@code next} gets the exit status, on each thread that is about to halt the JVM. */
    public static void replaceListener(IntConsumer next) {
        listener = next;
    }
}
