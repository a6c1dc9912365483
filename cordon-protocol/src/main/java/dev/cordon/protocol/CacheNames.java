package dev.cordon.protocol;

import com.google.common.hash.Hashing;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.task.JobPlan;
import java.util.List;

/** The names by which the scheduler and the trusted workers refer to cached map results. */
public final class CacheNames {
    private CacheNames() {}

    /** Returns the name of the results of the plan's blocks, which a restart may change; empty when they are not cached. */
    public static String getCacheName(JobPlan plan) {
        return plan.getCacheKey().isEmpty() || !MapStrategy.of(plan).mapsBlocks()
                ? ""
                : plan.getCacheKey()
                        + (MapStrategy.of(plan).getBlockPlan().getRewriteMapper() ? "-rewritten" : "-unmodified")
                        + (plan.getReducerDecomposed() ? "-combined" : "-ordered");
    }

    /** As {@link #getCacheName}, for the results of the plan's splits. */
    public static String getSplitCacheName(JobPlan plan) {
        return plan.getSplitCacheKey().isEmpty()
                ? ""
                : plan.getSplitCacheKey()
                        + (plan.hasReplay() ? "-replayed" : "-whole")
                        + (plan.getReducerDecomposed() ? "-combined" : "-ordered");
    }

    /** Names a file's content and table. A relabeling under the same policy changes neither. */
    public static String describeContent(FileEntry file) {
        return file.hasTable() && !file.getContentHash().isEmpty()
                ? List.of(
                                file.getContentHash(),
                                file.getTable().getPolicyHash(),
                                file.getTable().getEncoding())
                        .toString()
                : List.of(file.getVersion()).toString();
    }

    public static long hashSplit(FileEntry file, long start) {
        return Hashing.murmur3_128()
                .newHasher()
                .putUnencodedChars(describeContent(file))
                .putUnencodedChars(file.getPath())
                .putLong(start)
                .hash()
                .asLong();
    }

    /** Names an original block by its {@code blob_id}. */
    public static long hashBlockId(String id) {
        return Hashing.murmur3_128().hashUnencodedChars(id).asLong();
    }

    /** Equal for blocks that the untrusted pool cannot tell apart. */
    public static long hashSanitized(String sanitizedId, String blobId) {
        return hashBlockId(sanitizedId.isEmpty() ? blobId : sanitizedId);
    }
}
