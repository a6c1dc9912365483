package dev.cordon.coordinator.untrusted;

import dev.cordon.coordinator.untrusted.GroupState.Attachment;
import dev.cordon.protocol.link.LinkLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The attachments that ended with open uploads, while a worker may still store what the network delivers of them. */
final class EndedAttachments {
    private record Entry(int groupNumber, Attachment attachment, long endNanos) {}

    private final List<Entry> entries = new ArrayList<>();

    void addAttachment(int groupNumber, Attachment attachment, long nowNanos) {
        if (attachment.uploads.hasUpload(_ -> true)) {
            entries.add(new Entry(groupNumber, attachment, nowNanos));
        }
    }

    /** {@code liveMembers} follow a later epoch, so they refuse the uploads of the ended ones. */
    void onGroupStatus(int groupNumber, long liveMembers) {
        entries.removeIf(entry ->
                entry.groupNumber() == groupNumber && (entry.attachment().followingMembers & ~liveMembers) == 0);
    }

    void removeExpired(long nowNanos) {
        entries.removeIf(entry -> nowNanos - entry.endNanos() >= LinkLimits.EPOCH_TIMEOUT_NANOS);
    }

    Stream<Attachment> streamAttachments() {
        return entries.stream().map(Entry::attachment);
    }
}
