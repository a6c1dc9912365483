package dev.cordon.cli;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cordon.loader.Ingester;
import dev.cordon.loader.Progress;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.ingest.WithdrawOutdatedBlocksResponse;
import dev.cordon.protocol.pool.PoolServiceGrpc;
import dev.cordon.protocol.pool.PoolStatus;
import dev.cordon.protocol.pool.UntrustedWorkerStatus;
import dev.cordon.protocol.pool.WaitForUploadRequest;
import dev.cordon.protocol.pool.WaitForUploadResponse;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.storage.FileBlocks;
import dev.cordon.storage.PurgeReceipt;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import org.apache.hadoop.fs.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** What {@code ingest}, {@code release} and {@code relabel} share. */
final class IngestOptions {
    private static final long POLL_MILLIS = 1_000;
    private static final int FILES_PER_POLL = 2_000;
    private static final Duration SEARCH_TIMEOUT = Duration.ofSeconds(2);
    private static final int MAX_LISTED_FILES = 20;

    @Option(
            names = "--wait",
            description =
                    "Returns once the sanitized blocks are in the untrusted pool, and outdated ones are withdrawn.")
    boolean waitForUpload;

    @Option(
            names = "--parallel",
            paramLabel = "N",
            description =
                    "Batches of local files in flight; each needs about 160 MB of heap. Default: 3 for each trusted worker.")
    @Nullable
    Integer parallelism;

    /** Normalizes an absolute cluster path. */
    static final class ClusterPathConverter implements ITypeConverter<String> {
        @Override
        public String convert(String text) {
            if (!text.startsWith("/")) {
                throw new TypeConversionException("PATH must be an absolute path in the cluster, not '" + text + "'");
            }
            return new Path(text.replaceAll("/+", "/")).toUri().getPath();
        }
    }

    Ingester createIngester(Transport transport, ProgressBar bar) {
        return new Ingester(transport, parallelism == null ? null : Math.max(1, parallelism), createProgress(bar));
    }

    static Progress createProgress(ProgressBar bar) {
        return new Progress() {
            @Override
            public void reportProgress(double fraction, String phase) {
                bar.update(fraction, phase);
            }

            @Override
            public void reportWarning(String message) {
                bar.printLine("cordon: warning: " + message);
            }
        };
    }

    /** Says what the operation withheld beyond its labels, and which blocks its values have outdated. */
    void reportLabels(Transport transport, Ingester ingester, ProgressBar bar) throws IOException {
        ingester.getSummary().formatFindings().lines().forEach(bar::printLine);
        reportWithdrawals(transport, waitForUpload, ingester.hasOutdatedBlocks(), bar);
    }

    static void reportWithdrawals(Transport transport, boolean wait, ProgressBar bar) throws IOException {
        reportWithdrawals(transport, wait, false, bar);
    }

    /**
     * @param wait whether to wait until the search is complete and the untrusted pool has deleted its copies
     * @param hasOutdatedBlocks whether the command has replaced blocks
     */
    private static void reportWithdrawals(Transport transport, boolean wait, boolean hasOutdatedBlocks, ProgressBar bar)
            throws IOException {
        WithdrawOutdatedBlocksResponse search = Ingester.withdrawOutdatedBlocks(transport, SEARCH_TIMEOUT);
        for (String failure = ""; wait && !search.getIsComplete(); ) {
            if (!search.getFailure().isEmpty() && !search.getFailure().equals(failure)) {
                failure = search.getFailure();
                bar.printLine("Waiting to search the blocks that left earlier: " + failure);
            }
            bar.update(0, "searching the blocks that left earlier");
            if (search.getSearchId() == 0) {
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(POLL_MILLIS));
            }
            search = Ingester.waitForSearch(transport, SEARCH_TIMEOUT, search.getSearchId());
        }
        if (!search.getIsComplete()) {
            bar.printLine(
                    "The blocks that left earlier are being searched for the new labeled values. Columns that show"
                            + " one will be withdrawn, and the next ingest lists them.");
        }
        Map<String, Integer> countsByPath = new TreeMap<>(search.getWithdrawnCountsByPathMap());
        boolean hasWithdrawals = hasOutdatedBlocks || !countsByPath.isEmpty();
        waitForGateways(transport, hasWithdrawals);
        if (!countsByPath.isEmpty()) {
            printWithdrawnBlocks(countsByPath, bar);
        }
        if (wait && hasWithdrawals) {
            waitForRemovals(transport, bar);
        }
    }

    /**
     * Returns once what crosses the link was checked under the current labels.
     *
     * @param hasWithdrawals whether the command reports withdrawn blocks, which a silent gateway must not be sending
     */
    static void waitForGateways(Transport transport, boolean hasWithdrawals) throws IOException {
        PoolStatus status = PurgeReceipt.waitForGateways(transport);
        Set<String> pendingIds = new TreeSet<>(status.getWithdrawingGatewayIdsList());
        if (hasWithdrawals) {
            pendingIds.addAll(status.getUnconfirmedGatewayIdsList());
        }
        if (!pendingIds.isEmpty()) {
            throw new IOException("The change is published, but these gateways may still be sending what it withdraws: "
                    + String.join(", ", pendingIds) + ". Stop or restart them");
        }
    }

    private static void printWithdrawnBlocks(Map<String, Integer> countsByPath, ProgressBar bar) {
        bar.printLine(
                "cordon: warning: %,d block(s) of %,d file(s) show a value that was labeled after they were sanitized, and may have left already:"
                        .formatted(
                                countsByPath.values().stream()
                                        .mapToLong(count -> count)
                                        .sum(),
                                countsByPath.size()));
        countsByPath.entrySet().stream()
                .limit(MAX_LISTED_FILES)
                .forEach(file -> bar.printLine("  %s: %,d block(s)".formatted(file.getKey(), file.getValue())));
        bar.printLine(
                "The columns that show it are withdrawn from the untrusted pool, but cannot be unsent. 'cordon relabel PATH' says when"
                        + " each left, and sends replacements.");
    }

    private static void waitForRemovals(Transport transport, ProgressBar bar) throws IOException {
        List<String> pendingIds = PurgeReceipt.waitForRemovals(transport).stream()
                .filter(worker -> !worker.getLive() || worker.getRemovingBlocks())
                .map(UntrustedWorkerStatus::getId)
                .toList();
        if (!pendingIds.isEmpty()) {
            bar.printLine(
                    "These workers delete their copies when they are reachable: " + String.join(", ", pendingIds));
        }
    }

    void awaitUpload(Transport transport, List<FileEntry> files, ProgressBar bar) throws IOException {
        List<FileEntry> released =
                files.stream().filter(file -> !file.getHeld()).toList();
        if (!waitForUpload || released.isEmpty()) {
            return;
        }
        double blockCount = Math.max(1, sumBlocks(released, _ -> 1));
        long unaskedBlockCount = sumBlocks(released, _ -> 1);
        String reason = "";
        for (List<FileEntry> batch : Lists.partition(released, FILES_PER_POLL)) {
            WaitForUploadRequest request = WaitForUploadRequest.newBuilder()
                    .addAllPaths(Lists.transform(batch, FileEntry::getPath))
                    .setWaitMillis(POLL_MILLIS)
                    .build();
            unaskedBlockCount -= sumBlocks(batch, _ -> 1);
            WaitForUploadResponse response;
            do {
                response = transport
                        .getCoordinator()
                        .call(channel ->
                                PoolServiceGrpc.newBlockingStub(channel).waitForUpload(request));
                // The operator repeats the lost ingests before opening the link, so they must not wait for it.
                if (!response.getWaitingReason().isEmpty() && PoolModeCommand.isClosedByRecovery(transport)) {
                    bar.printLine("cordon: warning: nothing is uploaded yet. " + PoolModeCommand.RECOVERY_NOTICE);
                    return;
                }
                if (!response.getWaitingReason().isEmpty()
                        && !response.getWaitingReason().equals(reason)) {
                    bar.printLine("Waiting to upload: " + response.getWaitingReason());
                }
                reason = response.getWaitingReason();
                bar.update(1 - (response.getPendingBlockCount() + unaskedBlockCount) / blockCount, "uploading");
            } while (response.getPendingBlockCount() > 0);
        }
    }

    static String describeFiles(List<FileEntry> files) {
        return "%,d file(s): %,d bytes, %,d rows in %,d block(s), %,d sanitized bytes"
                .formatted(
                        files.size(),
                        files.stream().mapToLong(FileEntry::getLength).sum(),
                        sumBlocks(files, Block::getRowCount),
                        sumBlocks(files, _ -> 1),
                        sumBlocks(files, Block::getSanitizedBytes));
    }

    static long sumBlocks(List<FileEntry> files, ToLongFunction<Block> measure) {
        return files.stream()
                .flatMap(file -> FileBlocks.listMapBlocks(file).stream())
                .mapToLong(measure)
                .sum();
    }
}
