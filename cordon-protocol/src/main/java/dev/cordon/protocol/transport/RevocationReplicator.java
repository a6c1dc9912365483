package dev.cordon.protocol.transport;

import com.google.protobuf.ByteString;
import dev.cordon.protocol.node.Member;
import dev.cordon.protocol.node.NodeConfig;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.revocation.ListRevocationsRequest;
import dev.cordon.protocol.revocation.RevocationServiceGrpc;
import dev.cordon.protocol.revocation.Revocations;
import io.grpc.StatusException;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds every coordinator's revocations to a trusted node's, and stores the union, so that neither an old disk nor an old
 * {@code revoked.txt} readmits a certificate. The set only grows, so it needs no order and no quorum. Only coordinators are
 * believed, since job code on a worker could otherwise revoke every certificate.
 */
final class RevocationReplicator extends RevocationServiceGrpc.RevocationServiceImplBase implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RevocationReplicator.class);
    private static final long POLL_PERIOD_MILLIS = 1_000;
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

    private final Transport transport;
    private final RevocationList revocations;
    private final Path file;
    private final ScheduledExecutorService executor;
    private int storedCount;
    private boolean hasWarned;

    RevocationReplicator(Transport transport) {
        this.transport = transport;
        revocations = transport.getCredentials().getRevocations();
        file = transport.getConfig().directory().resolve(NodeConfig.KNOWN_REVOCATIONS_FILE);
        // Neither a silent coordinator nor a stalled disk delays the other polls.
        executor = Executors.newScheduledThreadPool(
                transport.getConfig().getMembers(Role.COORDINATOR).size() + 1,
                Thread.ofPlatform().daemon().name("revocations").factory());
    }

    void start() {
        try {
            List<BigInteger> stored = Files.exists(file) ? RevocationList.readSerialNumbers(file) : List.of();
            revocations.addSerialNumbers(stored);
            storedCount = stored.size();
        } catch (IOException e) {
            LOG.warn("Cannot read {}, so the coordinators' revocations replace it: {}", file, e.toString());
        }
        scheduleTask(this::storeRevocations);
        for (Member coordinator : transport.getConfig().getMembers(Role.COORDINATOR)) {
            if (!coordinator.id().equals(transport.getConfig().id())) {
                scheduleTask(() -> fetchRevocations(coordinator.id()));
            }
        }
    }

    private void scheduleTask(Runnable task) {
        var unused = executor.scheduleWithFixedDelay(
                NodeProcess.retryAfterOutOfMemory(task), 0, POLL_PERIOD_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void fetchRevocations(String coordinatorId) {
        try {
            Revocations response = RevocationServiceGrpc.newBlockingV2Stub(transport.getChannel(coordinatorId))
                    .withDeadlineAfter(CALL_TIMEOUT)
                    .listRevocations(ListRevocationsRequest.newBuilder()
                            .setKnownFingerprint(computeFingerprint(revocations.listSerialNumbers()))
                            .build());
            revocations.addSerialNumbers(response.getSerialNumbersList().stream()
                    .map(number -> new BigInteger(number.toByteArray()))
                    .toList());
        } catch (StatusException e) {
            LOG.debug("Cannot fetch the revocations of {}: {}", coordinatorId, e.getMessage());
        }
    }

    private void storeRevocations() {
        Set<BigInteger> numbers = revocations.listSerialNumbers();
        if (numbers.size() == storedCount) {
            return;
        }
        Path temporaryFile = Path.of(file + ".tmp");
        try {
            Files.write(
                    temporaryFile,
                    numbers.stream().map(number -> number.toString(16)).toList(),
                    StandardOpenOption.CREATE,
                    StandardOpenOption.TRUNCATE_EXISTING,
                    StandardOpenOption.DSYNC);
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
            storedCount = numbers.size();
            hasWarned = false;
        } catch (IOException e) {
            if (!hasWarned) {
                LOG.warn("Cannot write {}: {}", file, e.toString());
            }
            hasWarned = true;
        }
    }

    @Override
    public void listRevocations(ListRevocationsRequest request, StreamObserver<Revocations> response) {
        Set<BigInteger> numbers = revocations.listSerialNumbers();
        Revocations.Builder listed = Revocations.newBuilder();
        if (!computeFingerprint(numbers).equals(request.getKnownFingerprint())) {
            numbers.forEach(number -> listed.addSerialNumbers(ByteString.copyFrom(number.toByteArray())));
        }
        response.onNext(listed.build());
        response.onCompleted();
    }

    private static ByteString computeFingerprint(Set<BigInteger> numbers) {
        return ByteString.copyFrom(
                numbers.stream().reduce(BigInteger.ZERO, BigInteger::xor).toByteArray());
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }
}
