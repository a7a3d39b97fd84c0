package dev.tutti.server.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;

/** Issues certificates that {@code tutti init} does not, as a company's CA would. */
public final class TestCertificates {
    private TestCertificates() {}

    /** Replaces the node's certificate by one with the same names that has expired. */
    public static void issueExpiredCertificate(ClusterCredentials cluster, String address)
            throws IOException, GeneralSecurityException {
        Path file = cluster.getNode(address).getIdentityFile();
        PemFiles.Identity identity = PemFiles.parseIdentity(Files.readString(file));
        var current = identity.chain().getFirst();
        var subject = current.getSubjectX500Principal();
        var builder = new JcaX509v3CertificateBuilder(
                        subject,
                        current.getSerialNumber(),
                        Date.from(Instant.EPOCH),
                        Date.from(Instant.EPOCH.plusSeconds(1)),
                        subject,
                        current.getPublicKey())
                .copyAndAddExtension(Extension.subjectAlternativeName, false, current);
        var expired =
                new PemFiles.Identity(identity.key(), List.of(CertificateAuthority.sign(builder, identity.key())));
        Files.writeString(file, expired.formatCertificate() + expired.formatKey());
    }

    /** Gives the node a new certificate from an intermediate CA that is valid from start to expiry. */
    static void issueThroughIntermediate(ClusterCredentials cluster, String address, Instant start, Instant expiry)
            throws IOException, GeneralSecurityException {
        PemFiles.Identity root = CertificateAuthority.load(
                        cluster.getCaFile(), cluster.directory().resolve("ca-key.pem"))
                .identity();
        PemFiles.Identity template = CertificateAuthority.generate().identity();
        X509Certificate unsigned = template.chain().getFirst();
        var builder = new JcaX509v3CertificateBuilder(
                        root.chain().getFirst(),
                        unsigned.getSerialNumber(),
                        Date.from(start),
                        Date.from(expiry),
                        unsigned.getSubjectX500Principal(),
                        unsigned.getPublicKey())
                .copyAndAddExtension(Extension.basicConstraints, true, unsigned);
        var intermediate =
                new PemFiles.Identity(template.key(), List.of(CertificateAuthority.sign(builder, root.key())));
        PemFiles.Identity leaf = new CertificateAuthority(intermediate).issueCertificate(address, List.of());
        Files.writeString(
                cluster.getNode(address).getIdentityFile(),
                leaf.formatCertificate() + intermediate.formatCertificate() + leaf.formatKey());
    }

    /** Replaces the node's certificate by one that names address, but allows only client authentication. */
    public static void issueClientCertificate(ClusterCredentials cluster, String address)
            throws IOException, GeneralSecurityException {
        PemFiles.Identity identity = CertificateAuthority.load(
                        cluster.getCaFile(), cluster.directory().resolve("ca-key.pem"))
                .issueCertificate(address, List.of(), KeyPurposeId.id_kp_clientAuth);
        Path file = cluster.getNode(address).getIdentityFile();
        Files.writeString(file, identity.formatCertificate() + identity.formatKey());
    }
}
