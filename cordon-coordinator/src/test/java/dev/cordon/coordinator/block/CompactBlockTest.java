package dev.cordon.coordinator.block;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ascii;
import com.google.protobuf.Descriptors.FieldDescriptor;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.BlockKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CompactBlockTest {
    private static final String ID = "0123456789abcdeffedcba9876543210";

    @Test
    void everyStoredFieldIsKept() {
        Block block = Block.newBuilder()
                .setBlobId(ID)
                .setSanitizedId("0".repeat(32))
                .setLength(1L << 40)
                .setStoredBytes(1L << 41)
                .setSanitizedBytes(1L << 42)
                .setStoredCrc32C(-7)
                .setRowCount(9)
                .setKind(BlockKind.BLOCK_KIND_JOINED)
                .addAllReplicas(List.of("w1", "w2"))
                .build();
        assertThat(Block.getDescriptor().getFields())
                .filteredOn(field -> !block.getAllFields().containsKey(field))
                .as("the fields that CompactBlock need not keep")
                .map(FieldDescriptor::getName)
                .containsExactly("parts", "withdrawn_columns", "withdrawn_id");
        for (Block original :
                List.of(block, block.toBuilder().clearSanitizedId().build())) {
            assertThat(new CompactBlock(original, original.getReplicasList()).toBlock())
                    .isEqualTo(original);
        }
    }

    @Test
    void onlyLowerCaseHexadecimalDigitsParse() {
        for (int character = 0; character <= Character.MAX_VALUE; character++) {
            assertThat(BlockId.tryParse(ID.substring(1) + (char) character) != null)
                    .isEqualTo(ID.indexOf(character) >= 0);
        }
        assertThat(List.of("", ID + "0", Ascii.toUpperCase(ID))).allMatch(text -> BlockId.tryParse(text) == null);
    }

    @Test
    void mapAgreesWithHashMap() {
        Random random = new Random(1);
        BlockIdMap<Integer> map = new BlockIdMap<>();
        Map<BlockId, Integer> expected = new HashMap<>();
        for (int step = 0; step < 100_000; step++) {
            BlockId id = new BlockId(random.nextInt(1 + step / 1000), random.nextInt(40));
            assertThat(map.findValue(id)).isEqualTo(expected.get(id));
            Integer value = random.nextInt(3) <= step / 5000 % 2 ? null : step;
            map.setValue(id, value);
            expected.compute(id, (_, _) -> value);
        }
        assertThat(map.listValues()).containsExactlyInAnyOrderElementsOf(expected.values());
    }
}
