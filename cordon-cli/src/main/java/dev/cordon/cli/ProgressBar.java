package dev.cordon.cli;

import java.time.Duration;

/** One line of progress with an estimate, on standard error. It is drawn only on a terminal. */
final class ProgressBar implements AutoCloseable {
    private static final int WIDTH = 30;
    private static final long REDRAW_NANOS = 100_000_000;
    private static final String ERASE_LINE = "\r\u001b[K";

    /** Set by {@code bin/cordon}, since Java can test only standard input and output. */
    private final boolean isTerminal = Boolean.getBoolean("cordon.stderr.terminal");

    private final long startNanos = System.nanoTime();
    private long drawnNanos = startNanos - REDRAW_NANOS;

    synchronized void update(double fraction, String label) {
        long nowNanos = System.nanoTime();
        if (!isTerminal || nowNanos - drawnNanos < REDRAW_NANOS) {
            return;
        }
        drawnNanos = nowNanos;
        int filled = Math.clamp(Math.round(fraction * WIDTH), 0, WIDTH);
        String estimate = "";
        if (fraction > 0 && fraction < 1) {
            Duration left = Duration.ofNanos((long) ((nowNanos - startNanos) * (1 - fraction) / fraction));
            estimate = ", %d:%02d left".formatted(left.toMinutes(), left.toSecondsPart());
        }
        System.err.printf(
                "%s[%s%s] %3.0f%% %s%s",
                ERASE_LINE, "#".repeat(filled), "-".repeat(WIDTH - filled), 100 * fraction, label, estimate);
    }

    /** Prints a permanent line in place of the bar. */
    synchronized void printLine(String line) {
        close();
        System.err.println(line);
    }

    @Override
    public synchronized void close() {
        if (isTerminal) {
            System.err.print(ERASE_LINE);
        }
    }
}
