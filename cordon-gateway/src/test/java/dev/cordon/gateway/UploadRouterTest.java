package dev.cordon.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UploadRouterTest {
    @Test
    void fullLeaderIsSkippedUntilEveryMemberIsFull() {
        UploadRouter group = new UploadRouter(3, 1);
        group.recordFullDisk(0);
        assertThat(group.startUpload(0, 0, 0b111, 0)).isEqualTo(1);
        group.recordFullDisk(1);
        assertThat(group.startUpload(0, 0, 0b111, 0)).isEqualTo(2);
        group.recordFullDisk(2);
        assertThat(group.startUpload(0, 0, 0b111, 0)).isZero();
    }

    private static final long SECOND = 1_000_000_000L;
    private static final int LEADER = 3;
    private static final long LIVE_MEMBERS = 0b11101;

    private final UploadRouter router = new UploadRouter(5, UploadRouter.MIN_MEASURED_BYTES / 4);

    @Test
    void spreadsOverLiveMembersWhileTheMeanRateIsHigh() {
        assertThat(startUploads(0)).containsOnly(LEADER);
        router.endUpload(0, UploadRouter.MIN_MEASURED_BYTES);

        assertThat(startUploads(3 * SECOND)).containsExactly(4, 0, 2, LEADER);
        assertThat(startUploads(5 * SECOND)).containsOnly(LEADER);
    }

    @Test
    void aFailureExcludesTheMemberAndNeedsANewMeasurement() {
        startUploads(0);
        router.endUpload(0, UploadRouter.MIN_MEASURED_BYTES);
        router.avoidMember(4, SECOND);
        router.endUpload(0, UploadRouter.MIN_MEASURED_BYTES);

        assertThat(startUploads(SECOND)).containsOnly(LEADER);
        router.endUpload(SECOND, UploadRouter.MIN_MEASURED_BYTES);
        assertThat(startUploads(2 * SECOND)).containsExactly(0, 2, LEADER, LEADER);
    }

    private List<Integer> startUploads(long nowNanos) {
        return IntStream.range(0, 4)
                .mapToObj(sender -> router.startUpload(sender, LEADER, LIVE_MEMBERS, nowNanos))
                .toList();
    }
}
