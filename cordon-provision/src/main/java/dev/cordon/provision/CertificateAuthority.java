package dev.cordon.provision;

import com.google.common.base.Splitter;
import dev.cordon.protocol.node.Member;
import dev.cordon.protocol.node.NodeConfig;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.transport.Credentials;
import dev.cordon.protocol.transport.Identity;
import io.grpc.util.CertificateUtils;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/**
 * A cluster's certificate authority, stored in a directory. It issues ECDSA P-256 certificates, and lists each in {@code
 * issued.txt} as its holder's name, its serial number in hex and its role, separated by spaces. Earlier releases wrote
 * no role.
 */
public final class CertificateAuthority {
    private static final X500Principal ISSUER = new X500Principal("CN=Cordon authority");
    private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(3650);
    private static final Duration CERTIFICATE_VALIDITY = Duration.ofDays(730);
    private static final SecureRandom RANDOM = new SecureRandom();

    private final Path issuedFile;
    private final Path revokedFile;
    private final byte[] certificatePem;
    private final PrivateKey privateKey;

    private CertificateAuthority(Path directory, byte[] certificatePem, PrivateKey privateKey) {
        issuedFile = directory.resolve("issued.txt");
        revokedFile = directory.resolve(NodeConfig.REVOCATION_FILE);
        this.certificatePem = certificatePem;
        this.privateKey = privateKey;
    }

    /** Reads the authority in {@code directory}, and creates it first when there is none. */
    public static CertificateAuthority open(Path directory) throws IOException {
        Path certificateFile = directory.resolve(NodeConfig.CERTIFICATE_FILE);
        if (!Files.exists(certificateFile)) {
            KeyPair keys = generateKeys();
            X509v3CertificateBuilder builder = createBuilder(ISSUER, createSerialNumber(), keys, AUTHORITY_VALIDITY)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
            writeKeyAndCertificate(directory, keys, builder, keys.getPrivate());
        }
        try (InputStream key = Files.newInputStream(directory.resolve(NodeConfig.KEY_FILE))) {
            byte[] certificate = Credentials.readCertificate(certificateFile).getEncoded();
            return new CertificateAuthority(
                    directory, encodePem("CERTIFICATE", certificate), CertificateUtils.getPrivateKey(key));
        } catch (GeneralSecurityException e) {
            throw new IOException("Invalid certificate authority in " + directory + ": " + e.getMessage(), e);
        }
    }

    /** Writes a new key and certificate for {@code member} into {@code directory}. */
    public void issueNodeCredentials(Member member, Path directory) throws IOException {
        KeyPair keys = generateKeys();
        int hostType = IPAddress.isValid(member.host()) ? GeneralName.iPAddress : GeneralName.dNSName;
        GeneralName[] names = {
            new GeneralName(GeneralName.dNSName, member.getTlsName()), new GeneralName(hostType, member.host())
        };
        X509v3CertificateBuilder builder = createLeafBuilder(
                        member.id(), member.role(), keys, KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth)
                .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
        writeCredentials(directory, keys, builder);
    }

    /** Writes a new key and a client-only certificate into {@code directory}. */
    public void issueUserCredentials(String name, Role role, Path directory) throws IOException {
        KeyPair keys = generateKeys();
        writeCredentials(directory, keys, createLeafBuilder(name, role, keys, KeyPurposeId.id_kp_clientAuth));
    }

    /** Returns the name of every node and user that has ever had a certificate. */
    Set<String> listHolders() throws IOException {
        return readLines(issuedFile).stream()
                .map(line -> line.substring(0, line.indexOf(' ')))
                .collect(Collectors.toSet());
    }

    /** Returns the certificates of {@code name} that are not revoked: each one's role, if recorded, by serial number. */
    Map<String, Optional<Role>> listValidCertificates(String name) throws IOException {
        Set<String> revoked = Set.copyOf(readLines(revokedFile));
        Map<String, Optional<Role>> roles = new LinkedHashMap<>();
        for (String line : readLines(issuedFile)) {
            List<String> fields = Splitter.on(' ').splitToList(line);
            if (fields.getFirst().equals(name) && !revoked.contains(fields.get(1))) {
                roles.put(fields.get(1), fields.stream().skip(2).findFirst().map(Role::valueOf));
            }
        }
        return roles;
    }

    /** Revokes every certificate that has been issued to {@code name}, and returns whether any was valid. */
    boolean revokeCertificates(String name) throws IOException {
        List<String> serialNumbers = List.copyOf(listValidCertificates(name).keySet());
        appendLines(revokedFile, serialNumbers);
        return !serialNumbers.isEmpty();
    }

    boolean isRevoked(BigInteger serialNumber) throws IOException {
        return readLines(revokedFile).contains(serialNumber.toString(16));
    }

    byte[] readRevocationList() throws IOException {
        return Files.exists(revokedFile) ? Files.readAllBytes(revokedFile) : new byte[0];
    }

    private static List<String> readLines(Path file) throws IOException {
        return Files.exists(file) ? Files.readAllLines(file) : List.of();
    }

    private static void appendLines(Path file, List<String> lines) throws IOException {
        Files.write(file, lines, StandardOpenOption.CREATE, StandardOpenOption.APPEND, StandardOpenOption.SYNC);
    }

    private static BigInteger createSerialNumber() {
        return new BigInteger(127, RANDOM);
    }

    private void writeCredentials(Path directory, KeyPair keys, X509v3CertificateBuilder builder) throws IOException {
        writeKeyAndCertificate(directory, keys, builder, privateKey);
        Files.write(directory.resolve(NodeConfig.AUTHORITY_FILE), certificatePem);
    }

    private X509v3CertificateBuilder createLeafBuilder(String id, Role role, KeyPair keys, KeyPurposeId... purposes)
            throws IOException {
        X500Principal subject = Identity.createSubject(id, role);
        BigInteger serialNumber = createSerialNumber();
        appendLines(issuedFile, List.of(id + " " + serialNumber.toString(16) + " " + role.name()));
        return createBuilder(subject, serialNumber, keys, CERTIFICATE_VALIDITY)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes));
    }

    private static X509v3CertificateBuilder createBuilder(
            X500Principal subject, BigInteger serialNumber, KeyPair keys, Duration validity) {
        // A certificate has no start time, so a host whose clock is behind accepts a new one.
        return new JcaX509v3CertificateBuilder(
                ISSUER,
                serialNumber,
                Date.from(Instant.EPOCH),
                Date.from(Instant.now().plus(validity)),
                subject,
                keys.getPublic());
    }

    private static void writeKeyAndCertificate(
            Path directory, KeyPair keys, X509v3CertificateBuilder builder, PrivateKey signingKey) throws IOException {
        byte[] certificate;
        try {
            certificate = builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signingKey))
                    .getEncoded();
        } catch (OperatorCreationException e) {
            throw new IOException("Cannot sign the certificate for " + directory, e);
        }
        SecretFiles.write(
                directory.resolve(NodeConfig.KEY_FILE),
                encodePem("PRIVATE KEY", keys.getPrivate().getEncoded()));
        Files.write(directory.resolve(NodeConfig.CERTIFICATE_FILE), encodePem("CERTIFICATE", certificate));
    }

    private static KeyPair generateKeys() {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"));
            return generator.generateKeyPair();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("ECDSA P-256 is unavailable", e);
        }
    }

    private static byte[] encodePem(String type, byte[] encoded) {
        String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(encoded);
        return ("-----BEGIN " + type + "-----\n" + body + "\n-----END " + type + "-----\n")
                .getBytes(StandardCharsets.US_ASCII);
    }
}
