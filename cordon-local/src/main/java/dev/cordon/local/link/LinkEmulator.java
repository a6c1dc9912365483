package dev.cordon.local.link;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.net.HostAndPort;
import dev.cordon.local.link.LinkState.Direction;
import dev.cordon.protocol.node.Member;
import dev.cordon.protocol.node.NodeConfig;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.transport.NodeProcess;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An HTTP CONNECT proxy to the configured untrusted workers, which throttles, delays, cuts and counts its traffic. */
public final class LinkEmulator implements Closeable {
    private static final int MAX_REQUEST_BYTES = 4_096;
    private static final int TIMEOUT_MILLIS = 10_000;
    /** Loopback buffers grow to megabytes, which would queue seconds of traffic on a slow link. */
    private static final int RECEIVE_BUFFER_BYTES = 256 << 10;

    private final NodeConfig config;
    private final LinkState state;
    private final ServerSocket listener = new ServerSocket();
    private final TokenBucket outboundBucket = new TokenBucket(System.nanoTime());
    private final TokenBucket inboundBucket = new TokenBucket(System.nanoTime());

    /** Listens on the configuration's link proxy address. */
    public LinkEmulator(NodeConfig config) throws IOException {
        this.config = config;
        state = LinkState.open(config.directory());
        HostAndPort address = Objects.requireNonNull(config.linkProxy(), "link_proxy is missing");
        listener.setReuseAddress(true);
        listener.setReceiveBufferSize(RECEIVE_BUFFER_BYTES);
        listener.bind(new InetSocketAddress(address.getHost(), address.getPort()), 1_024);
    }

    public static void main(String[] arguments) throws IOException {
        Path directory = Path.of(arguments[0]);
        try (LinkEmulator emulator = new LinkEmulator(NodeConfig.read(directory))) {
            NodeProcess.markReady(directory);
            emulator.acceptConnections();
        }
    }

    /** Serves until the emulator is closed, and then throws. */
    public void acceptConnections() throws IOException {
        while (true) {
            Socket gateway = listener.accept();
            Thread.ofPlatform().daemon().start(() -> serveConnection(gateway));
        }
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }

    private void serveConnection(Socket gateway) {
        try (gateway;
                Socket worker = new Socket()) {
            gateway.setSoTimeout(TIMEOUT_MILLIS);
            gateway.setTcpNoDelay(true);
            String request = readRequest(gateway.getInputStream());
            byte[] response = ("HTTP/1.1 " + connectWorker(request, worker) + "\r\n\r\n").getBytes(US_ASCII);
            Thread.sleep(state.getRoundTripTime());
            gateway.getOutputStream().write(response);
            state.addAcceptedBytes((long) request.length() + response.length);
            if (worker.isConnected()) {
                gateway.setSoTimeout(0);
                Relay inbound = new Relay(state, Direction.TO_TRUSTED, inboundBucket);
                Thread.ofPlatform().daemon().start(() -> inbound.run(worker, gateway));
                new Relay(state, Direction.TO_UNTRUSTED, outboundBucket).run(gateway, worker);
            }
        } catch (IOException | InterruptedException e) {
            System.err.println("Dropped a connection: " + e);
        }
    }

    /** Returns the HTTP status of the response. */
    private String connectWorker(String request, Socket worker) {
        Member target = findTarget(request);
        if (target == null) {
            return "403 Forbidden";
        }
        if (state.isDown()) {
            return "503 Service Unavailable";
        }
        try {
            worker.setTcpNoDelay(true);
            worker.setReceiveBufferSize(RECEIVE_BUFFER_BYTES);
            worker.connect(new InetSocketAddress(target.host(), target.port()), TIMEOUT_MILLIS);
            return "200 OK";
        } catch (IOException e) {
            return "502 Bad Gateway";
        }
    }

    private @Nullable Member findTarget(String request) {
        return config.getMembers(Role.UNTRUSTED_WORKER).stream()
                .filter(member -> request.startsWith("CONNECT " + member.host() + ":" + member.port() + " "))
                .findFirst()
                .orElse(null);
    }

    /** Reads byte by byte, so that nothing after the header is consumed. */
    private static String readRequest(InputStream input) throws IOException {
        StringBuilder request = new StringBuilder();
        while (request.indexOf("\r\n\r\n", Math.max(0, request.length() - 4)) < 0) {
            int next = input.read();
            if (next < 0 || request.length() == MAX_REQUEST_BYTES) {
                throw new IOException("The request header is incomplete or over " + MAX_REQUEST_BYTES + " bytes");
            }
            request.append((char) next);
        }
        return request.toString();
    }
}
