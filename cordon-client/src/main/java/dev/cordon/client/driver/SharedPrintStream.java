package dev.cordon.client.driver;

import java.io.PrintStream;

/** A standard stream that the command shares with its drivers, so none of them may close it. */
final class SharedPrintStream extends PrintStream {
    private SharedPrintStream(PrintStream target) {
        super(target, true, target.charset());
    }

    /** Replaces {@code System.out} and {@code System.err}, and keeps them identical if they are. */
    static synchronized void protectStandardStreams() {
        PrintStream errors = protectStream(System.err);
        PrintStream output = System.out == System.err ? errors : protectStream(System.out);
        if (output != System.out) {
            System.setOut(output);
        }
        if (errors != System.err) {
            System.setErr(errors);
        }
    }

    private static PrintStream protectStream(PrintStream stream) {
        return stream instanceof SharedPrintStream ? stream : new SharedPrintStream(stream);
    }

    @Override
    public void close() {
        flush();
    }
}
