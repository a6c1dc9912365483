package dev.cordon.protocol.transport;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Syncs a small write in some directories every second, to find a disk that is full, read-only or stalled. Thread-safe. */
public final class DiskMonitor implements AutoCloseable {
    public static final int STALL_SECONDS = 8;

    private static final String PROBE_FILE = "disk-probe";
    private static final int PROBE_BYTES = 8 << 10;

    private final List<Path> directories;
    private final long minUsableBytes;
    private final ScheduledExecutorService executor = Executors.newScheduledThreadPool(
            2, Thread.ofPlatform().daemon().name("disk-monitor-", 0).factory());

    /** Counted, and not read from a clock, so that a pause of the process is no stall. */
    private final AtomicInteger secondsSinceProbe = new AtomicInteger();

    private volatile @Nullable IOException failure;

    public DiskMonitor(List<Path> directories) {
        this(directories, 0);
    }

    /** A probe also fails if its disk has less than {@code minUsableBytes} free. */
    public DiskMonitor(List<Path> directories, long minUsableBytes) {
        this.minUsableBytes = minUsableBytes;
        this.directories = List.copyOf(directories);
    }

    public void start() {
        executor.scheduleWithFixedDelay(
                NodeProcess.retryAfterOutOfMemory(this::probeDirectories), 0, 1, TimeUnit.SECONDS);
        executor.scheduleWithFixedDelay(secondsSinceProbe::incrementAndGet, 1, 1, TimeUnit.SECONDS);
    }

    /** The cause for which the latest probe failed. */
    public Optional<IOException> findFailure() {
        return Optional.ofNullable(failure);
    }

    public boolean isStalled() {
        return secondsSinceProbe.get() > STALL_SECONDS;
    }

    @Override
    public void close() {
        executor.shutdownNow();
        executor.close();
    }

    private void probeDirectories() {
        IOException latestFailure = null;
        for (Path directory : directories) {
            try (RandomAccessFile file =
                    new RandomAccessFile(directory.resolve(PROBE_FILE).toFile(), "rw")) {
                file.write(new byte[PROBE_BYTES]);
                file.getFD().sync();
                // The next probe must allocate its space again.
                file.setLength(0);
                if (directory.toFile().getUsableSpace() < minUsableBytes) {
                    throw new IOException("less than " + minUsableBytes + " bytes are free");
                }
            } catch (IOException e) {
                latestFailure = new IOException("Cannot write to " + directory + ": " + e.getMessage(), e);
            }
        }
        failure = latestFailure;
        secondsSinceProbe.set(0);
    }
}
