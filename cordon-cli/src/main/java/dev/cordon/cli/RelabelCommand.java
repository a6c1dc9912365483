package dev.cordon.cli;

import com.google.common.collect.Streams;
import dev.cordon.ingest.policy.Policy;
import dev.cordon.ingest.policy.PolicyParser;
import dev.cordon.loader.Ingester;
import dev.cordon.protocol.audit.AccessAuditQuery;
import dev.cordon.protocol.audit.AccessKind;
import dev.cordon.protocol.audit.AccessRecord;
import dev.cordon.protocol.audit.LinkAuditQuery;
import dev.cordon.protocol.audit.PayloadKind;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "relabel",
        description = "Sanitizes files again with the current dictionary or a new policy, and lists outdated blocks.")
@SuppressWarnings("NullAway.Init")
final class RelabelCommand implements Callable<Integer> {
    @Mixin
    ClusterOption cluster = new ClusterOption();

    @Mixin
    IngestOptions options = new IngestOptions();

    @Option(names = "--policy", paramLabel = "FILE", description = "Default: each file's own policy.")
    @Nullable
    Path policyFile;

    @Parameters(
            paramLabel = "PATH",
            converter = IngestOptions.ClusterPathConverter.class,
            description = "A file, or a directory for every file below it.")
    String path;

    @Override
    public Integer call() throws IOException {
        Policy policy = policyFile == null ? null : PolicyParser.read(policyFile);
        try (Transport transport = cluster.openTransport();
                ProgressBar bar = new ProgressBar();
                Ingester ingester = options.createIngester(transport, bar)) {
            List<Ingester.Rescan> rescans = ingester.relabelFiles(path, policy);
            List<FileEntry> files = rescans.stream().map(Ingester.Rescan::after).toList();
            bar.close();
            printOutdatedBlocks(
                    rescans.stream()
                            .flatMap(rescan -> listOutdatedBlocks(rescan).stream())
                            .toList(),
                    blocks -> readAuditLog(transport, blocks),
                    () -> IngestOptions.waitForGateways(transport, ingester.hasOutdatedBlocks()),
                    System.out::println);
            options.reportLabels(transport, ingester, bar);
            options.awaitUpload(transport, files, bar);
            bar.close();
            System.out.println("Relabeled " + IngestOptions.describeFiles(files));
        }
        return 0;
    }

    record OutdatedBlock(String path, Block block, long firstRow) {}

    /**
     * @param partlySentIds those of {@code sentMillisById} that left only without their withdrawn columns
     * @param unrecordedStatus the status of a block that {@code sentMillisById} lacks
     */
    record AuditResult(Map<String, Long> sentMillisById, Set<String> partlySentIds, String unrecordedStatus) {
        boolean isSent(OutdatedBlock outdated) {
            return sentMillisById.containsKey(outdated.block().getSanitizedId());
        }

        String describeBlock(OutdatedBlock outdated) {
            Long sentMillis = sentMillisById.get(outdated.block().getSanitizedId());
            String subject = partlySentIds.contains(outdated.block().getSanitizedId()) ? "some of its columns" : "it";
            return "%s: block %s (%d rows from row %d) is outdated; %s"
                    .formatted(
                            outdated.path(),
                            outdated.block().getSanitizedId(),
                            outdated.block().getRowCount(),
                            outdated.firstRow(),
                            sentMillis == null
                                    ? unrecordedStatus
                                    : subject + " left at " + Instant.ofEpochMilli(sentMillis));
        }
    }

    interface GatewayBarrier {
        void waitForGateways() throws IOException;
    }

    /**
     * Says of each of {@code blocks} whether a gateway has sent it. The audit log is final only after {@code barrier},
     * but a repeated command cannot list these blocks, so they are printed even if {@code barrier} fails.
     */
    static void printOutdatedBlocks(
            List<OutdatedBlock> blocks,
            Function<List<OutdatedBlock>, AuditResult> readAuditLog,
            GatewayBarrier barrier,
            Consumer<String> printLine)
            throws IOException {
        if (blocks.isEmpty()) {
            barrier.waitForGateways();
            return;
        }
        AuditResult before = readAuditLog.apply(blocks);
        blocks.stream().filter(before::isSent).map(before::describeBlock).forEach(printLine);
        List<OutdatedBlock> remaining =
                blocks.stream().filter(block -> !before.isSent(block)).toList();
        try {
            barrier.waitForGateways();
        } finally {
            AuditResult after = remaining.isEmpty() ? before : readAuditLog.apply(remaining);
            remaining.stream().map(after::describeBlock).forEach(printLine);
            long sentCount = blocks.stream()
                    .filter(block -> before.isSent(block) || after.isSent(block))
                    .count();
            printLine.accept("%d of %d outdated blocks had already left.".formatted(sentCount, blocks.size()));
        }
    }

    private static AuditResult readAuditLog(Transport transport, List<OutdatedBlock> blocks) {
        Set<String> outdatedIds = blocks.stream()
                .map(outdated -> outdated.block().getSanitizedId())
                .collect(Collectors.toSet());
        // Not by path, since a block may have left under an earlier name or as part of another file.
        LinkAuditQuery query = LinkAuditQuery.newBuilder()
                .addKinds(PayloadKind.PAYLOAD_KIND_BLOCK)
                .addKinds(PayloadKind.PAYLOAD_KIND_CODE)
                .build();
        Map<String, Long> sentMillisById = new HashMap<>();
        Map<String, Long> partlySentMillisById = new HashMap<>();
        AuditReader reader = new AuditReader(transport);
        reader.readLinkLog(query).forEachRemaining(record -> {
            record.getSanitizedIdsList().stream()
                    .filter(outdatedIds::contains)
                    .forEach(id -> sentMillisById.merge(id, record.getTimeMillis(), Math::min));
            if (outdatedIds.contains(record.getOrigin().getWithdrawnId())) {
                partlySentMillisById.merge(record.getOrigin().getWithdrawnId(), record.getTimeMillis(), Math::min);
            }
        });
        partlySentMillisById.keySet().removeAll(sentMillisById.keySet());
        sentMillisById.putAll(partlySentMillisById);
        return new AuditResult(sentMillisById, partlySentMillisById.keySet(), describeUnrecordedBlock(reader));
    }

    private static List<OutdatedBlock> listOutdatedBlocks(Ingester.Rescan rescan) {
        Set<String> currentIds = rescan.after().getBlocksList().stream()
                .map(Block::getSanitizedId)
                .collect(Collectors.toSet());
        List<OutdatedBlock> blocks = new ArrayList<>();
        long firstRow = 0;
        for (Block block : rescan.before().getBlocksList()) {
            if (block.getRowCount() > 0 && !currentIds.contains(block.getSanitizedId())) {
                blocks.add(new OutdatedBlock(rescan.before().getPath(), block, firstRow));
            }
            firstRow += block.getRowCount();
        }
        return blocks;
    }

    private static String describeUnrecordedBlock(AuditReader reader) {
        OptionalLong prunedUntilMillis = Streams.stream(reader.readAccessLog(AccessAuditQuery.newBuilder()
                        .addKinds(AccessKind.ACCESS_KIND_PRUNE)
                        .build()))
                .mapToLong(AccessRecord::getPrunedUntilMillis)
                .max();
        if (!reader.getFailedNodeIds().isEmpty()) {
            return "it may have left: cannot read the audit log of " + String.join(", ", reader.getFailedNodeIds());
        }
        return prunedUntilMillis.isEmpty()
                ? "no gateway has sent it"
                : "it may have left before " + Instant.ofEpochMilli(prunedUntilMillis.getAsLong())
                        + ": see the exported audit log";
    }
}
