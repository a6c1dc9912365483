package dev.cordon.protocol.transport;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.run.Delegation;
import dev.cordon.protocol.run.Grant;
import io.grpc.Metadata;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.Signature;
import java.security.SignatureException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Set;

/** A user's signed permission for trusted workers to run one batch under that user's name, with an analyst's rights. */
public final class Delegations {
    /** A grant without a version has the same format as version 1. */
    public static final int FORMAT_VERSION = 1;

    static final Metadata.Key<byte[]> HEADER =
            Metadata.Key.of("cordon-delegation-bin", Metadata.BINARY_BYTE_MARSHALLER);

    private static final String ALGORITHM = "SHA256withECDSA";
    /** Distinguishes a grant from whatever else the same key signs. */
    private static final byte[] SIGNATURE_PREFIX = "cordon-grant\0".getBytes(StandardCharsets.US_ASCII);

    private static final Set<Role> GRANTING_ROLES = Set.of(Role.ADMINISTRATOR, Role.ANALYST);
    private static final int MAX_CACHED_COUNT = 256;

    private final Credentials credentials;
    private final Cache<ByteString, Verified> verifiedByDelegation =
            CacheBuilder.newBuilder().maximumSize(MAX_CACHED_COUNT).build();

    /** {@code user} has the serial number of the signer's certificate, so a revocation applies to it. */
    public record Verified(Identity user, Grant grant) {}

    public Delegations(Credentials credentials) {
        this.credentials = credentials;
    }

    public Delegation signGrant(Grant grant) throws IOException {
        try {
            Signature signature = Signature.getInstance(ALGORITHM);
            signature.initSign(credentials.getPrivateKey());
            signature.update(SIGNATURE_PREFIX);
            signature.update(grant.toByteArray());
            return Delegation.newBuilder()
                    .setCertificate(
                            ByteString.copyFrom(credentials.getCertificate().getEncoded()))
                    .setGrant(grant.toByteString())
                    .setSignature(ByteString.copyFrom(signature.sign()))
                    .build();
        } catch (GeneralSecurityException e) {
            throw new IOException("Cannot sign the delegation: " + e.getMessage(), e);
        }
    }

    /** Checks the signer, the signature and the expiry of a serialized {@link Delegation}. The caller checks for a revocation. */
    public Verified verifyDelegation(ByteString delegation) throws GeneralSecurityException {
        Verified verified = verifiedByDelegation.getIfPresent(delegation);
        if (verified == null) {
            try {
                verified = verifySignature(Delegation.parseFrom(delegation));
            } catch (InvalidProtocolBufferException e) {
                throw new SignatureException("The delegation is malformed", e);
            }
            verifiedByDelegation.put(delegation, verified);
        }
        if (System.currentTimeMillis() > verified.grant().getExpiryMillis()) {
            throw new CertificateExpiredException(
                    "The delegation of " + verified.user().id() + " has expired");
        }
        return verified;
    }

    /** Whether a server would accept {@code delegation} now. */
    public boolean isValid(Delegation delegation) {
        try {
            return !credentials.isRevoked(
                    verifyDelegation(delegation.toByteString()).user());
        } catch (GeneralSecurityException e) {
            return false;
        }
    }

    private Verified verifySignature(Delegation delegation)
            throws GeneralSecurityException, InvalidProtocolBufferException {
        if (!(CertificateFactory.getInstance("X.509")
                        .generateCertificate(delegation.getCertificate().newInput())
                instanceof X509Certificate certificate)) {
            throw new CertificateException("The delegation has no certificate");
        }
        credentials.createTrustManager(GRANTING_ROLES).checkClientTrusted(new X509Certificate[] {certificate}, "EC");
        Signature signature = Signature.getInstance(ALGORITHM);
        signature.initVerify(certificate.getPublicKey());
        signature.update(SIGNATURE_PREFIX);
        signature.update(delegation.getGrant().toByteArray());
        if (!signature.verify(delegation.getSignature().toByteArray())) {
            throw new SignatureException("The delegation's signature is wrong");
        }
        Identity signer = Identity.parse(certificate);
        Grant grant = Grant.parseFrom(delegation.getGrant());
        // A later version may restrict the grant by a field that this one would ignore.
        if (grant.getFormatVersion() > FORMAT_VERSION) {
            throw new SignatureException("The delegation has format version " + grant.getFormatVersion()
                    + ", but this release reads up to version " + FORMAT_VERSION);
        }
        return new Verified(new Identity(signer.id(), Role.ANALYST, signer.serialNumber()), grant);
    }
}
