package dev.cordon.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.files.Table;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TableReferencesTest {
    @Test
    void encodesEachDistinctTableOnceAndRestoresEveryFile() {
        List<FileEntry> files = Stream.of("", "a", "b", "a", "", "b", "c", "c")
                .map(policy -> policy.isEmpty()
                        ? FileEntry.getDefaultInstance()
                        : FileEntry.newBuilder()
                                .setTable(Table.newBuilder().setPolicy(policy))
                                .build())
                .toList();
        List<FileEntry> encoded =
                files.stream().map(new TableReferences()::encodeFile).toList();
        assertThat(encoded).filteredOn(FileEntry::hasTable).hasSize(3);
        assertThat(encoded.stream().map(new TableReferences()::decodeFile)).isEqualTo(files);
    }
}
