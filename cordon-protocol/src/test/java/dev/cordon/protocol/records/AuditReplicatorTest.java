package dev.cordon.protocol.records;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Futures;
import dev.cordon.protocol.audit.AccessRecord;
import dev.cordon.protocol.audit.AuditCopiesResponse;
import io.grpc.Context;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AuditReplicatorTest {
    /** gRPC cancels a server call's context with its answer, and with it every client call that began there. */
    @Test
    void sendsCopiesThatOutliveTheAuditedCall() throws Exception {
        List<Context> copyContexts = new ArrayList<>();
        AuditReplicator.Target target = _ -> {
            copyContexts.add(Context.current());
            return Futures.immediateFuture(AuditCopiesResponse.getDefaultInstance());
        };
        AuditReplicator replicator = new AuditReplicator(List.of(target, target));
        replicator.addCopy(copies -> copies.addAccessRecords(AccessRecord.getDefaultInstance()));

        try (Context.CancellableContext auditedCall = Context.current().withCancellation()) {
            auditedCall.call(() -> {
                replicator.syncCopies();
                return true;
            });
        }

        assertThat(copyContexts).hasSize(2).noneMatch(Context::isCancelled);
    }
}
