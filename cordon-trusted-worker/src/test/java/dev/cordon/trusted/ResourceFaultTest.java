package dev.cordon.trusted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ResourceFaultTest {
    @Test
    void onlyThePlatformReportsAFault() {
        Throwable fullDisk = catchThrowable(() -> Files.writeString(Path.of("/dev/full"), "lost"));
        assertThat(NodeFaults.isResourceFault(new IllegalStateException(fullDisk)))
                .isTrue();
        assertThat(NodeFaults.isResourceFault(new IOException("File too large for this report")))
                .isFalse();
    }
}
