package dev.cordon.provision;

import com.google.common.net.InetAddresses;
import dev.cordon.protocol.node.Member;
import dev.cordon.protocol.node.Role;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/** Assigns IDs and free loopback ports to the nodes of a cluster on one machine. */
public final class LoopbackLayout {
    /**
     * A loopback address made from this process's ID, which has at most 22 bits. A cluster that another process creates
     * therefore cannot take the port of a node that has not started yet, or is down.
     */
    public static final String HOST = InetAddresses.fromInteger(
                    127 << 24 | 1 << 22 | (int) ProcessHandle.current().pid())
            .getHostAddress();

    public static final int MAX_GROUP_SIZE = 64;

    // Below the ephemeral range, which starts at 16,384 on some hosts, so that no outgoing connection takes the
    // port of a node that is down.
    private static final int FIRST_PORT = 10_000;
    private static final int PORT_COUNT = 6_000;

    private static final AtomicInteger PORT_INDEX =
            new AtomicInteger(ThreadLocalRandom.current().nextInt(PORT_COUNT));

    /** Returns members named coordinator-1, gateway-1, trusted-1, untrusted-1 and so on. */
    public List<Member> createMembers(int coordinatorCount, int gatewayCount, int trustedCount, int untrustedCount)
            throws IOException {
        List<Member> members = new ArrayList<>();
        for (int i = 1; i <= coordinatorCount; i++) {
            members.add(new Member("coordinator-" + i, Role.COORDINATOR, HOST, findFreePort(), findFreePort(), 0));
        }
        for (int i = 1; i <= gatewayCount; i++) {
            members.add(new Member("gateway-" + i, Role.GATEWAY, HOST, findFreePort(), 0, 0));
        }
        for (int i = 1; i <= trustedCount; i++) {
            members.add(new Member("trusted-" + i, Role.TRUSTED_WORKER, HOST, findFreePort(), 0, 0));
        }
        int groupCount = Math.ceilDiv(untrustedCount, MAX_GROUP_SIZE);
        for (int i = 1; i <= untrustedCount; i++) {
            int group = (i - 1) * groupCount / untrustedCount;
            members.add(new Member("untrusted-" + i, Role.UNTRUSTED_WORKER, HOST, findFreePort(), 0, group));
        }
        return members;
    }

    /** Returns a port that is free now, and that this process has not returned lately. */
    public int findFreePort() throws IOException {
        for (int attempt = 1; ; attempt++) {
            int port = FIRST_PORT + PORT_INDEX.getAndIncrement() % PORT_COUNT;
            try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getByName(HOST))) {
                return socket.getLocalPort();
            } catch (BindException e) {
                if (attempt == PORT_COUNT) {
                    throw e;
                }
            }
        }
    }
}
