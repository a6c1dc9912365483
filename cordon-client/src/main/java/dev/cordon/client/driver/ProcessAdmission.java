package dev.cordon.client.driver;

import com.google.common.base.CharMatcher;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongSupplier;

/**
 * Decides when the process of a driver may start. Drivers may wait for each other, so only the host's memory limits how many
 * run at once. Thread-safe.
 */
final class ProcessAdmission {
    /** The private memory of a process whose driver waits for a job. */
    static final long PROCESS_BYTES = 192L << 20;

    private static final long MAX_RESERVED_BYTES = 2L << 30;
    private static final long MEMORY_POLL_MILLIS = 500;

    private final int maxStartingCount;
    private final long totalBytes;
    private final LongSupplier availableBytes;
    private int startingCount;
    private int runningCount;
    private boolean hasReportedShortage;

    /** One process, until it is closed. */
    final class Permit implements AutoCloseable {
        private boolean isStarting = true;

        /** The process has allocated most of its memory. */
        void recordStart() {
            synchronized (ProcessAdmission.this) {
                startingCount -= isStarting ? 1 : 0;
                isStarting = false;
                ProcessAdmission.this.notifyAll();
            }
        }

        @Override
        public void close() {
            synchronized (ProcessAdmission.this) {
                runningCount--;
                recordStart();
            }
        }
    }

    /** {@code totalBytes} is a container's limit or the host's memory, and {@code availableBytes} is the host's. */
    ProcessAdmission(int maxStartingCount, long totalBytes, LongSupplier availableBytes) {
        this.maxStartingCount = maxStartingCount;
        this.totalBytes = totalBytes;
        this.availableBytes = availableBytes;
    }

    static ProcessAdmission forThisHost() {
        return new ProcessAdmission(
                Runtime.getRuntime().availableProcessors(),
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize(),
                ProcessAdmission::readAvailableBytes);
    }

    /** A lone process is always admitted. */
    synchronized Permit acquirePermit(String driverName) throws InterruptedException {
        while (startingCount >= maxStartingCount || (runningCount > 0 && !hasMemory())) {
            if (startingCount == 0 && !hasReportedShortage) {
                hasReportedShortage = true;
                System.err.printf(
                        "cordon: %s waits for memory, while %d drivers run in processes of their own%n",
                        driverName, runningCount);
            }
            wait(MEMORY_POLL_MILLIS);
        }
        startingCount++;
        runningCount++;
        return new Permit();
    }

    private boolean hasMemory() {
        long freeBytes = Math.min(
                availableBytes.getAsLong() - startingCount * PROCESS_BYTES, totalBytes - runningCount * PROCESS_BYTES);
        return freeBytes - PROCESS_BYTES >= Math.min(totalBytes / 10, MAX_RESERVED_BYTES);
    }

    /** The JDK's free memory leaves out the page cache. */
    private static long readAvailableBytes() {
        try {
            return Files.readAllLines(Path.of("/proc/meminfo")).stream()
                    .filter(line -> line.startsWith("MemAvailable:"))
                    .mapToLong(
                            line -> Long.parseLong(CharMatcher.inRange('0', '9').retainFrom(line)) << 10)
                    .findFirst()
                    .orElse(Long.MAX_VALUE);
        } catch (IOException e) {
            return Long.MAX_VALUE;
        }
    }
}
