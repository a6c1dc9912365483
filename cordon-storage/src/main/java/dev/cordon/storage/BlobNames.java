package dev.cordon.storage;

import com.google.common.hash.Hashing;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.regex.Pattern;

/**
 * A blob ID is 32 hex digits: 48 bits of creation time on the catalog clock, a 32-bit writer tag and 48 random bits. All blobs
 * of one ingest, one client's stream or one job share a tag, by which a purge finds the unpublished ones.
 */
public final class BlobNames {
    private static final int TIME_DIGIT_COUNT = 12;
    private static final int RANDOM_DIGIT_COUNT = 12;
    private static final int TAG_DIGIT_COUNT = 8;
    private static final Pattern VALID_ID = Pattern.compile("[0-9a-f]{32}");
    private static final SecureRandom RANDOM = new SecureRandom();

    private BlobNames() {}

    public static String createWriterTag() {
        return HexFormat.of().toHexDigits(RANDOM.nextInt());
    }

    public static String computeJobWriterTag(long jobId) {
        return Hashing.murmur3_32_fixed().hashLong(jobId).toString();
    }

    public static String getWriterTag(String blobId) {
        return blobId.substring(TIME_DIGIT_COUNT, TIME_DIGIT_COUNT + TAG_DIGIT_COUNT);
    }

    public static String createId(long createdMillis, String writerTag) {
        return HexFormat.of().toHexDigits(createdMillis, TIME_DIGIT_COUNT)
                + writerTag
                + HexFormat.of().toHexDigits(RANDOM.nextLong(), RANDOM_DIGIT_COUNT);
    }

    public static boolean isValidId(String blobId) {
        return VALID_ID.matcher(blobId).matches();
    }

    public static long getCreatedMillis(String blobId) {
        return HexFormat.fromHexDigitsToLong(blobId, 0, TIME_DIGIT_COUNT);
    }
}
