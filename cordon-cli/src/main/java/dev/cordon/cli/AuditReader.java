package dev.cordon.cli;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.cordon.protocol.audit.AccessAuditQuery;
import dev.cordon.protocol.audit.AccessAuditServiceGrpc;
import dev.cordon.protocol.audit.AccessRecord;
import dev.cordon.protocol.audit.LinkAuditQuery;
import dev.cordon.protocol.audit.LinkAuditRecord;
import dev.cordon.protocol.audit.LinkAuditServiceGrpc;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.transport.ClusterMembers;
import dev.cordon.protocol.transport.ClusterUnavailableException;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.storage.CatalogClient;
import io.grpc.Channel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads one audit log from every node that holds a part of it, oldest first and with each record once. */
final class AuditReader {
    private final Transport transport;
    private final Map<String, StatusRuntimeException> failures = new TreeMap<>();
    private final Map<String, Long> recordCounts = new TreeMap<>();
    private @Nullable IOException catalogFailure;

    AuditReader(Transport transport) {
        this.transport = transport;
    }

    Iterator<LinkAuditRecord> readLinkLog(LinkAuditQuery query) {
        return mergeLogs(
                Stream.of(Role.GATEWAY, Role.COORDINATOR),
                channel -> LinkAuditServiceGrpc.newBlockingStub(channel).readLinkAudit(query),
                LinkAuditRecord::getTimeMillis,
                LinkAuditRecord::getRecordId);
    }

    Iterator<AccessRecord> readAccessLog(AccessAuditQuery query) {
        return mergeLogs(
                Stream.of(Role.COORDINATOR),
                channel -> AccessAuditServiceGrpc.newBlockingStub(channel).readAccessAudit(query),
                AccessRecord::getTimeMillis,
                AccessRecord::getRecordId);
    }

    /** The sanitized blocks that the catalog has at or below {@code path}. {@link #checkComplete} reports a failure. */
    Set<String> listSanitizedIds(String path) {
        try {
            return new CatalogClient(transport.getCoordinator()).listSanitizedIds(path);
        } catch (IOException e) {
            catalogFailure = e;
            return Set.of();
        }
    }

    /** The nodes whose logs ended early. */
    Set<String> getFailedNodeIds() {
        return failures.keySet();
    }

    /** The number of records that each node sent, copies included. */
    Map<String, Long> getRecordCounts() {
        return recordCounts;
    }

    /** Disregards the damage of a log if it is the only failure, since each record is on two hosts. Returns that node's ID. */
    Optional<String> acceptSingleDamage() {
        Optional<String> nodeId = failures.keySet().stream()
                .filter(id -> failures.size() == 1
                        && recordCounts.size() > 1
                        && Status.fromThrowable(failures.get(id)).getCode() == Status.Code.DATA_LOSS)
                .findFirst();
        nodeId.ifPresent(failures::remove);
        return nodeId;
    }

    void checkComplete() throws IOException {
        if (!failures.isEmpty()) {
            StatusRuntimeException cause = failures.values().iterator().next();
            String message = "The output may be incomplete: cannot read the log of "
                    + String.join(", ", failures.keySet()) + " (" + cause.getMessage() + ")";
            throw cause.getStatus().getCode() == Status.Code.UNAVAILABLE
                    ? new ClusterUnavailableException(message, cause)
                    : new IOException(message);
        }
        if (catalogFailure != null) {
            String message =
                    "The output may be incomplete: cannot read the catalog (" + catalogFailure.getMessage() + ")";
            throw catalogFailure instanceof ClusterUnavailableException
                    ? new ClusterUnavailableException(message, catalogFailure)
                    : new IOException(message, catalogFailure);
        }
        ClusterMembers.checkKnown(transport, Role.GATEWAY, Role.COORDINATOR);
    }

    private <T> Iterator<T> mergeLogs(
            Stream<Role> roles,
            Function<Channel, Iterator<T>> readLog,
            ToLongFunction<T> getTimeMillis,
            ToLongFunction<T> getRecordId) {
        List<Iterator<T>> logs = roles.flatMap(role -> transport.getConfig().getMembers(role).stream())
                .map(node -> trackLog(readLog.apply(transport.getChannel(node.id())), node.id()))
                .toList();
        RangeSet<Long> seenIds = TreeRangeSet.create();
        return Iterators.filter(Iterators.mergeSorted(logs, Comparator.comparingLong(getTimeMillis)), record -> {
            long id = getRecordId.applyAsLong(record);
            boolean isNew = !seenIds.contains(id);
            seenIds.add(Range.closedOpen(id, id + 1));
            return isNew;
        });
    }

    private <T> Iterator<T> trackLog(Iterator<T> records, String nodeId) {
        recordCounts.putIfAbsent(nodeId, 0L);
        return new AbstractIterator<>() {
            @Override
            protected @Nullable T computeNext() {
                try {
                    if (records.hasNext()) {
                        recordCounts.merge(nodeId, 1L, Long::sum);
                        return records.next();
                    }
                } catch (StatusRuntimeException e) {
                    failures.put(nodeId, e);
                }
                return endOfData();
            }
        };
    }
}
