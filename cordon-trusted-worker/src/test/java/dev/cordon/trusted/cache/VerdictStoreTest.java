package dev.cordon.trusted.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.protocol.catalog.PurgeState;
import dev.cordon.protocol.verdict.ParserCallKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VerdictStoreTest {
    private static final byte[] VALUE = {1, 2, 3};

    @TempDir
    Path directory;

    @Test
    void entrySurvivesARestartOnlyOnTheSamePlatform() {
        openStore("first").putValue(createKey(0), VALUE);
        openStore("first").putValue(createKey(1), new byte[0]);

        assertThat(openStore("first").findValue(createKey(0))).isEqualTo(VALUE);
        assertThat(openStore("first").findValue(createKey(1))).isEmpty();
        assertThat(openStore("first").findValue(createKey(2))).isNull();
        assertThat(openStore("second").findValue(createKey(0))).isNull();
    }

    @Test
    void damagedOrTruncatedEntryIsAMissAndCanBeReplaced() throws IOException {
        VerdictStore store = openStore("");
        store.putValue(createKey(0), VALUE);
        byte[] intact = Files.readAllBytes(getBucketPath());
        for (int index = 0; index < intact.length; index++) {
            byte[] damaged = intact.clone();
            damaged[index] ^= (byte) 0x81;
            for (byte[] content : new byte[][] {damaged, Arrays.copyOf(intact, index)}) {
                Files.write(getBucketPath(), content);
                assertThat(store.findValue(createKey(0))).isNull();
                store.putValue(createKey(0), VALUE);
                assertThat(store.findValue(createKey(0))).isEqualTo(VALUE);
            }
        }
    }

    @Test
    void fullBucketLosesItsOldestEntries() throws IOException {
        VerdictStore store = openStore("");
        for (int index = 0; index < 100; index++) {
            store.putValue(createKey(index), new byte[1000]);
        }

        assertThat(Files.size(getBucketPath())).isLessThanOrEqualTo(64 << 10);
        assertThat(store.findValue(createKey(0))).isNull();
        assertThat(store.findValue(createKey(50))).hasSize(1000);
    }

    @Test
    void purgeErasesAgainAfterAnEarlierJobHasEnded() throws IOException {
        PurgeState.Builder purge = PurgeState.newBuilder().setPurgeCount(1).setLastPurgedJobId(5);
        assertThat(survivesPurge(purge.addRunningJobIds(5))).isFalse();
        assertThat(survivesPurge(purge)).isTrue();
        assertThat(survivesPurge(purge.clearRunningJobIds())).isFalse();
        assertThat(survivesPurge(purge.addRunningJobIds(6))).isTrue();
        assertThat(survivesPurge(purge.setPurgeCount(2))).isFalse();

        openStore("").eraseAll();
        assertThat(survivesPurge(purge)).isFalse();
    }

    private boolean survivesPurge(PurgeState.Builder purge) throws IOException {
        openStore("").putValue(createKey(0), VALUE);
        openStore("").eraseForPurge(purge.build());
        return openStore("").findValue(createKey(0)) != null;
    }

    private VerdictStore openStore(String platform) {
        return new VerdictStore(directory, () -> platform, 1);
    }

    private Path getBucketPath() {
        return directory.resolve("buckets/0");
    }

    private static ParserCallKey createKey(int blockIndex) {
        return ParserCallKey.newBuilder().setBlobId("block" + blockIndex).build();
    }
}
