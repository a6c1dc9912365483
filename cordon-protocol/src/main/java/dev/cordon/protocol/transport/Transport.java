package dev.cordon.protocol.transport;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.net.HostAndPort;
import dev.cordon.protocol.node.Member;
import dev.cordon.protocol.node.NodeConfig;
import dev.cordon.protocol.node.Pool;
import dev.cordon.protocol.node.Role;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.HttpConnectProxiedSocketAddress;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.ProxiedSocketAddress;
import io.grpc.Server;
import io.grpc.ServerInterceptors;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.ChannelInboundHandlerAdapter;
import io.grpc.netty.shaded.io.netty.channel.ChannelOption;
import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.group.ChannelGroup;
import io.grpc.netty.shaded.io.netty.channel.group.DefaultChannelGroup;
import io.grpc.netty.shaded.io.netty.channel.nio.NioEventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.socket.SocketChannel;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioServerSocketChannel;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioSocketChannel;
import io.grpc.netty.shaded.io.netty.handler.ssl.ClientAuth;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContextBuilder;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslProvider;
import io.grpc.netty.shaded.io.netty.util.concurrent.EventExecutor;
import io.grpc.netty.shaded.io.netty.util.concurrent.ImmediateEventExecutor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * One process's gRPC servers and channels, all over mutual TLS. Handlers and callbacks run on a cached thread pool
 * and may block. Only gateways and untrusted workers can dial an untrusted worker, and no trusted server completes a
 * handshake with one.
 */
public final class Transport implements AutoCloseable {
    /** The limit on one message to or from an untrusted worker. */
    public static final int MAX_UNTRUSTED_MESSAGE_BYTES = 64 << 20;

    public static final int MAX_TRUSTED_MESSAGE_BYTES = 512 << 20;

    private static final int FLOW_CONTROL_WINDOW_BYTES = 4 << 20;
    private static final int KEEPALIVE_SECONDS = 10;
    /** An untrusted worker's ping waits behind the results in a slow link's queue. Heartbeats show liveness sooner. */
    private static final int LINK_KEEPALIVE_TIMEOUT_SECONDS = 1800;

    private static final int REVOCATION_CHECK_SECONDS = 1;
    private static final int CONNECT_TIMEOUT_MILLIS = 5_000;
    private static final Set<Role> UNTRUSTED_CALLERS = Set.of(Role.GATEWAY, Role.UNTRUSTED_WORKER);
    private static final Set<Role> TRUSTED_CALLERS = EnumSet.complementOf(EnumSet.of(Role.UNTRUSTED_WORKER));

    private final NodeConfig config;
    private final Map<String, Member> membersById = new ConcurrentHashMap<>();
    private final Credentials credentials;
    private final EventLoopGroup eventLoops;
    private final ExecutorService executor = Executors.newCachedThreadPool(createThreadFactory("rpc-"));
    private final Map<Role, SslContext> clientContexts = new ConcurrentHashMap<>();
    private final Map<String, ReconnectingChannel> channels = new ConcurrentHashMap<>();
    private final List<Server> servers = new CopyOnWriteArrayList<>();
    private final List<NioServerSocketChannel> serverSockets = new CopyOnWriteArrayList<>();
    private final ChannelGroup acceptedSockets = new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE);
    private final CoordinatorCaller coordinator;
    private final Incarnation incarnation;
    private Function<MethodDescriptor<?, ?>, Status> availabilityCheck = _ -> Status.OK;
    private volatile @Nullable RevocationReplicator revocationReplicator;

    public Transport(NodeConfig config) throws IOException {
        this.config = config;
        config.members().forEach(member -> membersById.put(member.id(), member));
        credentials = new Credentials(config.directory());
        int eventLoopCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4);
        eventLoops = new NioEventLoopGroup(eventLoopCount, createThreadFactory("network-"));
        // A gateway keeps the catalog's state only for the session with one leader.
        incarnation = new Incarnation(credentials.getIdentity().role() != Role.GATEWAY);
        coordinator = new CoordinatorCaller(
                config.getMembers(Role.COORDINATOR), id -> incarnation.interceptLeaderCalls(getChannel(id)));
    }

    /** Opens the transport of the node or user whose configuration is in {@code directory}. */
    public static Transport open(Path directory) throws IOException {
        return new Transport(NodeConfig.read(directory));
    }

    public NodeConfig getConfig() {
        return config;
    }

    public Credentials getCredentials() {
        return credentials;
    }

    public Incarnation getIncarnation() {
        return incarnation;
    }

    public CoordinatorCaller getCoordinator() {
        return coordinator;
    }

    /**
     * Keeps a trusted node's revocations complete until this transport is closed. Call once, before its server starts.
     * Returns the service with which a coordinator passes them on.
     */
    public GuardedService replicateRevocations() {
        RevocationReplicator replicator = new RevocationReplicator(this);
        revocationReplicator = replicator;
        replicator.start();
        return GuardedService.allow(replicator, Role.COORDINATOR, Role.TRUSTED_WORKER, Role.GATEWAY);
    }

    /**
     * Call before a server starts. While {@code check} returns a failure for a method, its new calls are refused with that
     * status, and its open calls end with it, even if their handlers are blocked.
     */
    public void setAvailabilityCheck(Function<MethodDescriptor<?, ?>, Status> check) {
        availabilityCheck = check;
    }

    /** Serves {@code services} on this node's configured address until the server or the transport is closed. */
    public Server startServer(List<GuardedService> services) throws IOException {
        return startServer(services, _ -> {});
    }

    /** Also passes each accepted socket to {@code onAccept}, before its first byte is read. */
    public Server startServer(List<GuardedService> services, Consumer<SocketChannel> onAccept) throws IOException {
        Member self = config.getSelf();
        Set<Role> callers = self.pool() == Pool.TRUSTED ? TRUSTED_CALLERS : UNTRUSTED_CALLERS;
        SslContextBuilder tls = SslContextBuilder.forServer(credentials.createKeyManager())
                .trustManager(credentials.createTrustManager(callers))
                .clientAuth(ClientAuth.REQUIRE);
        NettyServerBuilder builder = NettyServerBuilder.forAddress(new InetSocketAddress(self.host(), self.port()))
                .sslContext(buildContext(tls))
                .channelFactory(() -> createServerSocket(onAccept))
                .bossEventLoopGroup(eventLoops)
                .workerEventLoopGroup(eventLoops)
                .withOption(ChannelOption.SO_REUSEADDR, true)
                .executor(executor)
                .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
                .maxInboundMessageSize(getMaxMessageBytes(self))
                .keepAliveTime(KEEPALIVE_SECONDS, SECONDS)
                .keepAliveTimeout(
                        self.pool() == Pool.TRUSTED ? KEEPALIVE_SECONDS : LINK_KEEPALIVE_TIMEOUT_SECONDS, SECONDS)
                .permitKeepAliveTime(1, SECONDS)
                .permitKeepAliveWithoutCalls(true);
        OpenCalls openCalls = new OpenCalls(credentials, availabilityCheck);
        for (GuardedService service : services) {
            builder.addService(ServerInterceptors.intercept(
                    service.getDefinition(),
                    incarnation.createServerInterceptor(),
                    new AuthorizationInterceptor(service, credentials, openCalls)));
        }
        Server server = builder.build().start();
        servers.add(server);
        var unused = eventLoops.scheduleWithFixedDelay(
                NodeProcess.retryAfterOutOfMemory(() ->
                        executor.execute(NodeProcess.retryAfterOutOfMemory(openCalls::endRevokedAndUnavailableCalls))),
                REVOCATION_CHECK_SECONDS,
                REVOCATION_CHECK_SECONDS,
                SECONDS);
        return server;
    }

    /** Returns the shared channel to a member. A call on a broken connection starts a new one without backoff. */
    public Channel getChannel(String memberId) {
        Member member = membersById.get(memberId);
        if (member == null) {
            return new UnknownMemberChannel(memberId, executor);
        }
        Channel channel = channels.computeIfAbsent(memberId, _ -> new ReconnectingChannel(openChannel(member)));
        return member.role() == Role.TRUSTED_WORKER ? incarnation.interceptWorkerCalls(channel) : channel;
    }

    /** Makes {@code workers} the members of an untrusted group for {@link #getChannel}, and closes the channels to its others. */
    public synchronized void setGroupMembers(int group, List<Member> workers) {
        Set<String> workerIds = workers.stream().map(Member::id).collect(Collectors.toSet());
        for (Member member : membersById.values()) {
            if (member.pool() == Pool.UNTRUSTED && member.group() == group && !workerIds.contains(member.id())) {
                membersById.remove(member.id());
                if (channels.remove(member.id()) instanceof ReconnectingChannel channel) {
                    channel.delegate.shutdownNow();
                }
            }
        }
        workers.forEach(worker -> membersById.computeIfAbsent(worker.id(), _ -> resolveMember(worker)));
    }

    /** An ID never gets another address, so this node's own configuration of {@code member} has precedence. */
    public Member resolveMember(Member member) {
        return config.findMember(member.id()).orElse(member);
    }

    /** Opens a channel with a TCP connection of its own, which the caller shuts down. */
    public ManagedChannel openChannel(Member member) {
        return createChannelBuilder(member).build();
    }

    /** Returns the builder behind {@link #openChannel}, with TLS, the peer check and the link proxy set. */
    public NettyChannelBuilder createChannelBuilder(Member member) {
        Role ownRole = credentials.getIdentity().role();
        if (member.pool() == Pool.UNTRUSTED && !UNTRUSTED_CALLERS.contains(ownRole)) {
            throw new IllegalArgumentException("Role " + ownRole + " may not dial untrusted node " + member.id());
        }
        return NettyChannelBuilder.forAddress(member.host(), member.port())
                .proxyDetector(target -> findProxy(member))
                .overrideAuthority(member.getTlsName())
                .intercept(credentials.getClientInterceptors())
                .sslContext(clientContexts.computeIfAbsent(member.role(), this::createClientContext))
                .channelType(NioSocketChannel.class, InetSocketAddress.class)
                .eventLoopGroup(eventLoops)
                .withOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .executor(executor)
                .offloadExecutor(executor)
                .disableServiceConfigLookUp()
                .disableRetry()
                .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
                .maxInboundMessageSize(getMaxMessageBytes(member))
                // A connection whose calls timed out would otherwise stay in TCP's backoff until the next call.
                .keepAliveWithoutCalls(member.pool() == Pool.TRUSTED)
                .keepAliveTime(KEEPALIVE_SECONDS, SECONDS)
                .keepAliveTimeout(KEEPALIVE_SECONDS, SECONDS);
    }

    /** Cancels all calls, and returns when the servers' ports are free. */
    @Override
    public void close() {
        if (revocationReplicator instanceof RevocationReplicator replicator) {
            replicator.close();
        }
        servers.forEach(Server::shutdownNow);
        channels.values().forEach(channel -> channel.delegate.shutdownNow());
        try {
            for (Server server : servers) {
                server.awaitTermination(KEEPALIVE_SECONDS, SECONDS);
            }
            for (ReconnectingChannel channel : channels.values()) {
                channel.delegate.awaitTermination(1, SECONDS);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        eventLoops.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
    }

    /** For a process that never closes this transport or its servers: the part that has stopped for good, or null. */
    @Nullable
    String findFailure() {
        for (EventExecutor eventLoop : eventLoops) {
            if (eventLoop.isShuttingDown()) {
                return "A network thread has ended";
            }
        }
        return serverSockets.stream().allMatch(NioServerSocketChannel::isOpen) ? null : "A server socket is closed";
    }

    /** Makes later calls on the shared channels, and to the servers, use new connections. Open calls go on. */
    void replaceConnections() {
        channels.values().forEach(channel -> channel.delegate.enterIdle());
        // gRPC's handler turns the close into an HTTP/2 GOAWAY.
        var unused = acceptedSockets.close();
    }

    private NioServerSocketChannel createServerSocket(Consumer<SocketChannel> onAccept) {
        NioServerSocketChannel listener = new NioServerSocketChannel();
        serverSockets.add(listener);
        listener.pipeline().addFirst(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object socket) {
                onAccept.accept((SocketChannel) socket);
                context.fireChannelRead(socket);
                acceptedSockets.add((SocketChannel) socket);
            }
        });
        return listener;
    }

    private @Nullable ProxiedSocketAddress findProxy(Member member) {
        HostAndPort proxy = config.linkProxy();
        if (proxy == null || member.pool() == Pool.TRUSTED) {
            return null;
        }
        return HttpConnectProxiedSocketAddress.newBuilder()
                .setProxyAddress(new InetSocketAddress(proxy.getHost(), proxy.getPort()))
                .setTargetAddress(InetSocketAddress.createUnresolved(member.host(), member.port()))
                .build();
    }

    private SslContext createClientContext(Role peerRole) {
        try {
            return buildContext(SslContextBuilder.forClient()
                    .keyManager(credentials.createKeyManager())
                    .trustManager(credentials.createTrustManager(Set.of(peerRole))));
        } catch (SSLException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static SslContext buildContext(SslContextBuilder builder) throws SSLException {
        return GrpcSslContexts.configure(builder, SslProvider.OPENSSL)
                .protocols("TLSv1.3")
                .build();
    }

    private static int getMaxMessageBytes(Member server) {
        return server.pool() == Pool.TRUSTED ? MAX_TRUSTED_MESSAGE_BYTES : MAX_UNTRUSTED_MESSAGE_BYTES;
    }

    private static ThreadFactory createThreadFactory(String prefix) {
        // A thread that a call from job code starts must not inherit, and so keep, the job's class loader.
        return Thread.ofPlatform()
                .daemon()
                .inheritInheritableThreadLocals(false)
                .name(prefix, 0)
                .factory();
    }

    /** gRPC's reconnect backoff grows to two minutes, which would delay every recovery. */
    private static final class ReconnectingChannel extends Channel {
        private final ManagedChannel delegate;

        ReconnectingChannel(ManagedChannel delegate) {
            this.delegate = delegate;
        }

        @Override
        public <Q, R> ClientCall<Q, R> newCall(MethodDescriptor<Q, R> method, CallOptions options) {
            if (delegate.getState(false) == ConnectivityState.TRANSIENT_FAILURE) {
                delegate.resetConnectBackoff();
            }
            return delegate.newCall(method, options);
        }

        @Override
        public String authority() {
            return delegate.authority();
        }
    }
}
