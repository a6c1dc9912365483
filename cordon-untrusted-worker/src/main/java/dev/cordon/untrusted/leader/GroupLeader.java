package dev.cordon.untrusted.leader;

import com.google.common.collect.Collections2;
import com.google.common.collect.Lists;
import dev.cordon.protocol.ProtocolVersion;
import dev.cordon.protocol.group.Attempt;
import dev.cordon.protocol.group.AttemptFinished;
import dev.cordon.protocol.group.BlockSources;
import dev.cordon.protocol.group.MemberCommand;
import dev.cordon.protocol.group.MemberEvent;
import dev.cordon.protocol.link.Appointment;
import dev.cordon.protocol.link.AttemptCounts;
import dev.cordon.protocol.link.BlockIds;
import dev.cordon.protocol.link.BlockImport;
import dev.cordon.protocol.link.CodeDecoder;
import dev.cordon.protocol.link.EpochBytes;
import dev.cordon.protocol.link.FailedTask;
import dev.cordon.protocol.link.GroupMembers;
import dev.cordon.protocol.link.LeaderCommand;
import dev.cordon.protocol.link.LeaderEvent;
import dev.cordon.protocol.link.LeaderStatus;
import dev.cordon.protocol.link.LinkLimits;
import dev.cordon.protocol.link.MemberEpochBytes;
import dev.cordon.protocol.link.ResultFrame;
import dev.cordon.protocol.link.WorkerGroup;
import dev.cordon.protocol.transport.NodeProcess;
import dev.cordon.protocol.transport.StreamSender;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.protocol.untrusted.UntrustedCode;
import dev.cordon.protocol.untrusted.UntrustedJobSlice;
import dev.cordon.protocol.untrusted.UntrustedTask;
import dev.cordon.protocol.untrusted.UntrustedTaskResult;
import dev.cordon.untrusted.member.EpochFence;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Leads a group for one epoch. One thread owns all state; the package's methods post events to it. */
final class GroupLeader implements EpochFence.Session {
    private static final Logger LOGGER = LoggerFactory.getLogger(GroupLeader.class);
    private static final Duration TICK_INTERVAL = Duration.ofMillis(125);
    private static final int TICKS_PER_STATUS = 2;
    private static final int TICKS_PER_HEARTBEAT = 4;
    private static final Duration SUSPICION_TIMEOUT = Duration.ofMillis(1500);
    private static final Duration MEMBER_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration GATEWAY_TIMEOUT = Duration.ofSeconds(8);

    private final Transport transport;

    private final Map<Integer, WorkerGroup> allGroups = new HashMap<>();
    private final long epoch;
    private final StreamSender<LeaderEvent> gateway;
    private final ScheduledThreadPoolExecutor thread = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().daemon().name("group-leader").factory(), new ThreadPoolExecutor.DiscardPolicy());
    private final TaskDispatcher dispatcher;
    private final ReplicaPlanner replicas;
    private final ResultQueue results = new ResultQueue();
    private final MergeUnits units = new MergeUnits();
    private final CodeDecoder decoder = new CodeDecoder();
    private final Map<Long, UntrustedCode> codeByJob = new HashMap<>();
    private final Map<Integer, MemberConnection> connections = new HashMap<>();
    /** Whether each block is now present, for the changes that the gateway has not been told. */
    private final Map<String, Boolean> inventoryChanges = new LinkedHashMap<>();

    /** For each uploaded block that is being replicated, the members that received it. */
    private final Map<String, Long> receiversByBlock = new HashMap<>();

    private final List<Long> cancelledUploadNumbers = new ArrayList<>();

    /** For each cancellation that the gateway awaits, the members that have yet to acknowledge it. */
    private final Map<Long, Long> pendingMembersByUpload = new HashMap<>();

    private WorkerGroup group;
    private long excludedMembers;
    private long incompatibleMembers;
    private long tickCount;
    private long lastTickNanos = System.nanoTime();
    private volatile long lastGatewayMessageNanos = System.nanoTime();
    private volatile boolean ended;

    GroupLeader(Transport transport, Appointment appointment, StreamSender<LeaderEvent> gateway) {
        this.transport = transport;
        appointment.getGroupsList().forEach(this::storeGroup);
        this.group = Objects.requireNonNull(allGroups.get(appointment.getGroup()));
        this.epoch = appointment.getEpoch();
        this.gateway = gateway;
        Decisions decisions = new Decisions();
        long repairDelayNanos = TimeUnit.MILLISECONDS.toNanos(appointment.getRepairDelayMillis());
        this.replicas = new ReplicaPlanner(System::nanoTime, group.getAllMembers(), repairDelayNanos, decisions);
        this.dispatcher = new TaskDispatcher(System::nanoTime, replicas::findHolders, decisions);
    }

    void start() {
        LOGGER.info("Leading group {} in epoch {}", group.number(), epoch);
        thread.scheduleWithFixedDelay(
                NodeProcess.reportFailures(() -> runEvent(this::tick)),
                0,
                TICK_INTERVAL.toMillis(),
                TimeUnit.MILLISECONDS);
    }

    @Override
    public long getEpoch() {
        return epoch;
    }

    @Override
    public boolean hasEnded() {
        return ended;
    }

    @Override
    public synchronized void end() {
        if (ended) {
            return;
        }
        ended = true;
        thread.execute(() -> {
            LOGGER.info("No longer leading in epoch {}", epoch);
            Status status = Status.ABORTED.withDescription("The worker no longer leads in epoch " + epoch);
            gateway.fail(status);
            results.close(status);
            connections.values().forEach(MemberConnection::close);
            thread.shutdownNow();
        });
    }

    void onCommand(LeaderCommand command) {
        onGatewayMessage();
        post(() -> applyCommand(command));
    }

    void onGatewayMessage() {
        lastGatewayMessageNanos = System.nanoTime();
    }

    void addResultStream(StreamSender<ResultFrame> stream) {
        post(() -> results.addStream(stream));
    }

    void onResultStreamReady() {
        post(results::sendFrames);
    }

    private void post(Runnable event) {
        thread.execute(() -> runEvent(event));
    }

    private void runEvent(Runnable event) {
        if (ended) {
            return;
        }
        try {
            event.run();
            sendInventoryChanges();
        } catch (RuntimeException | Error e) {
            LOGGER.error("The leader failed, and steps down", e);
            end();
        }
    }

    private void applyCommand(LeaderCommand command) {
        switch (command.getCommandCase()) {
            case HEARTBEAT -> {}
            case DEFINE_JOB -> {
                releaseJob(command.getDefineJob().getJobId());
                codeByJob.put(command.getDefineJob().getJobId(), decoder.decode(command.getDefineJob()));
            }
            case RELEASE_JOB_ID -> releaseJob(command.getReleaseJobId());
            case TASK -> {
                replicas.recordUse(command.getTask().getSanitizedId());
                dispatcher.submitTask(units.addHolders(command.getTask()));
            }
            case CANCEL_TASK_ID -> {
                dispatcher.cancelTask(command.getCancelTaskId());
                results.removeResult(command.getCancelTaskId());
            }
            case EXCLUDE_WORKER_ID -> {
                int member = group.findIndex(command.getExcludeWorkerId());
                if (member >= 0) {
                    excludedMembers |= MemberSets.of(member);
                    dispatcher.removeMember(member);
                }
            }
            case REMOVE_BLOCKS ->
                command.getRemoveBlocks().getSanitizedIdsList().forEach(replicas::removeBlock);
            case CANCEL_UPLOAD_NUMBER -> cancelUpload(command.getCancelUploadNumber());
            case IMPORT_BLOCK -> importBlock(command.getImportBlock());
            case UPDATE_GROUP -> updateGroup(command.getUpdateGroup());
            case APPOINTMENT, COMMAND_NOT_SET -> end();
        }
    }

    private WorkerGroup storeGroup(GroupMembers message) {
        WorkerGroup stored = WorkerGroup.fromMessage(message);
        allGroups.put(stored.number(), stored);
        transport.setGroupMembers(stored.number(), stored.listWorkers());
        return stored;
    }

    private void updateGroup(GroupMembers message) {
        WorkerGroup updated = storeGroup(message);
        connections
                .values()
                .forEach(member -> member.send(MemberCommand.newBuilder().setUpdateGroup(message)));
        if (updated.number() == group.number()) {
            long removedMembers = group.findRemovedMembers(updated);
            MemberSets.toList(removedMembers).stream()
                    .map(connections::get)
                    .filter(Objects::nonNull)
                    .forEach(this::disconnect);
            excludedMembers &= ~removedMembers;
            group = updated;
            replicas.setAllMembers(updated.getAllMembers());
        }
    }

    private void cancelUpload(long uploadNumber) {
        cancelledUploadNumbers.add(uploadNumber);
        connections
                .values()
                .forEach(member -> member.send(MemberCommand.newBuilder().setCancelUploadNumber(uploadNumber)));
        pendingMembersByUpload.put(uploadNumber, replicas.getLiveMembers());
        acknowledgeCancellations();
    }

    /** Answers the cancellations that wait for no live member. */
    private void acknowledgeCancellations() {
        pendingMembersByUpload.replaceAll((_, members) -> members & replicas.getLiveMembers());
        for (long uploadNumber : List.copyOf(pendingMembersByUpload.keySet())) {
            if (pendingMembersByUpload.remove(uploadNumber, 0L)) {
                sendToGateway(LeaderEvent.newBuilder().setCancelledUploadNumber(uploadNumber));
            }
        }
    }

    /** An unknown source group fails the import. */
    private void importBlock(BlockImport request) {
        String blockId = request.getSanitizedId();
        WorkerGroup source = allGroups.get(request.getSourceGroup());
        List<String> sourceIds = source == null
                ? List.of()
                : listWorkerIds(
                        source,
                        ReplicaOwners.chooseOwners(blockId, request.getSourceMembers() & source.getAllMembers()));
        replicas.startImport(blockId).ifPresent(member -> sendCopyCommand(member, blockId, sourceIds));
    }

    private void sendCopyCommand(int member, String blockId, List<String> sourceIds) {
        sendToMember(
                member,
                MemberCommand.newBuilder()
                        .setCopyBlock(BlockSources.newBuilder()
                                .setSanitizedId(blockId)
                                .addAllSourceWorkerIds(sourceIds)));
    }

    private void sendToMember(int member, MemberCommand.Builder command) {
        MemberConnection connection = connections.get(member);
        if (connection != null) {
            connection.send(command);
        }
    }

    private static List<String> listWorkerIds(WorkerGroup group, long members) {
        return MemberSets.toList(members).stream().map(group::getMemberId).toList();
    }

    private void releaseJob(long jobId) {
        if (codeByJob.remove(jobId) != null) {
            dispatcher.releaseJob(jobId);
            units.releaseJob(jobId);
            connections.values().forEach(connection -> connection.releaseJob(jobId));
        }
    }

    private void onMemberEvent(MemberConnection connection, MemberEvent event) {
        int member = connection.getIndex();
        if (connections.get(member) != connection) {
            return;
        }
        if (event.hasHello() && event.getHello().getProtocolVersion() != ProtocolVersion.CURRENT) {
            LOGGER.warn(
                    "Member {}",
                    ProtocolVersion.describeMismatch(
                            group.getMemberId(member), event.getHello().getProtocolVersion()));
            incompatibleMembers |= MemberSets.of(member);
        }
        if (MemberSets.contains(incompatibleMembers, member)) {
            return;
        }
        switch (event.getEventCase()) {
            case HELLO -> {
                for (EpochBytes bytes : event.getHello().getEndedEpochsList()) {
                    sendToGateway(LeaderEvent.newBuilder()
                            .setEndedEpoch(MemberEpochBytes.newBuilder()
                                    .setMemberIndex(member)
                                    .setBytes(bytes)));
                }
                replicas.addMember(member, event.getHello().getSanitizedIdsList());
                if (!MemberSets.contains(excludedMembers, member)) {
                    int threadCount = event.getHello().getThreadCount();
                    dispatcher.addMember(member, Math.clamp(threadCount, 1, LinkLimits.MAX_THREADS_PER_WORKER));
                }
            }
            case ATTEMPT_FINISHED -> {
                AttemptFinished finished = event.getAttemptFinished();
                dispatcher.onAttemptFinished(
                        member, finished.getAttemptId(), finished.hasResult() ? finished.getResult() : null);
            }
            case ADDED_BLOCK_ID -> replicas.onReplicaAdded(member, event.getAddedBlockId());
            case REMOVED_BLOCK_ID -> replicas.onReplicaRemoved(member, event.getRemovedBlockId());
            case COPY_FAILED_BLOCK_ID -> replicas.onCopyFailed(member, event.getCopyFailedBlockId());
            case UPLOADED_BLOCK_ID -> {
                receiversByBlock.merge(
                        event.getUploadedBlockId(), MemberSets.of(member), (first, second) -> first | second);
                replicas.stageUpload(member, event.getUploadedBlockId());
            }
            case CANCELLED_UPLOAD_NUMBER -> {
                pendingMembersByUpload.computeIfPresent(
                        event.getCancelledUploadNumber(), (_, members) -> members & ~MemberSets.of(member));
                acknowledgeCancellations();
            }
            case HEARTBEAT, EVENT_NOT_SET -> {}
        }
    }

    private void disconnect(MemberConnection connection) {
        int member = connection.getIndex();
        if (connections.remove(member, connection)) {
            incompatibleMembers &= ~MemberSets.of(member);
            connection.close();
            if (MemberSets.contains(replicas.getLiveMembers(), member)) {
                LOGGER.info("Member {} is gone", group.getMemberId(member));
                replicas.removeMember(member);
                acknowledgeCancellations();
            }
            dispatcher.removeMember(member);
        }
    }

    private void tick() {
        long nowNanos = System.nanoTime();
        if (nowNanos - lastTickNanos > SUSPICION_TIMEOUT.toNanos() / 2) {
            // This process was paused, so the silence says nothing about the members.
            connections.values().forEach(MemberConnection::resetSilence);
        }
        lastTickNanos = nowNanos;
        if (nowNanos - lastGatewayMessageNanos > GATEWAY_TIMEOUT.toNanos()) {
            end();
            LOGGER.warn("The gateway was silent for {} s in epoch {}", GATEWAY_TIMEOUT.toSeconds(), epoch);
            return;
        }
        for (MemberConnection connection : List.copyOf(connections.values())) {
            long silenceNanos = connection.getSilenceNanos();
            if (silenceNanos > MEMBER_TIMEOUT.toNanos()) {
                disconnect(connection);
            } else {
                dispatcher.setSuspected(connection.getIndex(), silenceNanos > SUSPICION_TIMEOUT.toNanos());
            }
        }
        if (tickCount % TICKS_PER_HEARTBEAT == 0) {
            connections
                    .values()
                    .forEach(member -> member.send(MemberCommand.newBuilder().setHeartbeat(true)));
            group.streamIndexes().forEach(member -> connections.computeIfAbsent(member, this::connect));
        }
        dispatcher.tick();
        replicas.tick();
        if (tickCount++ % TICKS_PER_STATUS == 1) {
            sendToGateway(LeaderEvent.newBuilder()
                    .setStatus(LeaderStatus.newBuilder()
                            .setLiveMembers(replicas.getLiveMembers())
                            .setIncompatibleMembers(incompatibleMembers)
                            .setUnwritableMembers(findMembers(MemberConnection::hasDiskFault))
                            .setMembersWithUnlistedCopies(findMembers(MemberConnection::hasUnlistedCopies))
                            .setThreadCount(dispatcher.getThreadCount())
                            .setResultBytes(results.getResultBytes())));
        }
    }

    private long findMembers(Predicate<MemberConnection> isSelected) {
        return connections.values().stream()
                .filter(isSelected)
                .mapToLong(connection -> MemberSets.of(connection.getIndex()))
                .reduce(0, (first, second) -> first | second);
    }

    private MemberConnection connect(int member) {
        return new MemberConnection(
                member,
                transport.getChannel(group.getMemberId(member)),
                MemberCommand.newBuilder()
                        .setEpoch(epoch)
                        .addAllCancelledUploadNumbers(cancelledUploadNumbers)
                        .addAllGroups(Collections2.transform(allGroups.values(), WorkerGroup::toMessage)),
                (connection, event) -> post(() -> onMemberEvent(connection, event)),
                connection -> post(() -> disconnect(connection)));
    }

    private void sendToGateway(LeaderEvent.Builder event) {
        sendInventoryChanges();
        gateway.send(event.build());
    }

    private void sendInventoryChanges() {
        List<String> added = new ArrayList<>();
        List<String> removed = new ArrayList<>();
        inventoryChanges.forEach((blockId, present) -> (present ? added : removed).add(blockId));
        inventoryChanges.clear();
        for (List<String> blockIds : Lists.partition(added, LinkLimits.MAX_BLOCK_IDS_PER_MESSAGE)) {
            gateway.send(LeaderEvent.newBuilder()
                    .setBlocksAdded(BlockIds.newBuilder().addAllSanitizedIds(blockIds))
                    .build());
        }
        for (List<String> blockIds : Lists.partition(removed, LinkLimits.MAX_BLOCK_IDS_PER_MESSAGE)) {
            gateway.send(LeaderEvent.newBuilder()
                    .setBlocksRemoved(BlockIds.newBuilder().addAllSanitizedIds(blockIds))
                    .build());
        }
    }

    /** Turns the decisions of the two state machines into messages. */
    private final class Decisions implements TaskDispatcher.Output, ReplicaPlanner.Output {
        @Override
        public void startAttempt(int member, long attemptId, UntrustedTask task, long sourceMembers) {
            replicas.recordReader(member, task.getSanitizedId());
            MemberConnection connection = connections.get(member);
            for (UntrustedJobSlice slice : task.getJobsList()) {
                UntrustedCode code = codeByJob.get(slice.getJobId());
                if (connection != null && code != null) {
                    connection.defineJobOnce(slice.getJobId(), code);
                }
            }
            sendToMember(
                    member,
                    MemberCommand.newBuilder()
                            .setStartAttempt(Attempt.newBuilder()
                                    .setAttemptId(attemptId)
                                    .setTask(task)
                                    .addAllSourceWorkerIds(listWorkerIds(group, sourceMembers))));
        }

        @Override
        public void cancelAttempt(int member, long attemptId) {
            sendToMember(member, MemberCommand.newBuilder().setCancelAttemptId(attemptId));
        }

        @Override
        public void finishTask(int member, UntrustedTaskResult result, AttemptCounts attempts) {
            results.addResult(member, result, attempts);
        }

        @Override
        public void failTask(long taskId, AttemptCounts attempts) {
            sendToGateway(LeaderEvent.newBuilder()
                    .setTaskFailed(FailedTask.newBuilder().setTaskId(taskId).setAttempts(attempts)));
        }

        @Override
        public void copyBlock(int member, String blockId, long sourceMembers) {
            sendCopyCommand(member, blockId, listWorkerIds(group, sourceMembers));
        }

        @Override
        public void removeReplica(int member, String blockId) {
            sendToMember(member, MemberCommand.newBuilder().setRemoveBlockId(blockId));
        }

        @Override
        public void announceBlock(String blockId) {
            recordChange(blockId, true);
        }

        @Override
        public void withdrawBlock(String blockId) {
            recordChange(blockId, false);
        }

        private void recordChange(String blockId, boolean present) {
            inventoryChanges.put(blockId, present);
            if (receiversByBlock.remove(blockId) instanceof Long receivers) {
                MemberCommand.Builder answer = present
                        ? MemberCommand.newBuilder().setReplicatedBlockId(blockId)
                        : MemberCommand.newBuilder().setUnreplicatedBlockId(blockId);
                MemberSets.toList(receivers).forEach(member -> sendToMember(member, answer));
            }
        }
    }
}
