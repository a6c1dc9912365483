package dev.cordon.loader;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.files.Table;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InheritedPolicyTest {
    private static final String POLICY = "{format: csv, default: public}";

    private static InheritedPolicy inheritPolicy(String existingPath, String directory, String relativePath)
            throws IOException {
        FileEntry existing = FileEntry.newBuilder()
                .setPath(existingPath)
                .setTable(Table.newBuilder().setPolicy(POLICY))
                .build();
        InheritedPolicy inherited = InheritedPolicy.findPolicy(
                directory, path -> existingPath.startsWith(path + "/") ? List.of(existing) : List.of());
        verifySource(inherited, directory + "/" + relativePath);
        return inherited;
    }

    private static void verifySource(InheritedPolicy inherited, String path) throws IOException {
        inherited.verifySources(
                List.of(new Source(path, path, 0, inherited.policy(), UTF_8, InputStream::nullInputStream)));
    }

    @ParameterizedTest
    @CsvSource({
        "/data/wards/a.csv, /data/wards, b.csv, /data/wards",
        "/data/wards/a.csv, /data/wards/day=2, b.csv, /data/wards",
        "/data/wards/year=1/day=1/a.csv, /data/wards/year=2/day=1, b.csv, /data/wards",
        "/data/wards/2027/01/a.csv, /data/wards/2027/02, b.csv, /data/wards",
        "/data/wards/east/a.csv, /data/wards, east/b.csv, /data/wards"
    })
    void aFileInheritsWithinItsDataset(String existingPath, String directory, String name, String expectedDirectory)
            throws IOException {
        InheritedPolicy inherited = inheritPolicy(existingPath, directory, name);

        assertThat(inherited.policy().text()).isEqualTo(POLICY);
        assertThat(inherited.directory()).isEqualTo(expectedDirectory);
    }

    @Test
    void aReleaseAfterARecoveryConfirmsOnlyItsOwnDataset() throws IOException {
        List<FileEntry> files = Stream.of(
                        "/data/released/day=1/a.csv", "/data/released/day=2/a.csv", "/data/held/day=1/a.csv")
                .map(path -> FileEntry.newBuilder()
                        .setPath(path)
                        .setTable(Table.newBuilder().setPolicy(POLICY))
                        .setHasUnconfirmedPolicy(!path.startsWith("/data/released/day=1"))
                        .build())
                .toList();
        InheritedPolicy inherited = InheritedPolicy.findPolicy("/data", _ -> files);

        verifySource(inherited, "/data/released/day=3/b.csv");
        assertThatThrownBy(() -> verifySource(inherited, "/data/held/day=3/b.csv"))
                .hasMessageContaining("'cordon release /data/held'");
    }

    @ParameterizedTest
    @CsvSource({
        "/data/wards/a.csv, /data/census/day=2, b.csv",
        "/data/wards/a.csv, /data/census, b.csv",
        "/data/table=wards/a.csv, /data/table=census, b.csv",
        "/data/835/a.csv, /data/837, b.csv",
        "/data/wards.csv, /data/census, b.csv",
        "/data/wards/a.csv, /data, b.csv",
        "/data/wards/a.csv, /data, census/b.csv",
        "/data/wards/a.csv, /data/day=2, b.csv",
        "/data/day=1/wards/a.csv, /data/day=1/census, b.csv"
    })
    void anotherDatasetNeedsItsOwnPolicy(String existingPath, String directory, String name) {
        assertThatThrownBy(() -> inheritPolicy(existingPath, directory, name)).hasMessageContaining("give --policy");
    }
}
