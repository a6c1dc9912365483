package dev.cordon.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class DiskMonitorTest {
    @Test
    void fullHeapIsNotTakenForAStalledDisk(@TempDir Path directory) throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx16m",
                        "-XX:+UseSerialGC",
                        "-cp",
                        System.getProperty("java.class.path"),
                        FullHeap.class.getName(),
                        directory.toString())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();

        assertThat(process.getInputStream()).hasContent("isStalled=false");
    }

    /** Keeps the heap full during several probes, and prints the monitor's verdict once a stall would have shown. */
    static final class FullHeap {
        private static @Nullable Object retained;

        private FullHeap() {}

        public static void main(String[] arguments) throws InterruptedException {
            DiskMonitor monitor = new DiskMonitor(List.of(Path.of(arguments[0])));
            monitor.start();
            Thread.sleep(1500);
            for (int length = 1 << 16; length > 0; ) {
                try {
                    @Nullable Object[] array = new Object[length];
                    array[0] = retained;
                    retained = array;
                } catch (OutOfMemoryError e) {
                    length /= 16;
                }
            }
            Thread.sleep(2500);
            retained = null;
            Thread.sleep(1000L * (DiskMonitor.STALL_SECONDS + 1));
            // A busy disk may really stall for a while.
            for (int seconds = 0; seconds < 30 && monitor.isStalled(); seconds++) {
                Thread.sleep(1000);
            }
            System.out.println("isStalled=" + monitor.isStalled());
        }
    }
}
