package dev.cordon.bench.chaos;

import com.google.common.net.InetAddresses;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cordon.local.LocalCluster;
import dev.cordon.protocol.node.Member;
import dev.cordon.protocol.node.NodeConfig;
import dev.cordon.protocol.node.Pool;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Relays the connections between trusted nodes, so that any pair can be cut. The nodes know each other by name, and each has
 * its own hosts file, in which the other names resolve to a loopback address of its relays. Clients connect directly.
 */
public final class TrustedNetwork implements Closeable {
    private static final String HOSTS_FILE = "hosts";
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
    private static final int BUFFER_BYTES = 64 << 10;
    private static final int BACKLOG = 256;

    /** One direction between two nodes, whichever of them has dialed. */
    public record Direction(String senderId, String receiverId) {}

    private final LocalCluster cluster;
    private final List<Member> members;
    private final List<ServerSocket> listeners = new ArrayList<>();
    private volatile Set<Direction> cutDirections = Set.of();

    /** Rewrites the configurations of the nodes, which must not run yet. */
    public TrustedNetwork(LocalCluster cluster) throws IOException {
        this.cluster = cluster;
        members = cluster.getConfig().members().stream()
                .filter(member -> member.pool() == Pool.TRUSTED)
                .toList();
        for (Member source : members) {
            // Local clusters use the lower half of 127.0.0.0/8.
            InetAddress relayAddress = InetAddresses.fromInteger(
                    127 << 24 | 1 << 23 | ThreadLocalRandom.current().nextInt(1 << 22));
            List<String> hosts = new ArrayList<>(
                    List.of("127.0.0.1 localhost " + InetAddress.getLocalHost().getHostName()));
            for (Member target : members) {
                hosts.add((target.equals(source) ? source.host() : relayAddress.getHostAddress()) + " "
                        + target.getTlsName());
                for (int port : List.of(target.port(), target.raftPort())) {
                    if (port != 0 && !target.equals(source)) {
                        startRelay(new ServerSocket(port, BACKLOG, relayAddress), source, target);
                    }
                }
            }
            Path directory = cluster.getNodeDirectory(source.id());
            Files.write(directory.resolve(HOSTS_FILE), hosts);
            replaceAddressesByNames(directory.resolve(NodeConfig.CONFIG_FILE));
        }
    }

    List<String> listNodeIds() {
        return members.stream().map(Member::id).toList();
    }

    public void configureProcess(String nodeId, ProcessBuilder process) {
        if (listNodeIds().contains(nodeId)) {
            process.environment()
                    .put(
                            "JDK_JAVA_OPTIONS",
                            "\"-Djdk.net.hosts.file="
                                    + cluster.getNodeDirectory(nodeId).resolve(HOSTS_FILE) + "\"");
        }
    }

    /** Replaces the previous cut. As with lost packets, the senders notice nothing, and their bytes arrive after the cut. */
    public void setCut(Set<Direction> directions) {
        cutDirections = directions;
    }

    @Override
    public void close() throws IOException {
        setCut(Set.of());
        for (ServerSocket listener : listeners) {
            listener.close();
        }
    }

    private void replaceAddressesByNames(Path configFile) throws IOException {
        String text = Files.readString(configFile);
        for (Member member : members) {
            String key = "member." + member.id() + ".host=";
            text = text.replace(key + member.host(), key + member.getTlsName());
        }
        Files.writeString(configFile, text);
    }

    private void startRelay(ServerSocket listener, Member source, Member target) {
        listeners.add(listener);
        Thread.startVirtualThread(() -> {
            try {
                while (true) {
                    Socket accepted = listener.accept();
                    Thread.startVirtualThread(() -> relayConnection(accepted, source, target));
                }
            } catch (IOException e) {
                // The network is closed.
            }
        });
    }

    private void relayConnection(Socket accepted, Member source, Member target) {
        Direction forward = new Direction(source.id(), target.id());
        try (accepted) {
            waitWhileCut(forward);
            try (Socket dialed = new Socket(target.host(), accepted.getLocalPort())) {
                CompletableFuture.anyOf(
                                startCopying(accepted, dialed, forward),
                                startCopying(dialed, accepted, new Direction(target.id(), source.id())))
                        .join();
            }
        } catch (IOException e) {
            // The target is down, and its caller sees the connection end.
        }
    }

    private CompletableFuture<?> startCopying(Socket sender, Socket receiver, Direction direction) {
        return CompletableFuture.runAsync(
                () -> {
                    byte[] buffer = new byte[BUFFER_BYTES];
                    try {
                        receiver.setTcpNoDelay(true);
                        for (int count; (count = sender.getInputStream().read(buffer)) >= 0; ) {
                            waitWhileCut(direction);
                            receiver.getOutputStream().write(buffer, 0, count);
                        }
                    } catch (IOException e) {
                        // A reset ends the connection as its end of file does.
                    }
                    waitWhileCut(direction);
                },
                Thread::startVirtualThread);
    }

    private void waitWhileCut(Direction direction) {
        while (cutDirections.contains(direction)) {
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        }
    }
}
