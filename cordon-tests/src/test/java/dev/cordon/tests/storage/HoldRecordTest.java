package dev.cordon.tests.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.ingest.policy.PolicyParser;
import dev.cordon.loader.Ingester;
import dev.cordon.loader.Progress;
import dev.cordon.loader.SourceList;
import dev.cordon.protocol.audit.AccessAuditQuery;
import dev.cordon.protocol.audit.AccessAuditServiceGrpc;
import dev.cordon.protocol.audit.AccessKind;
import dev.cordon.protocol.audit.AccessRecord;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HoldRecordTest {
    @Test
    void accessLogShowsAHoldAndItsRelease(@TempDir Path root) throws Exception {
        try (EmbeddedCluster cluster = new EmbeddedCluster(root.resolve("cluster"), 3, 2)) {
            SourceList sources = new SourceList(
                    PolicyParser.parse("format: csv\ncolumns: {name: sensitive, ward: public}\n"), "/table");
            sources.addFile(
                    Files.writeString(root.resolve("a.csv"), "name,ward\nQuillfeather,ICU\n"), "a.csv", "a.csv");
            try (Ingester ingester = new Ingester(cluster.transport, 1, new Progress() {
                @Override
                public void reportProgress(double fraction, String phase) {}

                @Override
                public void reportWarning(String message) {}
            })) {
                ingester.ingestFiles(sources.getSources(), new Ingester.Options(true, false, ""));
                ingester.releaseFiles("/table");
            }

            assertThat(AccessAuditServiceGrpc.newBlockingStub(cluster.transport.getChannel(cluster.waitForLeader()))
                            .readAccessAudit(AccessAuditQuery.newBuilder()
                                    .setPath("/table")
                                    .build()))
                    .toIterable()
                    .extracting(AccessRecord::getKind)
                    .containsSubsequence(
                            AccessKind.ACCESS_KIND_INGEST, AccessKind.ACCESS_KIND_HOLD, AccessKind.ACCESS_KIND_RELEASE);
        }
    }
}
