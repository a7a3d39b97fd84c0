package dev.tutti.server.security;

import dev.tutti.server.security.PemFiles.Identity;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A cluster's own CA, which issues ECDSA P-256 certificates to its nodes. */
record CertificateAuthority(Identity identity) {
    private static final Duration CA_VALIDITY = Duration.ofDays(10 * 365);
    private static final Duration NODE_VALIDITY = Duration.ofDays(2 * 365);

    /** Certificates are valid from this long before their creation, for nodes whose clocks are behind. */
    private static final Duration CLOCK_MARGIN = Duration.ofDays(1);

    private static final int SERIAL_BITS = 127;
    private static final SecureRandom RANDOM = new SecureRandom();

    static CertificateAuthority generate() throws IOException, GeneralSecurityException {
        KeyPair keys = generateKeys();
        var name = new X500Principal("CN=Tutti cluster CA " + Integer.toHexString(RANDOM.nextInt()));
        X509v3CertificateBuilder builder = createBuilder(name, name, keys, CA_VALIDITY)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
        return new CertificateAuthority(new Identity(keys.getPrivate(), List.of(sign(builder, keys.getPrivate()))));
    }

    static CertificateAuthority load(Path certificateFile, Path keyFile) throws IOException, GeneralSecurityException {
        return new CertificateAuthority(
                PemFiles.parseIdentity(Files.readString(certificateFile) + Files.readString(keyFile)));
    }

    /** Issues a certificate that identifies the IP address and hostNames as both TLS server and TLS client. */
    Identity issueCertificate(String address, List<String> hostNames) throws IOException, GeneralSecurityException {
        return issueCertificate(address, hostNames, KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth);
    }

    Identity issueCertificate(String address, List<String> hostNames, KeyPurposeId... purposes)
            throws IOException, GeneralSecurityException {
        GeneralName[] names = Stream.concat(
                        Stream.of(new GeneralName(GeneralName.iPAddress, address)),
                        hostNames.stream().map(name -> new GeneralName(GeneralName.dNSName, name)))
                .toArray(GeneralName[]::new);
        KeyPair keys = generateKeys();
        X500Principal issuer = identity.chain().getFirst().getSubjectX500Principal();
        X509v3CertificateBuilder builder = createBuilder(
                        issuer, new X500Principal("CN=" + address), keys, NODE_VALIDITY)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils()
                                .createAuthorityKeyIdentifier(
                                        identity.chain().getFirst().getPublicKey()))
                .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
        return new Identity(keys.getPrivate(), List.of(sign(builder, identity.key())));
    }

    private static KeyPair generateKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    private static X509v3CertificateBuilder createBuilder(
            X500Principal issuer, X500Principal subject, KeyPair keys, Duration validity)
            throws IOException, GeneralSecurityException {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        new BigInteger(SERIAL_BITS, RANDOM).add(BigInteger.ONE),
                        Date.from(now.minus(CLOCK_MARGIN)),
                        Date.from(now.plus(validity)),
                        subject,
                        keys.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
    }

    static X509Certificate sign(X509v3CertificateBuilder builder, PrivateKey key) throws GeneralSecurityException {
        try {
            return new JcaX509CertificateConverter()
                    .getCertificate(builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)));
        } catch (OperatorCreationException e) {
            throw new GeneralSecurityException("cannot sign with the CA's key", e);
        }
    }
}
