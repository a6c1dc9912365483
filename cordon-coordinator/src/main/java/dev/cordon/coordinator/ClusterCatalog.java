package dev.cordon.coordinator;

import com.google.protobuf.ByteString;
import dev.cordon.protocol.cataloglog.JobLinkBytes;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The catalog as the other parts of a coordinator see it. Futures behave as in {@link JobCatalog}. */
public interface ClusterCatalog extends JobCatalog {
    /** Register before the coordinator starts. */
    void addJobListener(JobCatalog.Listener listener);

    /** Register before the coordinator starts. */
    void addSanitizedBlockListener(SanitizedBlockListener listener);

    /** A source of a released sanitized block. It may be ahead of the listeners. Does not block. */
    Optional<SanitizedBlockListener.SanitizedBlock> findSanitizedBlock(String sanitizedId);

    /** A small replicated value; empty when it was never set. */
    CompletableFuture<ByteString> getSetting(String name);

    /** As {@link #getSetting}, from this coordinator's state. A leader's holds every change of the earlier terms. */
    ByteString getLocalSetting(String name);

    CompletableFuture<Void> putSetting(String name, ByteString value);

    /** Raises the link bytes in the reports of running and ended jobs. */
    CompletableFuture<?> recordLinkBytes(JobLinkBytes bytes);
}
