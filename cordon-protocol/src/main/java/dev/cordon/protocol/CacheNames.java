package dev.cordon.protocol;

import com.google.common.hash.Hashing;
import dev.cordon.protocol.date.DateCondition;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.job.JobSpec;
import dev.cordon.protocol.job.Split;
import dev.cordon.protocol.task.JobPlan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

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

    /** As {@link #hashSplit}, for a split of no single file. */
    public static long hashSerializedSplit(Split split) {
        return Hashing.murmur3_128()
                .hashBytes(split.getSerialized().toByteArray())
                .asLong();
    }

    /** Returns the hash of each submitted setting's value, which is never 0, by the hash of its name. */
    public static Map<Integer, Integer> hashSettings(JobSpec spec) {
        Map<Integer, Integer> hashes = new HashMap<>();
        spec.getSettingsMap()
                .forEach((name, value) -> hashes.merge(name.hashCode(), 2 * value.hashCode() + 1, Math::max));
        return hashes;
    }

    /** {@code settingHashes} are from {@link #hashSettings}. */
    public static boolean matchesSettings(DateCondition condition, Map<Integer, Integer> settingHashes) {
        return condition.getSettingHashesMap().entrySet().stream()
                .allMatch(setting -> setting.getValue().equals(settingHashes.getOrDefault(setting.getKey(), 0)));
    }

    /** Names an original block by its {@code blob_id}. */
    public static long hashBlockId(String id) {
        return Hashing.murmur3_128().hashUnencodedChars(id).asLong();
    }

    /** Equal for blocks that the untrusted pool cannot tell apart, and for a block and each of its remainders. */
    public static long hashSanitized(String withdrawnId, String sanitizedId, String blobId) {
        String storedId = withdrawnId.isEmpty() ? sanitizedId : withdrawnId;
        return hashBlockId(storedId.isEmpty() ? blobId : storedId);
    }
}
