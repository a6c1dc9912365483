package dev.cordon.trusted.ingest;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Longs;
import dev.cordon.format.BlockLimits;
import dev.cordon.ingest.InvalidInputException;
import dev.cordon.ingest.block.LabeledRecords;
import dev.cordon.ingest.block.OriginalBlock;
import dev.cordon.ingest.table.Records;
import dev.cordon.ingest.table.Schema;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.ingest.IngestServiceGrpc;
import dev.cordon.protocol.ingest.JoinBlocksRequest;
import dev.cordon.protocol.ingest.RecordBatch;
import dev.cordon.protocol.ingest.RecordBatchHeader;
import dev.cordon.protocol.ingest.RecordLabels;
import dev.cordon.protocol.ingest.SearchBlocksRequest;
import dev.cordon.protocol.ingest.SearchBlocksResponse;
import dev.cordon.protocol.ingest.SelectBlocksRequest;
import dev.cordon.protocol.ingest.SelectBlocksResponse;
import dev.cordon.protocol.ingest.WithdrawOutdatedBlocksRequest;
import dev.cordon.protocol.ingest.WithdrawOutdatedBlocksResponse;
import dev.cordon.protocol.load.LoadServiceGrpc;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.transport.GuardedService;
import dev.cordon.trusted.WorkerContext;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.Semaphore;

/** Labels batches of records, and encodes and stores blocks, for ingesting clients. */
public final class IngestService extends IngestServiceGrpc.IngestServiceImplBase {
    private static final int REQUESTS_PER_THREAD = 8;

    private final BlockSearch search;
    private final BlockWithdrawal withdrawal;
    private final LocalBlockWriter writer;

    /** Bounds the requests that wait for a core or for replicas. A client retries one that is refused. */
    private final Semaphore requests;

    private interface Step<T> {
        T compute() throws IOException;
    }

    private interface BatchFunction<T> {
        T apply(RecordBatchHeader header, Records records) throws IOException;
    }

    private IngestService(WorkerContext context, WorkerDictionary dictionary) {
        withdrawal = new BlockWithdrawal(context);
        writer = new LocalBlockWriter(context, dictionary);
        search = new BlockSearch(context, dictionary, writer);
        requests = new Semaphore(REQUESTS_PER_THREAD * context.getConfig().threadCount());
    }

    public static void register(WorkerContext context, WorkerDictionary dictionary) {
        context.setBlockDecoder(blob -> OriginalBlock.open(blob).readBytes());
        IngestService service = new IngestService(context, dictionary);
        context.addService(GuardedService.allow(service, Role.ADMINISTRATOR, Role.TRUSTED_WORKER)
                .withMethodRoles(IngestServiceGrpc.getSelectBlocksMethod(), Role.TRUSTED_WORKER)
                .withMethodRoles(IngestServiceGrpc.getSearchBlocksMethod(), Role.TRUSTED_WORKER));
        context.addService(
                GuardedService.allow(new CodeRecheckService(context.getStorage(), dictionary), Role.COORDINATOR));
        context.addService(GuardedService.allow(
                        new LoadService(context, service.writer, dictionary.getDirectory()), Role.ADMINISTRATOR)
                .withMethodRoles(LoadServiceGrpc.getReadExternalFileMethod(), Role.TRUSTED_WORKER));
    }

    @Override
    public StreamObserver<RecordBatch> labelRecords(StreamObserver<RecordLabels> response) {
        return new BatchReceiver<>(
                response,
                (header, records) -> writer.labelRecords(
                        records, header.getDictionaryIndexHash(), Longs.toArray(header.getKeptPositionsList())));
    }

    @Override
    public StreamObserver<RecordBatch> storeBlock(StreamObserver<Block> response) {
        return new BatchReceiver<>(
                response,
                (header, records) -> writer.storeBlock(
                        new LabeledRecords(records, header.getLabels()),
                        header.getEarlierBlocksList(),
                        header.getWriterTag()));
    }

    @Override
    public void joinBlocks(JoinBlocksRequest request, StreamObserver<Block> response) {
        if (admitRequest(response)) {
            sendResult(
                    response,
                    () -> writer.joinBlocks(
                            request.getPartsList(), request.getEarlierBlocksList(), request.getWriterTag()));
        }
    }

    @Override
    public void withdrawOutdatedBlocks(
            WithdrawOutdatedBlocksRequest request, StreamObserver<WithdrawOutdatedBlocksResponse> response) {
        if (admitRequest(response)) {
            sendResult(response, () -> withdrawal.requestSearch(request));
        }
    }

    @Override
    public void searchBlocks(SearchBlocksRequest request, StreamObserver<SearchBlocksResponse> response) {
        if (admitRequest(response)) {
            sendResult(response, () -> search.searchBlocks(request));
        }
    }

    @Override
    public void selectBlocks(SelectBlocksRequest request, StreamObserver<SelectBlocksResponse> response) {
        if (admitRequest(response)) {
            sendResult(response, () -> search.selectBlocks(request));
        }
    }

    private boolean admitRequest(StreamObserver<?> response) {
        boolean isAdmitted = requests.tryAcquire();
        if (!isAdmitted) {
            response.onError(
                    Status.ABORTED.withDescription("the ingest queue is full").asException());
        }
        return isAdmitted;
    }

    /** Ends an admitted request. */
    private <T> void sendResult(StreamObserver<T> response, Step<T> step) {
        try {
            response.onNext(step.compute());
            response.onCompleted();
        } catch (InvalidInputException | IllegalArgumentException e) {
            response.onError(
                    Status.INVALID_ARGUMENT.withDescription(e.getMessage()).asException());
        } catch (IOException e) {
            response.onError(Status.UNAVAILABLE.withDescription(e.getMessage()).asException());
        } finally {
            requests.release();
        }
    }

    /** Copies each chunk straight into the batch's array. A refusal comes before the client has sent most of them. */
    private final class BatchReceiver<T> implements StreamObserver<RecordBatch> {
        private final StreamObserver<T> response;
        private final BatchFunction<T> function;
        private RecordBatchHeader header = RecordBatchHeader.getDefaultInstance();
        private ByteBuffer bytes = ByteBuffer.allocate(0);
        private long receivedBytes;
        private boolean holdsPermit;

        BatchReceiver(StreamObserver<T> response, BatchFunction<T> function) {
            this.response = response;
            this.function = function;
            holdsPermit = admitRequest(response);
        }

        @Override
        public void onNext(RecordBatch chunk) {
            if (holdsPermit && chunk.hasHeader()) {
                header = chunk.getHeader();
                bytes = allocateBatch(header.getLength());
            }
            receivedBytes += chunk.getData().size();
            if (receivedBytes <= bytes.capacity()) {
                chunk.getData().copyTo(bytes);
            }
        }

        /** A call whose listener throws gets no further callback. */
        private ByteBuffer allocateBatch(int length) {
            try {
                return ByteBuffer.allocate(Math.clamp(length, 0, BlockLimits.MAX_COLUMN_BYTES));
            } catch (OutOfMemoryError e) {
                onError(e);
                throw e;
            }
        }

        @Override
        public void onError(Throwable failure) {
            if (holdsPermit) {
                holdsPermit = false;
                requests.release();
            }
        }

        @Override
        public void onCompleted() {
            if (holdsPermit) {
                holdsPermit = false;
                sendResult(response, () -> {
                    checkArgument(
                            receivedBytes == header.getLength() && receivedBytes == bytes.capacity(),
                            "the chunks do not have length bytes, or length exceeds the limit");
                    return function.apply(
                            header,
                            new Records(
                                    Schema.parse(header.getTable()),
                                    bytes.array(),
                                    bytes.capacity(),
                                    header.getPreambleBytes()));
                });
            }
        }
    }
}
