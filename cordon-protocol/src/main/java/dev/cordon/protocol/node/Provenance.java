package dev.cordon.protocol.node;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Proves to a gateway that the sanitizer or the code check produced a payload. A seal is the HMAC-SHA256 of the
 * kind's tag byte and the payload's SHA-256. Only trusted workers and gateways hold the key.
 */
public final class Provenance {
    public static final String KEY_FILE = "provenance.key";
    public static final int KEY_BYTES = 32;

    private static final String ALGORITHM = "HmacSHA256";

    /** A seal for one kind is invalid for the other. */
    public enum Kind {
        SANITIZED_BLOCK('B'),
        CODE('C');

        private final byte tag;

        Kind(char tag) {
            this.tag = (byte) tag;
        }
    }

    private final SecretKeySpec key;

    public Provenance(byte[] key) {
        this.key = new SecretKeySpec(key, ALGORITHM);
    }

    public static Provenance read(NodeConfig config) throws IOException {
        Path file = config.directory().resolve(KEY_FILE);
        byte[] key = Files.readAllBytes(file);
        if (key.length != KEY_BYTES) {
            throw new IOException(file + " holds " + key.length + " bytes, expected " + KEY_BYTES);
        }
        return new Provenance(key);
    }

    public ByteString seal(Kind kind, ByteString payload) {
        return sealDigest(kind, computeDigest(payload));
    }

    public ByteString seal(Kind kind, byte[] payload) {
        return seal(kind, UnsafeByteOperations.unsafeWrap(payload));
    }

    public boolean verify(Kind kind, ByteString payload, ByteString seal) {
        return verifyDigest(kind, computeDigest(payload), seal);
    }

    /** As {@link #verify}, for a caller that has the payload's {@link #computeDigest digest}. */
    public boolean verifyDigest(Kind kind, HashCode digest, ByteString seal) {
        return MessageDigest.isEqual(sealDigest(kind, digest).toByteArray(), seal.toByteArray());
    }

    public static HashCode computeDigest(ByteString payload) {
        Hasher hasher = Hashing.sha256().newHasher();
        payload.asReadOnlyByteBufferList().forEach(hasher::putBytes);
        return hasher.hash();
    }

    /** As {@link #seal}, for a caller that has the payload's {@link #computeDigest digest}. */
    public ByteString sealDigest(Kind kind, HashCode digest) {
        try {
            Mac mac = Mac.getInstance(ALGORITHM);
            mac.init(key);
            mac.update(kind.tag);
            return ByteString.copyFrom(mac.doFinal(digest.asBytes()));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(ALGORITHM + " is unavailable", e);
        }
    }
}
