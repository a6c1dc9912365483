package dev.cordon.client.driver;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DryRunGuardTest {
    private final DryRunGuard guard = new DryRunGuard(Instant.EPOCH);
    private final DriverEnvironment environment = new DriverEnvironment() {
        @Override
        public Map<String, String> getSiteSettings() {
            return Map.of();
        }

        @Override
        public Optional<DryRunGuard> findDryRunGuard() {
            return Optional.of(guard);
        }
    };

    @Test
    void refusesOnlySqlThatMayChangeRows() {
        guard.checkSql("create table if not exists visits (a int); select * from visits");

        assertThatThrownBy(() -> guard.checkSql("select 1; truncate visits")).hasMessageContaining("refuses");
        for (String text : List.of(
                "insert into marks values (1) on duplicate key update night = 9",
                "insert into marks values (1) on conflict (id) do update set night = 9",
                "insert or replace into marks values (1)",
                "create table moved as select * from old table (delete from inbox)",
                "select purge_rows()")) {
            assertThatThrownBy(() -> guard.checkSql(text), "%s", text).hasMessageContaining("refuses");
        }
    }

    @Test
    void refusesOnlyTheRemovalOfAnEarlierFileAfterADroppedWrite(@TempDir Path directory) throws IOException {
        String earlier = Files.writeString(directory.resolve("earlier"), "a").toString();
        guard.recordWrite(directory.resolve("own").toString());
        String own = Files.writeString(directory.resolve("own"), "a").toString();
        guard.checkRemoval(earlier);

        guard.recordDroppedWrite();

        guard.checkRemoval(own);
        assertThatThrownBy(() -> guard.checkRemoval(earlier)).hasMessageContaining(earlier);
    }

    @Test
    void lockFileMayBeOpenedForUpdate(@TempDir Path directory) throws IOException {
        Path lock = Files.writeString(directory.resolve("lock"), "123");
        guard.recordDroppedWrite();

        DriverCalls.checkCall(environment, "java/io/RandomAccessFile.<init>", List.of(lock.toFile(), "rw"));

        assertThatThrownBy(guard::checkUpdate).hasMessageContaining("overwrite");
    }

    @Test
    void earlierFileIsRemovableOnlyIfEmpty(@TempDir Path directory) throws IOException {
        DryRunGuard laterGuard = new DryRunGuard(Instant.MAX);
        Path marker = Files.createFile(directory.resolve("marker"));
        laterGuard.checkRemoval(marker.toString());

        Files.writeString(marker, "a");

        assertThatThrownBy(() -> laterGuard.checkRemoval(marker.toString())).hasMessageContaining("remove");
    }

    @Test
    void copyToDirectoryOverwritesOnlyTheFileOfTheSameName(@TempDir Path directory) throws IOException {
        Path earlier = Files.writeString(directory.resolve("earlier"), "a");
        guard.recordRead(earlier.toString());
        guard.recordDroppedWrite();
        String method = "org/apache/commons/io/FileUtils.copyFileToDirectory";

        DriverCalls.checkCall(environment, method, List.of(new File("inbox/other"), directory.toFile()));

        assertThatThrownBy(() -> DriverCalls.checkCall(
                        environment, method, List.of(new File("inbox/earlier"), directory.toFile())))
                .hasMessageContaining(earlier.toString());
    }

    @Test
    void directoryIsRemovableWhileItHoldsOnlyTheDriversOwnCopy(@TempDir Path directory) throws IOException {
        Path earlier = Files.writeString(directory.resolve("earlier"), "a");
        Path temporary = Files.createTempDirectory(directory, "lookup");
        Path copy = temporary.resolve("copy");
        DriverCalls.checkCall(environment, "java/nio/file/Files.copy", List.of(earlier, copy));
        Files.copy(earlier, copy);
        guard.recordDroppedWrite();

        guard.checkRemoval(copy.toString());
        guard.checkRemoval(temporary.toString());
        assertThatThrownBy(() -> guard.checkRemoval(earlier.toString())).hasMessageContaining("refuses");
        assertThatThrownBy(() -> guard.checkRemoval(directory.toString())).hasMessageContaining("refuses");
    }
}
