package dev.tutti.server.security;

import dev.tutti.server.config.ConfigurationException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import org.bouncycastle.util.encoders.DecoderException;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;
import org.bouncycastle.util.io.pem.PemWriter;

/** Certificates and PKCS #8 keys in PEM form. */
public final class PemFiles {
    private static final String CERTIFICATE = "CERTIFICATE";
    private static final String PRIVATE_KEY = "PRIVATE KEY";

    /** A private key, its certificate, and the certificates of any intermediate CAs. */
    record Identity(PrivateKey key, List<X509Certificate> chain) {
        String formatCertificate() throws IOException, GeneralSecurityException {
            return formatBlock(CERTIFICATE, chain.getFirst().getEncoded());
        }

        String formatKey() throws IOException {
            return formatBlock(PRIVATE_KEY, key.getEncoded());
        }
    }

    private PemFiles() {}

    /** Returns a context for clients that trusts exactly the certificates in caFile. */
    public static SSLContext createClientContext(Path caFile) {
        try {

            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, createTrustManagers(parseCertificates(Files.readString(caFile))), null);
            return context;
        } catch (IOException | GeneralSecurityException e) {
            throw new ConfigurationException("cannot load the CA certificate " + caFile + ": " + e, e);
        }
    }

    static TrustManager[] createTrustManagers(List<X509Certificate> authorities)
            throws IOException, GeneralSecurityException {
        KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
        trustStore.load(null, null);
        for (X509Certificate certificate : authorities) {
            trustStore.setCertificateEntry("ca-" + trustStore.size(), certificate);
        }
        TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(trustStore);
        return trust.getTrustManagers();
    }

    /** Returns at least one certificate. */
    static List<X509Certificate> parseCertificates(String pem) throws IOException, GeneralSecurityException {
        var certificates = new ArrayList<X509Certificate>();
        for (byte[] block : parseBlocks(pem, CERTIFICATE)) {
            certificates.add((X509Certificate)
                    CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(block)));
        }
        return certificates;
    }

    /** Parses an EC or RSA key and its certificates, and checks that they belong together. */
    static Identity parseIdentity(String pem) throws IOException, GeneralSecurityException {
        List<X509Certificate> chain = parseCertificates(pem);
        String algorithm = chain.getFirst().getPublicKey().getAlgorithm();
        PrivateKey key = KeyFactory.getInstance(algorithm)
                .generatePrivate(
                        new PKCS8EncodedKeySpec(parseBlocks(pem, PRIVATE_KEY).getFirst()));
        Signature signature = Signature.getInstance(algorithm.equals("EC") ? "SHA256withECDSA" : "SHA256withRSA");
        signature.initSign(key);
        byte[] proof = signature.sign();
        signature.initVerify(chain.getFirst().getPublicKey());
        if (!signature.verify(proof)) {
            throw new GeneralSecurityException("the private key does not belong to the certificate");
        }
        return new Identity(key, chain);
    }

    private static List<byte[]> parseBlocks(String pem, String type) throws IOException {
        var blocks = new ArrayList<byte[]>();
        try (var reader = new PemReader(new StringReader(pem))) {
            for (PemObject block = reader.readPemObject(); block != null; block = reader.readPemObject()) {
                if (block.getType().equals(type)) {
                    blocks.add(block.getContent());
                }
            }
        } catch (DecoderException e) {
            throw new IOException("a PEM block is not valid Base64", e);
        }
        if (blocks.isEmpty()) {
            throw new IOException("found no PEM block of type " + type);
        }
        return blocks;
    }

    private static String formatBlock(String type, byte[] content) throws IOException {
        var text = new StringWriter();
        try (var writer = new PemWriter(text)) {
            writer.writeObject(new PemObject(type, content));
        }
        return text.toString();
    }
}
