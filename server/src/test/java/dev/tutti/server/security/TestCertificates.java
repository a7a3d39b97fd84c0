package dev.tutti.server.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import org.bouncycastle.asn1.x509.KeyPurposeId;

/** Issues certificates that {@code tutti init} does not, as a company's CA would. */
public final class TestCertificates {
    private TestCertificates() {}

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
