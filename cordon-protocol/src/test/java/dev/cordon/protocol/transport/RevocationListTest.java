package dev.cordon.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RevocationListTest {
    private long nowNanos;

    @Test
    void keepsItsNumbersWhileTheFileIsReplaced(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("revoked.txt"), "1\na\n");
        RevocationList list = new RevocationList(file, new Ticker() {
            @Override
            public long read() {
                return nowNanos;
            }
        });
        assertThat(list.contains(BigInteger.TEN)).isTrue();

        Files.writeString(file, "1\n");
        assertThat(list.contains(BigInteger.TEN)).as("partial").isTrue();
        Files.delete(file);
        assertThat(list.contains(BigInteger.TEN)).as("absent").isTrue();
        Files.createDirectory(file);
        assertThat(list.contains(BigInteger.TEN)).as("unreadable").isTrue();
        assertThat(list.contains(BigInteger.TWO)).isFalse();

        nowNanos += Duration.ofSeconds(6).toNanos();
        assertThatThrownBy(() -> list.contains(BigInteger.TWO)).isInstanceOf(UncheckedIOException.class);
        Files.delete(file);
        Files.writeString(file, "1\na\n2\n");
        assertThat(list.contains(BigInteger.TWO)).isTrue();
    }
}
