package dev.tutti.server.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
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
