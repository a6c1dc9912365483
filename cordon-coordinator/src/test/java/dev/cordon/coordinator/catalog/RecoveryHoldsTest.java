package dev.cordon.coordinator.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.cordon.protocol.catalog.ChangeDictionary;
import dev.cordon.protocol.catalog.ClusterSetting;
import dev.cordon.protocol.catalog.CodeApproval;
import dev.cordon.protocol.catalog.FindFilesRequest;
import dev.cordon.protocol.cataloglog.LogRecord;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.storage.ApprovalPaths;
import dev.cordon.storage.DictionaryPaths;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryHoldsTest {
    private final CatalogDriver driver = new CatalogDriver();

    @BeforeEach
    void publishFiles() {
        driver.replaceFiles(driver.createFile("/table", "aa", "block"), driver.createFile("/raw", ""));
    }

    @Test
    void eachRecoveryHoldsEveryIngestedFileOnce() {
        for (String incarnationId : List.of("first", "second")) {
            recoverCatalog(incarnationId);
            assertThat(describeFile("/table")).isEqualTo("held=true unconfirmed=true");
            assertThat(describeFile("/raw")).isEqualTo("held=false unconfirmed=false");
            assertThat(driver.catalog.findSanitizedBlock(CatalogDriver.formatSanitizedId("block")))
                    .isEmpty();

            driver.setHeld("/table", false);
            recoverCatalog(incarnationId);
            assertThat(describeFile("/table")).isEqualTo("held=false unconfirmed=false");
        }
    }

    @Test
    void onlyAReleaseOrAnotherPolicyClearsTheMark() {
        recoverCatalog("first");
        driver.renamePath("/table", "/renamed", false);
        FileEntry.Builder relabeled =
                driver.createFile("/renamed", "aa", "relabeled").toBuilder().setHeld(true);
        driver.replaceFiles(relabeled.build());
        assertThat(describeFile("/renamed")).isEqualTo("held=true unconfirmed=true");

        relabeled.getTableBuilder().setPolicyHash("other");
        driver.replaceFiles(relabeled.build());
        assertThat(describeFile("/renamed")).isEqualTo("held=true unconfirmed=false");

        recoverCatalog("second");
        driver.replaceFiles(
                driver.getFile("/renamed", 0).toBuilder().setHeld(false).build());
        assertThat(describeFile("/renamed")).isEqualTo("held=false unconfirmed=false");
    }

    @Test
    void recoveryRevokesApprovals() {
        String hash = "a".repeat(64);
        FindFilesRequest request = FindFilesRequest.newBuilder()
                .addPaths(ApprovalPaths.APPROVALS + "/" + hash + "/model.bin")
                .build();
        driver.applyChange(driver.createChange()
                .setChangeDictionary(ChangeDictionary.newBuilder()
                        .addApprovedCode(CodeApproval.newBuilder().setHash(hash).setFileName("model.bin"))));
        assertThat(driver.catalog.findFiles(request)).hasSize(1);
        recoverCatalog("first");
        assertThat(driver.catalog.findFiles(request)).isEmpty();
    }

    @Test
    void recoveryRevokesAllowedWordsAndKeepsTheirNames() {
        driver.applyChange(driver.createChange()
                .setChangeDictionary(ChangeDictionary.newBuilder().addAllowedWords("marigold")));
        recoverCatalog("first");

        String revokedPath = RecoverySettings.REVOKED_WORDS_DIRECTORY + "/marigold";
        assertThat(driver.catalog.findFiles(FindFilesRequest.newBuilder()
                        .addPaths(DictionaryPaths.ALLOWED + "/marigold")
                        .addPaths(revokedPath)
                        .build()))
                .map(FileEntry::getPath)
                .containsExactly(revokedPath);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void upgradeHoldsFilesOnlyIfARecoveryStillClosesTheLink(boolean wasLinkOpened) {
        driver.formatVersion = 6;
        recoverCatalog("first");
        if (wasLinkOpened) {
            driver.applyChange(driver.createChange()
                    .setPutSetting(ClusterSetting.newBuilder().setName(RecoverySettings.POOL_MODE)));
        }
        assertThat(driver.getFile("/table", 0).getHeld()).isFalse();

        driver.formatVersion = CatalogFormat.VERSION;
        driver.apply(LogRecord.newBuilder().setPadding(ByteString.EMPTY));
        assertThat(driver.getFile("/table", 0).getHeld()).isEqualTo(!wasLinkOpened);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void upgradeMarksTheFilesThatAreStillHeldAfterAnEarlierRecovery(boolean wasRecovered) {
        driver.formatVersion = 6;
        driver.replaceFiles(driver.createFile("/released", "bb", "released"));
        FileEntry.Builder otherPolicy = driver.getFile("/released", 0).toBuilder();
        otherPolicy.getTableBuilder().setPolicyHash("other");
        driver.replaceFiles(otherPolicy.build(), driver.createFile("/same-policy", "cc", "same"));
        if (wasRecovered) {
            recoverCatalog("first");
        }
        driver.setHeld("/table", true);
        driver.applyChange(
                driver.createChange().setPutSetting(ClusterSetting.newBuilder().setName(RecoverySettings.POOL_MODE)));

        driver.formatVersion = CatalogFormat.VERSION;
        driver.apply(LogRecord.newBuilder().setPadding(ByteString.EMPTY));
        assertThat(describeFile("/table")).isEqualTo("held=true unconfirmed=" + wasRecovered);
        assertThat(describeFile("/same-policy")).isEqualTo("held=" + wasRecovered + " unconfirmed=" + wasRecovered);
        assertThat(describeFile("/released")).isEqualTo("held=false unconfirmed=false");
    }

    private void recoverCatalog(String incarnationId) {
        driver.apply(LogRecord.newBuilder().setBeginIncarnationId(incarnationId));
    }

    private String describeFile(String path) {
        FileEntry file = driver.getFile(path, 0);
        return "held=" + file.getHeld() + " unconfirmed=" + file.getHasUnconfirmedPolicy();
    }
}
