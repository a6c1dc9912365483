package dev.cordon.coordinator.untrusted;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.coordinator.UntrustedPool;
import dev.cordon.coordinator.untrusted.PoolCatalog.ExpectedBlock;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.link.BlockIds;
import dev.cordon.protocol.link.LinkLimits;
import dev.cordon.protocol.pool.BlockUpload;
import dev.cordon.protocol.pool.GatewayCommand;
import dev.cordon.protocol.pool.GatewayCommand.CommandCase;
import dev.cordon.protocol.pool.GatewayEvent;
import dev.cordon.protocol.pool.GatewayHeartbeat;
import dev.cordon.protocol.pool.GroupStatus;
import dev.cordon.protocol.pool.PoolMode;
import dev.cordon.protocol.pool.UploadFinished;
import dev.cordon.protocol.task.CheckedTexts;
import dev.cordon.protocol.task.SealedCode;
import dev.cordon.protocol.untrusted.UntrustedJobSlice;
import dev.cordon.protocol.untrusted.UntrustedTask;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the pool sends, cancels and reports as pending when labels or the link's mode change. */
class PoolWithdrawalTest implements UntrustedPool.Listener, PoolState.Clock {
    private static final String GATEWAY = "gateway-1";
    private static final String BLOCK = "%032d".formatted(1);
    private static final long JOB = 7;
    private static final SealedCode CODE = SealedCode.newBuilder()
            .setCheckedTexts(CheckedTexts.newBuilder().addConstants("text"))
            .addTableSanitizedIds(BLOCK)
            .build();

    private final List<GatewayCommand> commands = new ArrayList<>();
    private final List<Long> checkIds = new ArrayList<>();
    private final List<Long> revokedJobIds = new ArrayList<>();
    private final GatewaySession session = new GatewaySession(GATEWAY, commands::add, () -> {});
    private long nowNanos;
    private PoolState state = createState(1, 1);
    private long epoch;

    @BeforeEach
    void startUpload() {
        state.setMode(PoolMode.getDefaultInstance());
        state.openSession(session);
        state.tick();
        epoch = commands.getLast().getEpoch();
        sendEvent(GatewayEvent.newBuilder().setStatus(GroupStatus.newBuilder().setLiveMembers(1)));
        state.tick();
        assertThat(takeCommands()).contains(CommandCase.UPLOAD);
    }

    @Test
    void theUploadOfARemovedBlockIsPendingUntilItsCancellationIsConfirmed() {
        state.onBlocksChanged(List.of(), List.of(BLOCK));

        assertThat(takeCommands()).containsExactly(CommandCase.CANCEL_UPLOADS, CommandCase.REMOVE_BLOCKS);
        assertThat(state.getStatus().getWithdrawingGatewayIdsList()).containsExactly(GATEWAY);
        confirmCancellation();
        assertThat(state.getStatus().getWithdrawingGatewayIdsList()).isEmpty();
    }

    @Test
    void anUploadThatOutlastsAChangeOfTheDictionaryStartsAgain() {
        state.onDictionaryChanged();
        assertThat(state.getStatus().getWithdrawingGatewayIdsList()).containsExactly(GATEWAY);

        advanceClock(OpenUploads.RESTART_DELAY_NANOS);
        assertThat(takeCommands()).containsExactly(CommandCase.CANCEL_UPLOADS);
        confirmCancellation();
        state.tick();

        assertThat(takeCommands()).containsExactly(CommandCase.UPLOAD);
        assertThat(state.getStatus().getWithdrawingGatewayIdsList()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWithdrawnUploadOfABrokenAttachmentIsPendingUntilTheWorkerHasLeftItsEpoch(boolean isAttachedAgain) {
        sendEvent(GatewayEvent.newBuilder().setDetached(true));
        assertThat(state.getStatus().getWithdrawingGatewayIdsList()).isEmpty();

        state.onBlocksChanged(List.of(), List.of(BLOCK));
        advanceClock(OpenUploads.RESTART_DELAY_NANOS);
        epoch = commands.getLast().getEpoch();
        sendEvent(GatewayEvent.newBuilder().setStatus(GroupStatus.getDefaultInstance()));
        assertThat(state.getStatus().getWithdrawingGatewayIdsList()).containsExactly(GATEWAY);

        if (isAttachedAgain) {
            sendEvent(
                    GatewayEvent.newBuilder().setStatus(GroupStatus.newBuilder().setLiveMembers(1)));
        } else {
            advanceClock(LinkLimits.EPOCH_TIMEOUT_NANOS);
        }
        assertThat(state.getStatus().getWithdrawingGatewayIdsList()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"members", "gateway", "timeout"})
    void uploadsOfAnEarlierTermArePendingUntilNoWorkerCanStoreThem(String confirmation) {
        state = createState(2, 2);
        state.setMode(PoolMode.getDefaultInstance());
        state.openSession(session);
        state.tick();
        epoch = commands.getLast().getEpoch();
        sendEvent(GatewayEvent.newBuilder().setStatus(GroupStatus.newBuilder().setLiveMembers(0b01)));
        sendEvent(GatewayEvent.newBuilder().setHeartbeat(GatewayHeartbeat.getDefaultInstance()));
        assertThat(state.getStatus().getHasPredecessorUploads()).isTrue();

        switch (confirmation) {
            case "members" ->
                sendEvent(GatewayEvent.newBuilder()
                        .setStatus(GroupStatus.newBuilder().setLiveMembers(0b11)));
            case "gateway" ->
                sendEvent(GatewayEvent.newBuilder()
                        .setHeartbeat(GatewayHeartbeat.newBuilder().setHasNoAbandonedUploads(true)));
            default -> advanceClock(PredecessorUploads.TIMEOUT_NANOS);
        }
        assertThat(state.getStatus().getHasPredecessorUploads()).isFalse();
    }

    @Test
    void aSilentGatewayConfirmsNeitherACloseNorAWithdrawalUntilItReturns() {
        state.setMode(PoolMode.newBuilder().setLinkClosed(true).build());
        advanceClock(PoolState.SESSION_TIMEOUT_NANOS + 1);
        assertThat(state.listSendingGateways()).containsExactly(GATEWAY);
        assertThat(state.getStatus().getUnconfirmedGatewayIdsList()).isEmpty();

        state.onBlocksChanged(List.of(), List.of(BLOCK));
        assertThat(state.getStatus().getUnconfirmedGatewayIdsList()).containsExactly(GATEWAY);

        state.openSession(new GatewaySession(GATEWAY, commands::add, () -> {}));
        assertThat(state.listSendingGateways()).isEmpty();
        assertThat(state.getStatus().getUnconfirmedGatewayIdsList()).isEmpty();
    }

    @Test
    void codeIsSentOnlyAfterASearchUnderTheLastDictionary() {
        submitTask();
        state.onDictionaryChanged();
        state.onCodeChecked(checkIds.getFirst(), false);
        assertThat(takeCommands()).isEmpty();

        state.onCodeChecked(checkIds.getLast(), false);
        assertThat(takeCommands()).containsExactly(CommandCase.DEFINE_JOB, CommandCase.TASK);
    }

    @Test
    void outdatedCodeIsNeverSent() {
        submitTask();
        state.onCodeChecked(checkIds.getLast(), true);

        assertThat(takeCommands()).containsExactly(CommandCase.TASK);
        assertThat(revokedJobIds).containsExactly(JOB);
    }

    @ParameterizedTest
    @ValueSource(strings = {"value", "table", "timeout"})
    void revokingCodeThatWasSentEndsTheAttachment(String cause) {
        sendEvent(GatewayEvent.newBuilder()
                .setUploadFinished(UploadFinished.newBuilder().setSanitizedId(BLOCK)));
        submitTask();
        state.onCodeChecked(checkIds.getLast(), false);
        state.onDictionaryChanged();

        switch (cause) {
            case "value" -> state.onCodeChecked(checkIds.getLast(), true);
            case "table" -> state.onBlocksChanged(List.of(), List.of(BLOCK));
            default -> {
                session.lastMessageNanos += JobCodes.RECHECK_TIMEOUT_NANOS;
                advanceClock(JobCodes.RECHECK_TIMEOUT_NANOS);
            }
        }

        assertThat(revokedJobIds).containsExactly(JOB);
        assertThat(takeCommands()).contains(CommandCase.DETACH, CommandCase.RELEASE_JOB_ID);
        assertThat(state.getStatus().getWithdrawingGatewayIdsList()).containsExactly(GATEWAY);
        sendEvent(GatewayEvent.newBuilder().setDetached(true));
        assertThat(state.getStatus().getWithdrawingGatewayIdsList()).isEmpty();
    }

    @Test
    void aRemovalIsPendingUntilTheGroupSaysWhichMembersItStillHas() {
        BlockIds.Builder block = BlockIds.newBuilder().addSanitizedIds(BLOCK);
        sendEvent(GatewayEvent.newBuilder()
                .setUploadFinished(UploadFinished.newBuilder().setSanitizedId(BLOCK)));
        sendEvent(GatewayEvent.newBuilder().setBlocksAdded(block));
        state.onBlocksChanged(List.of(), List.of(BLOCK));

        sendEvent(GatewayEvent.newBuilder().setBlocksRemoved(block));
        assertThat(state.getStatus().getWorkers(0).getRemovingBlocks()).isTrue();

        sendEvent(GatewayEvent.newBuilder().setStatus(GroupStatus.newBuilder().setLiveMembers(1)));
        assertThat(state.getStatus().getWorkers(0).getRemovingBlocks()).isFalse();
    }

    private PoolState createState(long term, int workerCount) {
        return new PoolState(
                term,
                List.of(PoolStateTest.createGroup(0, workerCount)),
                List.of(GATEWAY),
                List.of(new ExpectedBlock(BLOCK, 1000)),
                id -> BlockUpload.newBuilder()
                        .setBlock(Block.newBuilder().setSanitizedId(id))
                        .build(),
                _ -> 0,
                (checkId, _) -> checkIds.add(checkId),
                this,
                this);
    }

    private void submitTask() {
        state.defineJob(JOB, CODE);
        state.submitTask(
                0,
                UntrustedTask.newBuilder()
                        .setTaskId(1)
                        .addJobs(UntrustedJobSlice.newBuilder().setJobId(JOB))
                        .build());
    }

    private void confirmCancellation() {
        sendEvent(GatewayEvent.newBuilder()
                .setUploadsCancelled(BlockIds.newBuilder().addSanitizedIds(BLOCK)));
    }

    private void sendEvent(GatewayEvent.Builder event) {
        state.onGatewayEvent(session, event.setEpoch(epoch).build());
    }

    private void advanceClock(long nanos) {
        nowNanos += nanos;
        state.tick();
    }

    private List<CommandCase> takeCommands() {
        List<CommandCase> taken =
                commands.stream().map(GatewayCommand::getCommandCase).toList();
        commands.clear();
        return taken;
    }

    @Override
    public long getNanos() {
        return nowNanos;
    }

    @Override
    public long getCurrentMillis() {
        return PoolState.RESUME_GRACE.toMillis();
    }

    @Override
    public void onCodeRevoked(long jobId) {
        revokedJobIds.add(jobId);
    }

    @Override
    public void onGroupStatus(int group, int threadCount, long backlogBytes) {}

    @Override
    public void onGroupLost(int group) {}

    @Override
    public void onResidencyChanged() {}

    @Override
    public void onTaskFinished(UntrustedPool.TaskResult result) {}

    @Override
    public void onTaskFailed(long taskId) {}

    @Override
    public void onExtraAttempts(long taskId, int speculativeCount, int failedCount) {}

    @Override
    public void onLinkBytes(long jobId, long bytesToUntrusted, long bytesToTrusted) {}
}
