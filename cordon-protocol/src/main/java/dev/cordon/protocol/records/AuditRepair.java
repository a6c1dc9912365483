package dev.cordon.protocol.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.MessageLite;
import dev.cordon.protocol.audit.AccessAuditQuery;
import dev.cordon.protocol.audit.AccessAuditServiceGrpc;
import dev.cordon.protocol.audit.AccessRecord;
import dev.cordon.protocol.audit.CheckConnectionRequest;
import dev.cordon.protocol.audit.LinkAuditQuery;
import dev.cordon.protocol.audit.LinkAuditRecord;
import dev.cordon.protocol.audit.LinkAuditServiceGrpc;
import dev.cordon.protocol.node.Member;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.transport.Transport;
import io.grpc.Channel;
import io.grpc.Context;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the audit records that a node lacks from the other nodes, once after each start: its disk may be new or old. The
 * file {@code copied-from-NODE_ID} in a log's directory holds the time at which the last complete copy from that node began.
 */
public final class AuditRepair implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(AuditRepair.class);
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(2);
    private static final Duration READ_TIMEOUT = Duration.ofMinutes(30);

    /** Covers records that reached the source late, and clocks that differ. */
    private static final Duration OVERLAP = Duration.ofDays(1);

    private static final int ATTEMPT_COUNT = 3;
    private static final int MAX_SEGMENT_BYTES = 8 << 20;

    private final Transport transport;
    private final List<RepairedLog<?>> logs = new ArrayList<>();
    private final Thread thread =
            Thread.ofPlatform().daemon().name("audit-repair").unstarted(this::repairLogs);
    private volatile boolean hasCopied;

    public AuditRepair(Transport transport) {
        this.transport = transport;
    }

    /** A coordinator holds every gateway's records, and a gateway its own. */
    public AuditRepair addLinkLog(RecordLog<LinkAuditRecord> log) {
        Member self = transport.getConfig().getSelf();
        boolean isGateway = self.role() == Role.GATEWAY;
        logs.add(new RepairedLog<>(
                log,
                listPeerIds(isGateway ? Set.of(Role.COORDINATOR) : Set.of(Role.COORDINATOR, Role.GATEWAY)),
                LinkAuditRecord::getRecordId,
                (channel, sinceMillis) -> LinkAuditServiceGrpc.newBlockingStub(channel)
                        .withDeadlineAfter(READ_TIMEOUT)
                        .readLinkAudit(LinkAuditQuery.newBuilder()
                                .setSinceMillis(sinceMillis)
                                .setGatewayId(isGateway ? self.id() : "")
                                .build())));
        return this;
    }

    public AuditRepair addAccessLog(RecordLog<AccessRecord> log, Role sourceRole) {
        return addAccessLog(log, listPeerIds(Set.of(sourceRole)));
    }

    public AuditRepair addAccessLog(RecordLog<AccessRecord> log, Set<String> sourceIds) {
        logs.add(new RepairedLog<>(
                log,
                new TreeSet<>(sourceIds),
                AccessRecord::getRecordId,
                (channel, sinceMillis) -> AccessAuditServiceGrpc.newBlockingStub(channel)
                        .withDeadlineAfter(READ_TIMEOUT)
                        .readAccessAudit(AccessAuditQuery.newBuilder()
                                .setSinceMillis(sinceMillis)
                                .build())));
        return this;
    }

    public void start() {
        thread.start();
    }

    /** In place of {@link #start}: copies on this thread, and returns the sources that failed in each of a few attempts. */
    public Set<String> copyLogs() {
        try {
            copyFromReachableSources();
            for (int attempt = 1; attempt < ATTEMPT_COUNT && !listPendingIds().isEmpty(); attempt++) {
                Thread.sleep(RETRY_DELAY);
                copyFromReachableSources();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        return listPendingIds();
    }

    /** Whether the logs of all nodes that answered have been copied. The others are copied when they return. */
    public boolean hasCopied() {
        return hasCopied;
    }

    @Override
    public void close() {
        thread.interrupt();
        Uninterruptibles.joinUninterruptibly(thread);
    }

    private Set<String> listPeerIds(Set<Role> roles) {
        return transport.getConfig().members().stream()
                .filter(member -> roles.contains(member.role())
                        && !member.id().equals(transport.getConfig().id()))
                .map(Member::id)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private void repairLogs() {
        try {
            while (true) {
                copyFromReachableSources();
                if (listPendingIds().isEmpty()) {
                    return;
                }
                Thread.sleep(RETRY_DELAY);
            }
        } catch (InterruptedException e) {
            // The node is closing.
        }
    }

    private void copyFromReachableSources() throws InterruptedException {
        Set<String> reachableIds = findReachableSources();
        boolean haveSucceeded = true;
        for (RepairedLog<?> log : logs) {
            haveSucceeded &= log.copyFromSources(reachableIds);
        }
        if (haveSucceeded) {
            hasCopied = true;
        }
    }

    private Set<String> listPendingIds() {
        return logs.stream().flatMap(log -> log.pendingIds.stream()).collect(Collectors.toCollection(TreeSet::new));
    }

    private Set<String> findReachableSources() throws InterruptedException {
        Map<String, Future<?>> checks = new HashMap<>();
        listPendingIds()
                .forEach(id -> checks.put(
                        id,
                        LinkAuditServiceGrpc.newFutureStub(transport.getChannel(id))
                                .withDeadlineAfter(CONNECT_TIMEOUT)
                                .checkConnection(CheckConnectionRequest.getDefaultInstance())));
        Set<String> reachableIds = new HashSet<>();
        for (Map.Entry<String, Future<?>> check : checks.entrySet()) {
            try {
                check.getValue().get();
                reachableIds.add(check.getKey());
            } catch (ExecutionException e) {
                LOGGER.debug("{} does not answer: {}", check.getKey(), e.toString());
            }
        }
        return reachableIds;
    }

    private final class RepairedLog<T extends MessageLite> {
        final Set<String> pendingIds;
        private final RecordLog<T> log;
        private final ToLongFunction<T> getRecordId;
        private final BiFunction<Channel, Long, Iterator<T>> readSince;

        RepairedLog(
                RecordLog<T> log,
                Set<String> sourceIds,
                ToLongFunction<T> getRecordId,
                BiFunction<Channel, Long, Iterator<T>> readSince) {
            this.log = log;
            this.getRecordId = getRecordId;
            this.readSince = readSince;
            pendingIds = sourceIds;
        }

        /** Returns false when this node cannot store a record. A source that fails stays pending. */
        boolean copyFromSources(Set<String> reachableIds) {
            List<String> sourceIds =
                    pendingIds.stream().filter(reachableIds::contains).toList();
            if (sourceIds.isEmpty()) {
                return true;
            }
            RangeSet<Long> heldIds = TreeRangeSet.create();
            boolean isIntact = true;
            try {
                log.readRecords(record -> addRecordId(heldIds, record));
            } catch (IOException e) {
                LOGGER.warn("An audit log is damaged, so all of its records are compared: {}", e.getMessage());
                isIntact = false;
            }
            for (String sourceId : sourceIds) {
                try {
                    copyRecords(sourceId, heldIds, isIntact);
                    pendingIds.remove(sourceId);
                } catch (StatusRuntimeException e) {
                    LOGGER.warn("Cannot read the audit records of {}: {}", sourceId, e.getMessage());
                } catch (IOException e) {
                    LOGGER.warn("Cannot store the audit records of {}: {}", sourceId, e.getMessage());
                    return false;
                }
            }
            return true;
        }

        private void copyRecords(String sourceId, RangeSet<Long> heldIds, boolean isIntact) throws IOException {
            Path timeFile = log.getDirectory().resolve("copied-from-" + sourceId);
            long startMillis = System.currentTimeMillis();
            Long copiedMillis = isIntact && Files.exists(timeFile)
                    ? Longs.tryParse(new String(Files.readAllBytes(timeFile), UTF_8))
                    : null;
            long sinceMillis =
                    copiedMillis == null || copiedMillis > startMillis ? 0 : copiedMillis - OVERLAP.toMillis();
            List<T> segment = new ArrayList<>();
            long segmentBytes = 0;
            // Closing the context ends the call after a failure.
            Context.CancellableContext context = Context.current().withCancellation();
            Context previous = context.attach();
            try {
                for (Iterator<T> records = readSince.apply(transport.getChannel(sourceId), sinceMillis);
                        hasNextRecord(records); ) {
                    T record = records.next();
                    if (!addRecordId(heldIds, record)) {
                        continue;
                    }
                    if (segmentBytes > MAX_SEGMENT_BYTES
                            || (!segment.isEmpty() && getDay(segment.getFirst()) != getDay(record))) {
                        log.addSegment(segment);
                        segment.clear();
                        segmentBytes = 0;
                    }
                    segment.add(record);
                    segmentBytes += record.getSerializedSize();
                }
            } finally {
                context.detachAndCancel(previous, null);
                if (!segment.isEmpty()) {
                    log.addSegment(segment);
                }
            }
            Files.writeString(timeFile, Long.toString(startMillis));
        }

        /** A source reports its damage only after all of its intact records. */
        private boolean hasNextRecord(Iterator<T> records) {
            try {
                return records.hasNext();
            } catch (StatusRuntimeException e) {
                if (e.getStatus().getCode() == Status.Code.DATA_LOSS) {
                    return false;
                }
                throw e;
            }
        }

        /** Returns whether the ID is new. */
        private boolean addRecordId(RangeSet<Long> ids, T record) {
            long id = getRecordId.applyAsLong(record);
            boolean isNew = !ids.contains(id);
            ids.add(Range.closedOpen(id, id + 1));
            return isNew;
        }

        /** Whole segments are pruned, so each holds one day. */
        private long getDay(T record) {
            return TimeUnit.MILLISECONDS.toDays(log.getTimeMillis(record));
        }
    }
}
