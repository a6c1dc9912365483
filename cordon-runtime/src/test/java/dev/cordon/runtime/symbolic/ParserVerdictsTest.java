package dev.cordon.runtime.symbolic;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.protocol.verdict.ParserCallKey;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ParserVerdictsTest implements ParserVerdicts.Store {
    private final Map<ParserCallKey, byte[]> storedRows = new HashMap<>();

    @Test
    void storedVerdictReplacesTheVerificationAndNewOneIsStored() {
        ParserCallKey storedKey = ParserCallKey.newBuilder().setBlobId("stored").build();
        ParserCallKey newKey = ParserCallKey.newBuilder().setBlobId("new").build();
        BitSet verifiedRows = BitSet.valueOf(new byte[] {2});
        storedRows.put(storedKey, new byte[] {5});
        ParserVerdicts.addStore(this);
        try {
            assertThat(ParserVerdicts.getMisreadRows(storedKey, () -> verifiedRows).stream())
                    .containsExactly(0, 2);
            assertThat(ParserVerdicts.getMisreadRows(newKey, () -> verifiedRows))
                    .isEqualTo(verifiedRows);
        } finally {
            ParserVerdicts.removeStore(this);
        }
        assertThat(storedRows.get(newKey)).containsExactly(2);
    }

    @Override
    public byte @Nullable [] findMisreadRows(ParserCallKey key) {
        return storedRows.get(key);
    }

    @Override
    public void putMisreadRows(ParserCallKey key, byte[] rows) {
        storedRows.put(key, rows);
    }
}
