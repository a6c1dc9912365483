package dev.cordon.trusted.map;

import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.verdict.AddVerdictResponse;
import dev.cordon.protocol.verdict.ParserVerdict;
import dev.cordon.protocol.verdict.VerdictServiceGrpc;
import dev.cordon.runtime.symbolic.ParserVerdicts;
import dev.cordon.trusted.cache.Platform;
import dev.cordon.trusted.job.TaskServices;
import io.grpc.stub.StreamObserver;
import java.time.Duration;

/** Shares {@link ParserVerdicts} among the holders of a block, so that only one of them runs a parser on it. */
public final class VerdictEndpoint extends VerdictServiceGrpc.VerdictServiceImplBase {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final ParserVerdicts.Store store;

    public VerdictEndpoint(ParserVerdicts.Store store) {
        this.store = store;
    }

    @Override
    public void addVerdict(ParserVerdict verdict, StreamObserver<AddVerdictResponse> response) {
        ParserVerdicts.addVerdict(verdict);
        if (verdict.getPlatformDigest().equals(Platform.getDigest())) {
            store.putMisreadRows(verdict.getKey(), verdict.getMisreadRows().toByteArray());
        }
        response.onNext(AddVerdictResponse.getDefaultInstance());
        response.onCompleted();
    }

    /** Waits for no answer: a holder that misses a verdict computes it. */
    static void sendNewVerdicts(TaskServices services, Block block) {
        for (ParserVerdict verdict : ParserVerdicts.takeNewVerdicts(block.getBlobId())) {
            for (String workerId : block.getReplicasList()) {
                if (!workerId.equals(services.workerId())) {
                    var _ = VerdictServiceGrpc.newFutureStub(
                                    services.transport().getChannel(workerId))
                            .withDeadlineAfter(TIMEOUT)
                            .addVerdict(verdict.toBuilder()
                                    .setPlatformDigest(Platform.getDigest())
                                    .build());
                }
            }
        }
    }
}
