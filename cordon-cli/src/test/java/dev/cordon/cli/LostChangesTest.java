package dev.cordon.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.protocol.audit.AccessKind;
import dev.cordon.protocol.audit.AccessRecord;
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
