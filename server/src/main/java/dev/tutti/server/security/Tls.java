package dev.tutti.server.security;

import dev.tutti.server.config.ConfigurationException;
import dev.tutti.server.config.SecuritySettings;
import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adds TLS to channels where the settings ask for it, with the certificates last loaded. Thread-safe. */
public final class Tls {
    private static final Logger LOGGER = LoggerFactory.getLogger(Tls.class);

    /** The public-key operations of a handshake take milliseconds, which an event loop cannot spare. */
    private static final Executor HANDSHAKE_EXECUTOR = ForkJoinPool.commonPool();

    private static final List<String> SERVER_PURPOSES =
            List.of(KeyPurposeId.id_kp_serverAuth.getId(), KeyPurposeId.anyExtendedKeyUsage.getId());

    private record Contexts(
            SslContext clientListener,
            SslContext internodeListener,
            SslContext internodeConnector,
            Instant expiry,
            String fingerprint) {}

    private final SecuritySettings settings;
    private final @Nullable NodeCredentials credentials;
    private volatile @Nullable Contexts contexts;

    /** The content of the files when they were last loaded. Refused files are tried again, as they can become valid. */
    private String lastContent = "";

    private String lastFailure = "";

    /** @throws ConfigurationException if the certificates cannot be loaded */
    public Tls(SecuritySettings settings) {
        this.settings = settings;
        Path directory = settings.credentialsDirectory();
        credentials = directory == null ? null : new NodeCredentials(directory);
        try {
            var _ = loadIfChanged(null);
        } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
            throw new ConfigurationException(
                    "cannot load the certificates in security.credentials_directory=" + directory + ": " + e, e);
        }
    }

    /** Uses changed certificate files for new connections. Invalid ones are logged and ignored. Blocks. */
    public synchronized void reloadCertificates(String listenAddress) {
        try {
            if (loadIfChanged(listenAddress)) {
                LOGGER.info("Reloaded the TLS certificates");
            }
            lastFailure = "";
        } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
            if (!e.toString().equals(lastFailure)) {
                lastFailure = e.toString();
                LOGGER.warn(
                        "Keeping the previous TLS certificates, because the new ones are unusable: {}", lastFailure);
            }
        }
    }

    /** Returns when the node's certificate or one of its issuers expires; empty without credentials. */
    public Optional<Instant> getCertificateExpiry() {
        return Optional.ofNullable(contexts).map(Contexts::expiry);
    }

    /** Returns the fingerprint of the certificate that peers see; empty without internode TLS. */
    public Optional<String> findInternodeFingerprint() {
        return Optional.ofNullable(contexts)
                .filter(_ -> settings.internodeTls())
                .map(Contexts::fingerprint);
    }

    /** Returns the fingerprint of the peer's certificate, after the handshake of an internode channel; empty without TLS. */
    public static Optional<String> findPeerFingerprint(Channel channel) {
        SslHandler handler = channel.pipeline().get(SslHandler.class);
        try {
            return handler == null
                    ? Optional.empty()
                    : Optional.of(
                            computeFingerprint(handler.engine().getSession().getPeerCertificates()[0]));
        } catch (SSLPeerUnverifiedException | GeneralSecurityException e) {
            throw new IllegalStateException("an established internode connection has no usable certificate", e);
        }
    }

    private static String computeFingerprint(Certificate certificate) throws GeneralSecurityException {
        return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(certificate.getEncoded()));
    }

    /** Returns the first handler of a channel of the CQL or admin port, or null without client TLS. */
    public @Nullable SslHandler createClientListenerHandler(Channel channel) {
        Contexts current = contexts;
        return current != null && settings.clientTls()
                ? current.clientListener().newHandler(channel.alloc(), HANDSHAKE_EXECUTOR)
                : null;
    }

    public void addClientListenerHandler(Channel channel) {
        SslHandler handler = createClientListenerHandler(channel);
        if (handler != null) {
            channel.pipeline().addFirst(handler);
        }
    }

    public void addInternodeListenerHandler(Channel channel) {
        Contexts current = contexts;
        if (current != null && settings.internodeTls()) {
            channel.pipeline().addFirst(current.internodeListener().newHandler(channel.alloc(), HANDSHAKE_EXECUTOR));
        }
    }

    /** The peer's certificate must name its address. */
    public void addInternodeConnectorHandler(Channel channel, InetSocketAddress peer) {
        Contexts current = contexts;
        if (current != null && settings.internodeTls()) {
            String host = peer.getAddress().getHostAddress();
            channel.pipeline()
                    .addFirst(current.internodeConnector()
                            .newHandler(channel.alloc(), host, peer.getPort(), HANDSHAKE_EXECUTOR));
        }
    }

    /**
     * Returns why the peer of an accepted internode channel is not the node at address. A connection carries requests
     * both ways, so its certificate must pass the checks of {@link #addInternodeConnectorHandler} too.
     */
    public static Optional<String> findCertificateMismatch(Channel channel, String address) {
        SslHandler handler = channel.pipeline().get(SslHandler.class);
        if (handler == null) {
            return Optional.empty();
        }
        try {
            var certificate = (X509Certificate) handler.engine().getSession().getPeerCertificates()[0];
            return findCertificateMismatch(certificate, address);
        } catch (SSLPeerUnverifiedException | CertificateParsingException e) {
            return Optional.of("the certificate of " + address + " is unusable: " + e);
        }
    }

    private static Optional<String> findCertificateMismatch(X509Certificate certificate, String address)
            throws CertificateParsingException {
        List<String> purposes = certificate.getExtendedKeyUsage();
        if (purposes != null && Collections.disjoint(purposes, SERVER_PURPOSES)) {
            return Optional.of("the certificate of " + address + " does not allow server authentication");
        }
        Collection<List<?>> names = certificate.getSubjectAlternativeNames();
        byte[] expected = NetUtil.createByteArrayFromIpAddressString(address);
        boolean isNamed = names != null
                && names.stream()
                        .anyMatch(name -> name.getFirst().equals(GeneralName.iPAddress)
                                && Arrays.equals(
                                        expected, NetUtil.createByteArrayFromIpAddressString((String) name.get(1))));
        return isNamed
                ? Optional.empty()
                : Optional.of("the certificate of " + address + " does not name that IP address");
    }

    /** Only peers require the IP address and authorities; a client may verify a host name, and trust another CA. */
    private void checkRenewedChain(List<X509Certificate> chain, List<X509Certificate> authorities, String address)
            throws IOException, GeneralSecurityException {
        CertificateChains.requireValidNow(chain);
        if (settings.internodeTls()) {
            Optional<String> mismatch = findCertificateMismatch(chain.getFirst(), address);
            if (mismatch.isPresent()) {
                throw new CertificateException(mismatch.orElseThrow());
            }
            CertificateChains.requireTrusted(chain, authorities);
        }
    }

    /** @param address the node's own, which a renewed certificate must suit; null for the first load */
    private synchronized boolean loadIfChanged(@Nullable String address) throws IOException, GeneralSecurityException {
        if (credentials == null) {
            return false;
        }
        String identity = Files.readString(credentials.getIdentityFile());
        String content = identity + Files.readString(credentials.getCaFile());
        if (contexts != null && content.equals(lastContent)) {
            return false;
        }
        List<X509Certificate> authorities = PemFiles.parseCertificates(Files.readString(credentials.getCaFile()));
        PemFiles.Identity own = PemFiles.parseIdentity(identity);
        if (address != null) {
            checkRenewedChain(own.chain(), authorities, address);
        }
        contexts = new Contexts(
                SslContextBuilder.forServer(own.key(), own.chain()).build(),
                SslContextBuilder.forServer(own.key(), own.chain())
                        .trustManager(authorities)
                        .clientAuth(ClientAuth.REQUIRE)
                        .protocols("TLSv1.3")
                        .build(),
                SslContextBuilder.forClient()
                        .keyManager(own.key(), own.chain())
                        .trustManager(authorities)
                        .endpointIdentificationAlgorithm("HTTPS")
                        .protocols("TLSv1.3")
                        .build(),
                CertificateChains.findExpiry(own.chain(), authorities),
                computeFingerprint(own.chain().getFirst()));
        lastContent = content;
        return true;
    }
}
