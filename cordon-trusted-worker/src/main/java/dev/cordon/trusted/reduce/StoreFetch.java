package dev.cordon.trusted.reduce;

import dev.cordon.protocol.task.FailureKind;
import dev.cordon.protocol.task.FetchMapOutputRequest;
import dev.cordon.protocol.task.MapOutputChunk;
import dev.cordon.protocol.task.MapOutputServiceGrpc;
import dev.cordon.protocol.task.MapOutputSummary;
import dev.cordon.protocol.task.StoreReference;
import dev.cordon.protocol.task.TaskFailure;
import dev.cordon.runtime.shuffle.ByteLog;
import dev.cordon.trusted.TaskException;
import io.grpc.Channel;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Copies one partition of one store to this worker, and then passes itself to a listener, once. */
final class StoreFetch implements StreamObserver<MapOutputChunk> {
    private final FetchMapOutputRequest request;
    private final ByteLog data;
    private final Consumer<StoreFetch> listener;
    private final AtomicReference<@Nullable MapOutputSummary> summary = new AtomicReference<>();

    StoreFetch(FetchMapOutputRequest request, ByteLog data, Consumer<StoreFetch> listener) {
        this.request = request;
        this.data = data;
        this.listener = listener;
    }

    StoreReference getStore() {
        return request.getStore();
    }

    ByteLog.Range getData() {
        return data.getContent();
    }

    /** Available once the listener has been called. */
    MapOutputSummary getSummary() {
        return Objects.requireNonNull(summary.get());
    }

    void copyLocalStore(MapOutputEndpoint localStores) {
        finishFetch(localStores.writePartition(request, data));
    }

    /** Returns at once. Cancelling the current gRPC context ends the call. */
    void startCall(Channel channel) {
        MapOutputServiceGrpc.newStub(channel).fetchMapOutput(request, this);
    }

    @Override
    public void onNext(MapOutputChunk chunk) {
        try {
            chunk.getData().writeTo(data);
            if (chunk.hasSummary()) {
                finishFetch(chunk.getSummary());
            }
        } catch (IOException | RuntimeException | OutOfMemoryError e) {
            // This worker's disk or heap failed, so the store is not lost.
            failFetch(TaskException.classify(e, FailureKind.FAILURE_KIND_TRANSIENT)
                    .getFailure());
        }
    }

    @Override
    public void onError(Throwable error) {
        failFetch(TaskException.forLostStores(error.toString(), List.of(getStore())).getFailure().toBuilder()
                .addUnreachableWorkerIds(getStore().getWorkerId())
                .build());
    }

    @Override
    public void onCompleted() {
        if (summary.get() == null) {
            onError(new IOException("The map output has no summary"));
        }
    }

    private void failFetch(TaskFailure failure) {
        finishFetch(MapOutputSummary.newBuilder().setFailure(failure).build());
    }

    private void finishFetch(MapOutputSummary result) {
        if (summary.compareAndSet(null, result)) {
            listener.accept(this);
        }
    }
}
