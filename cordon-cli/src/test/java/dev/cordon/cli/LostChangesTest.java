package dev.cordon.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.protocol.audit.AccessKind;
import dev.cordon.protocol.audit.AccessRecord;
import dev.cordon.protocol.pool.PoolMode;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class LostChangesTest {
    private RecoveryHistory history =
            new RecoveryHistory("current", createMode("earlier").build());

    @Test
    void listsTheLostChangesWithoutAnEqualRepetition() {
        addRecord("earlier", 100, AccessKind.ACCESS_KIND_RENAME, "/kept", "");
        addRecord("earlier", 101, AccessKind.ACCESS_KIND_INGEST, "/repeated", "loose");
        addRecord("earlier", 102, AccessKind.ACCESS_KIND_RELABEL, "/repeated", "strict");
        addRecord("earlier", 103, AccessKind.ACCESS_KIND_RELABEL, "/other-policy", "strict");
        addRecord("earlier", 104, AccessKind.ACCESS_KIND_DELETE, "/deleted", "");
        addRecord("current", 101, AccessKind.ACCESS_KIND_INGEST, "/repeated", "strict");
        addRecord("current", 102, AccessKind.ACCESS_KIND_RELABEL, "/other-policy", "loose");

        assertThat(history.findLostChanges().listUnrepeatedChanges())
                .extracting(LostChanges.PathChange::path)
                .containsExactly("/other-policy", "/deleted");
    }

    @Test
    void holdFollowsALaterRename() throws IOException {
        addRecord("earlier", 101, AccessKind.ACCESS_KIND_RELABEL, "/landing/day", "strict");
        history.addRecord(AccessRecord.newBuilder()
                .setIncarnationId("current")
                .setKind(AccessKind.ACCESS_KIND_RENAME)
                .addPaths("/landing")
                .addPaths("/visits")
                .build());

        assertThat(history.findLostChanges().listHolds("/visits/day"::equals))
                .extracting(LostChanges.PathChange::path)
                .containsExactly("/visits/day");
    }

    @Test
    void rootIsHeldOnlyIfNoRecordExplainsAnAbsentPath() throws IOException {
        addRecord("earlier", 101, AccessKind.ACCESS_KIND_INGEST, "/new", "loose");
        addRecord("earlier", 102, AccessKind.ACCESS_KIND_RELABEL, "/new", "strict");
        addRecord("earlier", 103, AccessKind.ACCESS_KIND_RELABEL, "/deleted/day", "strict");
        addRecord("current", 101, AccessKind.ACCESS_KIND_DELETE, "/deleted", "");
        assertThat(history.findLostChanges().listHolds(_ -> false)).isEmpty();

        addRecord("earlier", 104, AccessKind.ACCESS_KIND_RELABEL, "/archive/day", "strict");
        assertThat(history.findLostChanges().listHolds(_ -> false))
                .extracting(LostChanges.PathChange::path)
                .containsExactly("/");
    }

    @Test
    void newFileAtThePathOfARenamedOneRepeatsNothing() throws IOException {
        addChange("earlier", AccessKind.ACCESS_KIND_RELABEL, "/current/day");
        addChange("current", AccessKind.ACCESS_KIND_RENAME, "/current", "/previous");
        addChange("current", AccessKind.ACCESS_KIND_INGEST, "/current/day");
        assertThat(listHeldPaths()).contains("/previous/day");

        addChange("current", AccessKind.ACCESS_KIND_RELABEL, "/previous/day");
        assertThat(listHeldPaths()).isEmpty();
    }

    @Test
    void rotationsThatAreRepeatedInOrderHoldNothing() throws IOException {
        for (String incarnationId : List.of("earlier", "abandoned", "current")) {
            for (String sanitizedId : List.of("first", "second")) {
                addChange(incarnationId, AccessKind.ACCESS_KIND_DELETE, "/previous");
                addChange(incarnationId, AccessKind.ACCESS_KIND_RENAME, "/current", "/previous");
                addVersion(incarnationId, AccessKind.ACCESS_KIND_INGEST, sanitizedId);
            }
        }

        assertThat(listHeldPaths()).isEmpty();
    }

    @Test
    void purgeCountsOnlyAfterTheRenameThatPrecededIt() throws IOException {
        addChange("earlier", AccessKind.ACCESS_KIND_RENAME, "/landing", "/archive");
        addChange("earlier", AccessKind.ACCESS_KIND_PURGE, "/archive");
        addChange("current", AccessKind.ACCESS_KIND_PURGE, "/archive");
        addChange("current", AccessKind.ACCESS_KIND_RENAME, "/landing", "/archive");
        assertThat(listHeldPaths()).containsExactly("/archive");

        addChange("current", AccessKind.ACCESS_KIND_PURGE, "/archive");
        assertThat(listHeldPaths()).isEmpty();
    }

    @Test
    void onlyAnIngestWithEqualSanitizedBlocksRepeatsAnIngest() throws IOException {
        addVersion("earlier", AccessKind.ACCESS_KIND_INGEST, "first");
        addVersion("earlier", AccessKind.ACCESS_KIND_INGEST, "second");
        addVersion("current", AccessKind.ACCESS_KIND_RELABEL, "second");
        addVersion("current", AccessKind.ACCESS_KIND_INGEST, "first");
        assertThat(listHeldPaths()).containsExactly("/current/day");

        addVersion("current", AccessKind.ACCESS_KIND_INGEST, "second");
        addVersion("current", AccessKind.ACCESS_KIND_INGEST, "third");
        assertThat(listHeldPaths()).isEmpty();
    }

    @Test
    void everyRecordOfAnAbandonedIncarnationIsLostUntilItIsChecked() throws IOException {
        history = new RecoveryHistory(
                "current",
                createMode("earlier").addCheckedIncarnationIds("checked").build());
        addRecord("checked", 200, AccessKind.ACCESS_KIND_RELABEL, "/checked", "strict");
        addRecord("abandoned", 50, AccessKind.ACCESS_KIND_RELABEL, "/visits", "strict");

        assertThat(listHeldPaths()).containsExactly("/visits");
        assertThat(history.getEarlierIncarnationIds()).containsExactly("abandoned", "earlier");
    }

    @Test
    void repetitionThatASecondRestoreKeepsStillCounts() throws IOException {
        history = new RecoveryHistory("current", createMode("first", "second").build());
        addChange("first", AccessKind.ACCESS_KIND_INGEST, "/kept");
        addChange("first", AccessKind.ACCESS_KIND_INGEST, "/lost");
        addRecord("second", 100, AccessKind.ACCESS_KIND_INGEST, "/kept", "");
        addChange("second", AccessKind.ACCESS_KIND_INGEST, "/lost");

        assertThat(listHeldPaths()).containsExactly("/lost");
    }

    @Test
    void pruneMattersOnlyIfItCoversALostRecord() {
        history.addRecord(createRecord("", AccessKind.ACCESS_KIND_PRUNE, "/")
                .putPrunedMillisByIncarnation("earlier", 100)
                .build());
        assertThat(history.hasPrunedLostRecords()).isFalse();

        history.addRecord(createRecord("", AccessKind.ACCESS_KIND_PRUNE, "/")
                .putPrunedMillisByIncarnation("earlier", 101)
                .build());
        assertThat(history.hasPrunedLostRecords()).isTrue();
    }

    @Test
    void listsTheUnrepeatedRevocations() {
        addChange("earlier", AccessKind.ACCESS_KIND_REVOKE, "lost");
        addChange("earlier", AccessKind.ACCESS_KIND_REVOKE, "repeated");
        addChange("current", AccessKind.ACCESS_KIND_REVOKE, "repeated");

        assertThat(history.findLostChanges().listUnrepeatedRevocations()).containsExactly("lost");
    }

    @ParameterizedTest
    @EnumSource(names = {"ACCESS_KIND_DELETE", "ACCESS_KIND_PURGE", "ACCESS_KIND_RELABEL"})
    void supersededPolicyIsFoundAfterItsFileIsRemovedOrRelabeled(AccessKind kind) {
        addRecord("earlier", 100, AccessKind.ACCESS_KIND_INGEST, "/visits/day1", "loose");
        addRecord("earlier", 101, AccessKind.ACCESS_KIND_RELABEL, "/visits/day1", "strict");
        addRecord("current", 101, AccessKind.ACCESS_KIND_INGEST, "/visits/day2", "loose");
        addRecord("current", 102, AccessKind.ACCESS_KIND_INGEST, "/other", "other");
        addRecord("current", 103, kind, "/visits/day1", "third");

        assertThat(history.findLostChanges().listLabeledPaths(Set.of())).containsExactly("/visits/day2");
    }

    @Test
    void unknownSupersededPolicyMatchesAllButItsReplacementAndRepetitions() {
        addRecord("earlier", 99, AccessKind.ACCESS_KIND_INGEST, "/visits/day1", "strict");
        history.addRecord(createRecord("earlier", AccessKind.ACCESS_KIND_RENAME, "/landing", "/visits")
                .setCatalogMillis(100)
                .build());
        addRecord("earlier", 101, AccessKind.ACCESS_KIND_RELABEL, "/visits/day1", "strict");
        addRecord("earlier", 102, AccessKind.ACCESS_KIND_INGEST, "/repeated", "other");
        addRecord("current", 101, AccessKind.ACCESS_KIND_INGEST, "/repeated", "other");
        addRecord("current", 102, AccessKind.ACCESS_KIND_INGEST, "/visits/day2", "loose");
        addRecord("current", 103, AccessKind.ACCESS_KIND_INGEST, "/visits/day3", "strict");
        addChange("current", AccessKind.ACCESS_KIND_DELETE, "/visits/day1");

        assertThat(history.findLostChanges().listLabeledPaths(Set.of())).containsExactly("/visits/day2");
    }

    @Test
    void lostIngestWithoutAPolicyChangeSupersedesNothing() {
        addRecord("earlier", 100, AccessKind.ACCESS_KIND_INGEST, "/visits/day1", "loose");
        addRecord("earlier", 101, AccessKind.ACCESS_KIND_INGEST, "/visits/day1", "loose");
        addRecord("earlier", 102, AccessKind.ACCESS_KIND_INGEST, "/new", "strict");
        addChange("current", AccessKind.ACCESS_KIND_DELETE, "/visits");
        addRecord("current", 102, AccessKind.ACCESS_KIND_INGEST, "/visits/day2", "loose");
        addRecord("current", 103, AccessKind.ACCESS_KIND_INGEST, "/other", "other");

        assertThat(history.findLostChanges().listLabeledPaths(Set.of())).isEmpty();
    }

    private List<String> listHeldPaths() throws IOException {
        return history.findLostChanges().listHolds(_ -> true).stream()
                .map(LostChanges.PathChange::path)
                .toList();
    }

    /** Each incarnation is kept until catalog time 100. */
    private static PoolMode.Builder createMode(String... endedIds) {
        PoolMode.Builder mode = PoolMode.newBuilder();
        for (String id : endedIds) {
            mode.addEndedIncarnationsBuilder().setId(id).setKeptMillis(100);
        }
        return mode;
    }

    private static AccessRecord.Builder createRecord(String incarnationId, AccessKind kind, String... paths) {
        return AccessRecord.newBuilder()
                .setIncarnationId(incarnationId)
                .setCatalogMillis(101)
                .setKind(kind)
                .addAllPaths(List.of(paths));
    }

    private void addChange(String incarnationId, AccessKind kind, String... paths) {
        history.addRecord(createRecord(incarnationId, kind, paths).build());
    }

    private void addVersion(String incarnationId, AccessKind kind, String sanitizedId) {
        history.addRecord(createRecord(incarnationId, kind, "/current/day")
                .addSanitizedIds(sanitizedId)
                .build());
    }

    private void addRecord(String incarnationId, long catalogMillis, AccessKind kind, String path, String policyHash) {
        history.addRecord(AccessRecord.newBuilder()
                .setIncarnationId(incarnationId)
                .setCatalogMillis(catalogMillis)
                .setKind(kind)
                .addPaths(path)
                .setPolicyHash(policyHash)
                .build());
    }
}
