package dev.cordon.storage;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.cordon.protocol.catalog.PathStatus;
import java.util.Comparator;
import java.util.List;

/** Digests of what a path holds. Versions never repeat, so equal digests mean equal content. */
public final class PathDigests {
    public static final String ABSENT = "absent";

    private PathDigests() {}

    /** {@code statuses} is the path's own status, or its listing. */
    public static String computeDigest(List<PathStatus> statuses) {
        Hasher hasher = Hashing.murmur3_128().newHasher();
        statuses.stream()
                .sorted(Comparator.comparing(status -> status.getEntry().getPath()))
                .forEach(status -> hasher.putInt(status.getEntry().getPath().length())
                        .putUnencodedChars(status.getEntry().getPath())
                        .putLong(status.getDirectory() ? -1 : status.getEntry().getVersion()));
        return hasher.hash().toString();
    }
}
