package dev.cordon.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.protocol.audit.AccessKind;
import dev.cordon.protocol.audit.AccessRecord;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class LostChangesTest {
    private final LostChanges changes = new LostChanges("current", 100);

    @Test
    void listsTheLostChangesWithoutAnEqualRepetition() {
        addRecord("earlier", 100, AccessKind.ACCESS_KIND_RENAME, "/kept", "");
        addRecord("earlier", 101, AccessKind.ACCESS_KIND_INGEST, "/repeated", "loose");
        addRecord("earlier", 102, AccessKind.ACCESS_KIND_RELABEL, "/repeated", "strict");
        addRecord("earlier", 103, AccessKind.ACCESS_KIND_RELABEL, "/other-policy", "strict");
        addRecord("earlier", 104, AccessKind.ACCESS_KIND_DELETE, "/deleted", "");
        addRecord("current", 101, AccessKind.ACCESS_KIND_INGEST, "/repeated", "strict");
        addRecord("current", 102, AccessKind.ACCESS_KIND_RELABEL, "/other-policy", "loose");

        assertThat(changes.listUnrepeatedChanges())
                .extracting(LostChanges.PathChange::path)
                .containsExactly("/other-policy", "/deleted");
    }

    @Test
    void holdFollowsALaterRename() throws IOException {
        addRecord("earlier", 101, AccessKind.ACCESS_KIND_RELABEL, "/landing/day", "strict");
        changes.addRecord(AccessRecord.newBuilder()
                .setIncarnationId("current")
                .setKind(AccessKind.ACCESS_KIND_RENAME)
                .addPaths("/landing")
                .addPaths("/visits")
                .build());

        assertThat(changes.listHolds("/visits/day"::equals))
                .extracting(LostChanges.PathChange::path)
                .containsExactly("/visits/day");
    }

    @Test
    void rootIsHeldOnlyIfNoRecordExplainsAnAbsentPath() throws IOException {
        addRecord("earlier", 101, AccessKind.ACCESS_KIND_INGEST, "/new", "loose");
        addRecord("earlier", 102, AccessKind.ACCESS_KIND_RELABEL, "/new", "strict");
        addRecord("earlier", 103, AccessKind.ACCESS_KIND_RELABEL, "/deleted/day", "strict");
        addRecord("current", 101, AccessKind.ACCESS_KIND_DELETE, "/deleted", "");
        assertThat(changes.listHolds(_ -> false)).isEmpty();

        addRecord("earlier", 104, AccessKind.ACCESS_KIND_RELABEL, "/archive/day", "strict");
        assertThat(changes.listHolds(_ -> false))
                .extracting(LostChanges.PathChange::path)
                .containsExactly("/");
    }

    private void addRecord(String incarnationId, long catalogMillis, AccessKind kind, String path, String policyHash) {
        changes.addRecord(AccessRecord.newBuilder()
                .setIncarnationId(incarnationId)
                .setCatalogMillis(catalogMillis)
                .setKind(kind)
                .addPaths(path)
                .setPolicyHash(policyHash)
                .build());
    }
}
