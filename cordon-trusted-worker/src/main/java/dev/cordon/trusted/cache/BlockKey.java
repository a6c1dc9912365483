package dev.cordon.trusted.cache;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.cordon.protocol.CacheNames;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.job.Split;
import java.util.List;

/**
 * Identifies the result of a block or a split under one cache name.
 *
 * @param digest SHA-256 of all that the result depends on and that the name does not cover
 */
public record BlockKey(HashCode digest, long originalHash, long sanitizedHash) {
    /** The string forms of {@code inputs} must be stable across processes. */
    public static BlockKey create(Block block, List<?> inputs) {
        // Blobs are immutable, so their IDs identify the block's content and labels.
        Hasher original = Hashing.sha256().newHasher().putUnencodedChars(block.getBlobId());
        block.getPartsList().forEach(part -> original.putUnencodedChars(part.getBlobId()));
        return new BlockKey(
                digestInputs(original.hash(), inputs),
                CacheNames.hashBlockId(block.getBlobId()),
                CacheNames.hashSanitized(block.getWithdrawnId(), block.getSanitizedId(), block.getBlobId()));
    }

    /** As {@link #create}, for the split of {@code file} at {@code start}. */
    public static BlockKey createForSplit(FileEntry file, long start, List<?> inputs) {
        long hash = CacheNames.hashSplit(file, start);
        // A catalog that is restored from a backup assigns some versions again.
        HashCode content = Hashing.sha256()
                .hashUnencodedChars(List.of(CacheNames.describeContent(file), start, file.getModifiedMillis())
                        .toString());
        return new BlockKey(digestInputs(content, inputs), hash, hash);
    }

    /** As {@link #createForSplit}, for a split of no single file. {@code inputs} must identify it. */
    public static BlockKey createForSerializedSplit(Split split, List<?> inputs) {
        long hash = CacheNames.hashSerializedSplit(split);
        return new BlockKey(digestInputs(HashCode.fromLong(hash), inputs), hash, hash);
    }

    private static HashCode digestInputs(HashCode content, List<?> inputs) {
        Hasher hasher = Hashing.sha256().newHasher().putBytes(content.asBytes());
        inputs.stream()
                .map(String::valueOf)
                .forEach(text -> hasher.putInt(text.length()).putUnencodedChars(text));
        return hasher.hash();
    }
}
