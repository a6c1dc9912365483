package dev.cordon.coordinator.server;

import com.google.common.base.Ticker;
import dev.cordon.coordinator.CoordinatorContext;
import dev.cordon.coordinator.audit.AccessLog;
import dev.cordon.coordinator.audit.AuditCopyEndpoint;
import dev.cordon.coordinator.audit.WorkerCopies;
import dev.cordon.coordinator.raft.CatalogClock;
import dev.cordon.coordinator.raft.CoordinatorStateEndpoint;
import dev.cordon.coordinator.raft.GroupSupervisor;
import dev.cordon.coordinator.raft.HistoryEndpoint;
import dev.cordon.coordinator.raft.LeaderEndpoint;
import dev.cordon.coordinator.raft.MembershipEndpoint;
import dev.cordon.coordinator.raft.RaftMember;
import dev.cordon.coordinator.raft.ReplicatedCatalog;
import dev.cordon.coordinator.schedule.JobEndpoint;
import dev.cordon.coordinator.schedule.SchedulerThread;
import dev.cordon.coordinator.schedule.TaskEndpoint;
import dev.cordon.coordinator.storage.StorageManager;
import dev.cordon.coordinator.untrusted.CatalogAdapter;
import dev.cordon.coordinator.untrusted.PoolThread;
import dev.cordon.protocol.audit.LinkAuditRecord;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.records.AuditRepair;
import dev.cordon.protocol.records.AuditReplicator;
import dev.cordon.protocol.records.RecordLog;
import dev.cordon.protocol.transport.NodeProcess;
import dev.cordon.protocol.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.function.Predicate;

/** The coordinator process. */
public final class CoordinatorMain {
    private CoordinatorMain() {}

    public static void main(String[] arguments) {
        NodeProcess.run(
                arguments,
                (_, transport) -> startCoordinator(
                        transport,
                        InstantSource.system(),
                        Ticker.systemTicker(),
                        () -> Runtime.getRuntime().halt(1)));
    }

    /**
     * Starts a coordinator in this process, without waiting for a quorum. Closing the context also closes
     * {@code transport}.
     *
     * @param onFailure runs when the coordinator can no longer take part in the group
     */
    public static CoordinatorContext startCoordinator(
            Transport transport, InstantSource wallClock, Ticker ticker, Runnable onFailure) throws IOException {
        return startCoordinator(transport, wallClock, ticker, _ -> true, onFailure);
    }

    /** @param isConnected whether Raft's messages and the probes pass between this coordinator and the one with the given ID */
    public static CoordinatorContext startCoordinator(
            Transport transport,
            InstantSource wallClock,
            Ticker ticker,
            Predicate<String> isConnected,
            Runnable onFailure)
            throws IOException {
        RaftMember member = new RaftMember(transport, ticker, isConnected, onFailure);
        CatalogClock clock = new CatalogClock(member, wallClock, ticker);
        ReplicatedCatalog catalog = new ReplicatedCatalog(member, transport, clock);
        CoordinatorContext context = new CoordinatorContext(transport, catalog);
        context.addService(CoordinatorStateEndpoint.createService(transport, member));
        context.addService(LeaderEndpoint.createService(member, clock));
        context.addService(HistoryEndpoint.createService(member, catalog));
        GroupSupervisor supervisor = new GroupSupervisor(member, catalog);
        context.addService(MembershipEndpoint.createService(transport, member, supervisor));
        Path directory = transport.getConfig().directory();
        AccessLog accessLog = new AccessLog(
                directory,
                AuditReplicator.create(transport),
                new WorkerCopies(
                        transport,
                        () -> catalog.readLocally(
                                state -> state.getRecoverySettings().getPendingAuditIncarnationId())),
                record -> WorkerCopies.addIncarnationId(record, catalog));
        RecordLog<LinkAuditRecord> linkLog = AuditCopyEndpoint.openLinkLog(directory);
        AuditRepair auditRepair = new AuditRepair(transport)
                .addAccessLog(accessLog, Role.COORDINATOR)
                .addLinkLog(linkLog);
        AuditCopyEndpoint.createServices(linkLog, accessLog).forEach(context::addService);
        context.addService(accessLog.createService());
        context.addService(transport.replicateRevocations());
        StorageManager.register(context, catalog, accessLog, () -> Instant.ofEpochMilli(clock.getCatalogMillis()));
        PoolThread pool = CatalogAdapter.register(context);
        SchedulerThread scheduler = new SchedulerThread(
                transport.getConfig().getMembers(Role.TRUSTED_WORKER).size(), catalog, pool);
        catalog.addJobListener(scheduler);
        context.addService(JobEndpoint.createService(catalog, scheduler, accessLog));
        context.addService(TaskEndpoint.createService(scheduler));
        pool.start(scheduler);
        scheduler.start();
        context.addStopAction(scheduler::stop);
        context.addStopAction(member::stop);
        context.addStopAction(auditRepair::close);
        context.startServer();
        auditRepair.start();
        member.start(auditRepair::hasCopied);
        supervisor.start();
        return context;
    }
}
