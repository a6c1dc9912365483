package dev.cordon.trusted.plan;

import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.hash.HashingInputStream;
import com.google.common.io.ByteStreams;
import dev.cordon.analysis.Artifacts;
import java.io.IOException;
import java.io.InputStream;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.zip.ZipException;
import org.apache.commons.io.input.CloseShieldInputStream;
import org.jspecify.annotations.Nullable;

/**
 * A file that an administrator has approved.
 *
 * @param hash its SHA-256
 * @param entryHashes for a jar, the SHA-256 of each version of each entry, by the entry's name
 * @param organizations for a jar, the {@linkplain ApprovedCode#getOrganization organizations} of its classes
 */
public record Approval(String hash, SetMultimap<String, HashCode> entryHashes, Set<String> organizations) {
    public static Approval read(InputStream content) throws IOException {
        HashingInputStream input = new HashingInputStream(Hashing.sha256(), content);
        ImmutableSetMultimap.Builder<String, HashCode> entries = ImmutableSetMultimap.builder();
        try {
            Artifacts.readEntries(
                    CloseShieldInputStream.wrap(input),
                    (name, bytes) -> entries.put(
                            name.replaceFirst("^META-INF/versions/\\d+/", ""),
                            Hashing.sha256().hashBytes(bytes)));
        } catch (ZipException | IllegalArgumentException _) {
            // A model may only start like a zip file. It is still approved as a whole.
        }
        ByteStreams.exhaust(input);
        SetMultimap<String, HashCode> entryHashes = entries.build();
        return new Approval(
                input.hash().toString(),
                entryHashes,
                entryHashes.keySet().stream()
                        .filter(name -> name.endsWith(Artifacts.CLASS_SUFFIX) && !name.equals("module-info.class"))
                        .map(ApprovedCode::getOrganization)
                        .collect(Collectors.toUnmodifiableSet()));
    }

    /** The name must match too, since it leaves with the content. */
    boolean containsEntry(String name, byte[] content) {
        return entryHashes.containsKey(name)
                && entryHashes.containsEntry(name, Hashing.sha256().hashBytes(content));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Approval approval && hash.equals(approval.hash);
    }

    @Override
    public int hashCode() {
        return hash.hashCode();
    }
}
