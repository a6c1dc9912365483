package dev.cordon.coordinator.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DirectoryTimeTest {
    private final CatalogDriver driver = new CatalogDriver();
    private long createdMillis;

    @BeforeEach
    void createFiles() {
        driver.replaceFiles(driver.createFile("/visits/day/early", ""), driver.createFile("/incoming/late", ""));
        createdMillis = driver.timeMillis;
    }

    @ParameterizedTest
    @ValueSource(strings = {"add", "replace", "delete", "move in", "move out"})
    void changeOfAnEntrySetsTheTimeOfItsDirectoryOnly(String change) {
        long jobId = driver.submitJob(driver.createJob("/out", "/incoming/late"))
                .getJobReport()
                .getId();
        switch (change) {
            case "add" -> driver.replaceFiles(driver.createFile("/visits/day/late", ""));
            case "replace" -> driver.replaceFiles(driver.createFile("/visits/day/early", ""));
            case "delete" -> driver.deletePath("/visits/day/early");
            case "move in" -> driver.renamePath("/incoming/late", "/visits/day/late", false);
            default -> driver.renamePath("/visits/day/early", "/incoming/early", false);
        }

        assertThat(driver.getFile("/visits/day", 0).getModifiedMillis()).isEqualTo(driver.timeMillis);
        assertThat(driver.getFile("/visits", 0).getModifiedMillis()).isEqualTo(createdMillis);
        assertThat(driver.getFile("/visits/day", jobId).getModifiedMillis()).isEqualTo(createdMillis);
        assertThat(Catalog.restoreSnapshot(driver.catalog.createSnapshot().iterator())
                        .createSnapshot())
                .isEqualTo(driver.catalog.createSnapshot());
    }

    @Test
    void renamedDirectoryKeepsItsTime() {
        driver.renamePath("/visits/day", "/incoming/day", false);

        assertThat(driver.getFile("/incoming/day", 0).getModifiedMillis()).isEqualTo(createdMillis);
    }
}
