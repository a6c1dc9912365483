package dev.cordon.protocol.transport;

import com.google.common.base.Ticker;
import dev.cordon.protocol.node.NodeConfig;
import dev.cordon.protocol.node.Role;
import io.grpc.ClientInterceptor;
import io.grpc.Metadata;
import io.grpc.stub.MetadataUtils;
import io.grpc.util.AdvancedTlsX509KeyManager;
import io.grpc.util.CertificateUtils;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Set;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;

/** The certificate, key, authority and revocation list in a node's or user's directory. */
public final class Credentials {
    private final X509Certificate certificate;
    private final PrivateKey privateKey;
    private final Identity identity;
    private final X509ExtendedTrustManager authority;
    private final RevocationList revocations;
    private final List<ClientInterceptor> clientInterceptors;

    Credentials(Path directory) throws IOException {
        try (InputStream key = Files.newInputStream(directory.resolve(NodeConfig.KEY_FILE))) {
            certificate = readCertificate(directory.resolve(NodeConfig.CERTIFICATE_FILE));
            privateKey = CertificateUtils.getPrivateKey(key);
            identity = Identity.parse(certificate);
            KeyStore anchors = KeyStore.getInstance("JKS");
            anchors.load(null, null);
            anchors.setCertificateEntry("authority", readCertificate(directory.resolve(NodeConfig.AUTHORITY_FILE)));
            TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
            factory.init(anchors);
            authority = (X509ExtendedTrustManager) factory.getTrustManagers()[0];
        } catch (GeneralSecurityException e) {
            throw new IOException("Invalid credentials in " + directory + ": " + e.getMessage(), e);
        }
        revocations = new RevocationList(directory.resolve(NodeConfig.REVOCATION_FILE), Ticker.systemTicker());
        Path delegationFile = directory.resolve(NodeConfig.DELEGATION_FILE);
        if (Files.exists(delegationFile)) {
            Metadata headers = new Metadata();
            headers.put(Delegations.HEADER, Files.readAllBytes(delegationFile));
            clientInterceptors = List.of(MetadataUtils.newAttachHeadersInterceptor(headers));
        } else {
            clientInterceptors = List.of();
        }
    }

    /** They add the delegation, if there is one, to each call. */
    List<ClientInterceptor> getClientInterceptors() {
        return clientInterceptors;
    }

    public static X509Certificate readCertificate(Path file) throws IOException, CertificateException {
        try (InputStream input = Files.newInputStream(file)) {
            X509Certificate[] certificates = CertificateUtils.getX509Certificates(input);
            if (certificates.length == 0) {
                throw new CertificateException(file + " holds no certificate");
            }
            return certificates[0];
        }
    }

    public X509Certificate getCertificate() {
        return certificate;
    }

    public PrivateKey getPrivateKey() {
        return privateKey;
    }

    public Identity getIdentity() {
        return identity;
    }

    /** Given a bare key, Netty would encrypt it into a key store, at the cost of a password derivation. */
    KeyManager createKeyManager() {
        AdvancedTlsX509KeyManager keyManager = new AdvancedTlsX509KeyManager();
        keyManager.updateIdentityCredentials(new X509Certificate[] {certificate}, privateKey);
        return keyManager;
    }

    /** Returns a trust manager that accepts only this cluster's certificates with {@code roles}, but no revoked node's. */
    public X509ExtendedTrustManager createTrustManager(Set<Role> roles) {
        return new RoleTrustManager(Set.copyOf(roles));
    }

    /** Throws {@link java.io.UncheckedIOException} while the revocation list is unreadable. */
    public boolean isRevoked(Identity peer) {
        return revocations.contains(peer.serialNumber());
    }

    RevocationList getRevocations() {
        return revocations;
    }

    private final class RoleTrustManager extends X509ExtendedTrustManager {
        private final Set<Role> roles;

        RoleTrustManager(Set<Role> roles) {
            this.roles = roles;
        }

        private void checkPeer(X509Certificate[] chain) throws CertificateException {
            Identity peer = Identity.parse(chain[0]);
            if (!roles.contains(peer.role())) {
                throw new CertificateException("Role " + peer.role() + " of " + peer.id() + " is not accepted");
            }
            // A failed handshake looks like an outage, so AuthorizationInterceptor refuses a user's calls instead.
            if (!peer.role().isUser() && isRevoked(peer)) {
                throw new CertificateException("The certificate of " + peer.id() + " is revoked");
            }
        }

        @Override
        public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
            authority.checkClientTrusted(chain, type);
            checkPeer(chain);
        }

        @Override
        public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket)
                throws CertificateException {
            authority.checkClientTrusted(chain, type, socket);
            checkPeer(chain);
        }

        @Override
        public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine)
                throws CertificateException {
            authority.checkClientTrusted(chain, type, engine);
            checkPeer(chain);
        }

        @Override
        public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
            authority.checkServerTrusted(chain, type);
            checkPeer(chain);
        }

        @Override
        public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket)
                throws CertificateException {
            authority.checkServerTrusted(chain, type, socket);
            checkPeer(chain);
        }

        @Override
        public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine)
                throws CertificateException {
            authority.checkServerTrusted(chain, type, engine);
            checkPeer(chain);
        }

        @Override
        public X509Certificate[] getAcceptedIssuers() {
            return authority.getAcceptedIssuers();
        }
    }
}
