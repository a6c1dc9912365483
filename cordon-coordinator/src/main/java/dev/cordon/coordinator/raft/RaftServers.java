package dev.cordon.coordinator.raft;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.net.HostAndPort;
import dev.cordon.protocol.node.Member;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.transport.Credentials;
import dev.cordon.protocol.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.security.TlsConf;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Every Ratis setting. */
final class RaftServers {
    static final RaftGroupId GROUP_ID = RaftGroupId.valueOf(UUID.fromString("636f7264-6f6e-4000-8000-000000000001"));
    static final int MAXIMUM_RECORD_BYTES = 32 << 20;
    static final int SEGMENT_BYTES = 1 << 20;

    private static final int RECORD_OVERHEAD_BYTES = 1 << 16;
    static final SizeInBytes MAXIMUM_ENTRY_SIZE = SizeInBytes.valueOf(MAXIMUM_RECORD_BYTES + RECORD_OVERHEAD_BYTES);

    /** Frees the connections that a peer gave up during a partition. */
    private static final int KEEPALIVE_SECONDS = 30;

    private RaftServers() {}

    static RaftServer createServer(
            Transport transport, Path directory, CatalogStateMachine stateMachine, RaftMessageFilter filter)
            throws IOException {
        // Ratis uses these only until its log names the voters.
        List<RaftPeer> peers = createPeers(transport.getConfig().getMembers(Role.COORDINATOR));
        Credentials credentials = transport.getCredentials();
        Parameters parameters = new Parameters();
        GrpcConfigKeys.TLS.setConf(
                parameters,
                GrpcTlsConfig.newBuilder()
                        .setPrivateKey(new TlsConf.PrivateKeyConf(credentials.getPrivateKey()))
                        .setKeyCertificates(new TlsConf.CertificatesConf(List.of(credentials.getCertificate())))
                        .setTrustManager(credentials.createTrustManager(Set.of(Role.COORDINATOR)))
                        .setMutualTls(true)
                        .setProtocols("TLSv1.3")
                        .build());
        GrpcConfigKeys.Server.setServicesCustomizer(
                parameters,
                (builder, _) -> builder.intercept(filter)
                        .intercept(new RevocationFilter(credentials))
                        .keepAliveTime(KEEPALIVE_SECONDS, SECONDS));
        Member self = transport.getConfig().getSelf();
        return RaftServer.newBuilder()
                .setServerId(RaftPeerId.valueOf(self.id()))
                .setGroup(RaftGroup.valueOf(GROUP_ID, peers))
                .setStateMachine(stateMachine)
                .setProperties(createProperties(self, directory))
                .setParameters(parameters)
                .setOption(RaftStorage.StartupOption.RECOVER)
                .build();
    }

    static List<RaftPeer> createPeers(List<Member> coordinators) {
        return coordinators.stream()
                .map(member -> RaftPeer.newBuilder()
                        .setId(member.id())
                        .setAddress(HostAndPort.fromParts(member.host(), member.raftPort())
                                .toString())
                        .build())
                .toList();
    }

    private static RaftProperties createProperties(Member self, Path directory) {
        RaftProperties properties = new RaftProperties();
        RaftServerConfigKeys.setStorageDir(properties, List.of(directory.toFile()));
        GrpcConfigKeys.Server.setHost(properties, self.host());
        GrpcConfigKeys.Server.setPort(properties, self.raftPort());
        GrpcConfigKeys.Server.setWorkerGroupSize(properties, 1);
        GrpcConfigKeys.Client.setWorkerGroupSize(properties, 1);

        // A leader lease would trust clocks across a pause, so LeadershipCheck asks a majority for each read.
        RaftServerConfigKeys.Read.setOption(properties, RaftServerConfigKeys.Read.Option.LINEARIZABLE);
        RaftServerConfigKeys.Read.setTimeout(properties, TimeDuration.valueOf(5, SECONDS));

        RaftServerConfigKeys.Rpc.setTimeoutMin(properties, TimeDuration.valueOf(1_000, MILLISECONDS));
        RaftServerConfigKeys.Rpc.setTimeoutMax(properties, TimeDuration.valueOf(1_800, MILLISECONDS));
        RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(properties, TimeDuration.valueOf(300, MILLISECONDS));
        RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(properties, TimeDuration.valueOf(900, MILLISECONDS));
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, TimeDuration.valueOf(2, SECONDS));
        // By default, a pause of one minute closes the server.
        RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(36_500, DAYS));
        // By default, the delay between attempts to reach a dead member grows to five seconds.
        RaftServerConfigKeys.Log.Appender.setRetryPolicy(properties, "1ms,10, 300ms,1000000000");

        RaftServerConfigKeys.Log.Appender.setBufferByteLimit(properties, MAXIMUM_ENTRY_SIZE);
        RaftServerConfigKeys.Log.setWriteBufferSize(
                properties, SizeInBytes.valueOf(MAXIMUM_ENTRY_SIZE.getSize() + RECORD_OVERHEAD_BYTES));
        RaftServerConfigKeys.Log.setSegmentSizeMax(properties, SizeInBytes.valueOf(SEGMENT_BYTES));
        RaftServerConfigKeys.Log.setPreallocatedSize(properties, SizeInBytes.valueOf(SEGMENT_BYTES));
        // Commit-index entries would double the number of fsyncs; a new leader commits its predecessors' entries
        // anyway.
        RaftServerConfigKeys.Log.setLogMetadataEnabled(properties, false);
        // VoterSynchronizer needs each batch in the log when Ratis returns from its request.
        RaftServerConfigKeys.Log.setAppendEntriesComposeEnabled(properties, false);
        RaftServerConfigKeys.Log.setPurgeUptoSnapshotIndex(properties, true);
        RaftServerConfigKeys.Log.setPurgeGap(properties, 1);
        RaftServerConfigKeys.Snapshot.setRetentionFileNum(properties, 1);
        return properties;
    }
}
