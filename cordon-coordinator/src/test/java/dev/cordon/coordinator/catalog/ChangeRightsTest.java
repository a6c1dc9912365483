package dev.cordon.coordinator.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.protocol.catalog.Change;
import dev.cordon.protocol.catalog.ChangeDictionary;
import dev.cordon.protocol.catalog.DeclareIngest;
import dev.cordon.protocol.catalog.Delete;
import dev.cordon.protocol.catalog.MakeDirectory;
import dev.cordon.protocol.catalog.Publish;
import dev.cordon.protocol.catalog.Rename;
import dev.cordon.protocol.catalog.SetAttributes;
import dev.cordon.protocol.catalog.SetModifiedTime;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.node.Role;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChangeRightsTest {
    private static final long JOB_ID = 7;

    @ParameterizedTest
    @CsvSource({
        "/data/file, true, true",
        "/.cordon-notes, true, true",
        "/.cordon/recovery-7/1/part, true, true",
        "/.cordon/recovery-70/1/part, false, true",
        "/.cordon/jars/a.jar, false, true",
        "/.cordon/runs/night/incomplete, false, true",
        "/.cordon/dictionary, false, false",
        "/.cordon/dictionary/state/allowed/word, false, false",
        "/.cordon/dictionary/approved/hash/job.jar, false, false",
        "/.cordon/approved/hash, false, false",
        "/.cordon/suspended/hash, false, false",
        "/.cordon/revoked-words/word, false, false"
    })
    void eachKindOfChangeNeedsTheRightToItsPaths(String path, boolean isAllowedForTask, boolean isAllowedForAnalyst) {
        FileEntry file = FileEntry.newBuilder().setPath(path).build();
        List<Change.Builder> changes = List.of(
                Change.newBuilder().setPublish(Publish.newBuilder().addFiles(file)),
                Change.newBuilder().setPublish(Publish.newBuilder().setReplacedDirectory(path)),
                Change.newBuilder().setDeclareIngest(DeclareIngest.newBuilder().addFiles(file)),
                Change.newBuilder().setMakeDirectory(MakeDirectory.newBuilder().setPath(path)),
                Change.newBuilder().setDelete(Delete.newBuilder().setPath(path)),
                Change.newBuilder().setSetAttributes(SetAttributes.newBuilder().setPath(path)),
                Change.newBuilder()
                        .setSetModifiedTime(SetModifiedTime.newBuilder().setPath(path)),
                Change.newBuilder()
                        .setRename(Rename.newBuilder().setSource(path).setTarget("/other")),
                Change.newBuilder()
                        .setRename(Rename.newBuilder().setSource("/other").setTarget(path)));

        assertThat(changes)
                .allMatch(change -> isAllowed(Role.ANALYST, change) == isAllowedForAnalyst)
                .allMatch(change -> isAllowed(Role.TRUSTED_WORKER, change.setJobId(JOB_ID)) == isAllowedForTask);
    }

    @Test
    void onlyTheEngineChangesTheDictionary() {
        FileEntry.Builder file = FileEntry.newBuilder().setPath("/.cordon/dictionary/contents/hash/segment");
        Change.Builder plainFile =
                Change.newBuilder().setPublish(Publish.newBuilder().addFiles(file));
        Change.Builder segment =
                Change.newBuilder().setPublish(Publish.newBuilder().addFiles(file.setContentHash("hash")));
        Change.Builder allowance = Change.newBuilder()
                .setChangeDictionary(ChangeDictionary.newBuilder().addAllowedWords("word"));

        assertThat(isAllowed(Role.TRUSTED_WORKER, plainFile)).isFalse();
        assertThat(isAllowed(Role.TRUSTED_WORKER, segment)).isTrue();
        assertThat(isAllowed(Role.TRUSTED_WORKER, segment.setJobId(JOB_ID))).isFalse();
        assertThat(isAllowed(Role.ADMINISTRATOR, allowance)).isTrue();
        assertThat(isAllowed(Role.TRUSTED_WORKER, allowance.setJobId(JOB_ID))).isFalse();
        assertThat(isAllowed(
                        Role.ADMINISTRATOR,
                        Change.newBuilder()
                                .setMakeDirectory(MakeDirectory.newBuilder().setPath(file.getPath()))))
                .isFalse();
    }

    private static boolean isAllowed(Role role, Change.Builder change) {
        try {
            ChangeRights.validateChange(role, change.build());
            return true;
        } catch (StatusRuntimeException e) {
            assertThat(e.getStatus().getCode()).isEqualTo(Status.Code.PERMISSION_DENIED);
            return false;
        }
    }
}
