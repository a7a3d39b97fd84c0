package dev.tutti.server.security;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.X509TrustManager;

/** Checks a node's own chain of certificates, as its clients and peers will. */
final class CertificateChains {
    private CertificateChains() {}

    /** Returns the earliest expiry of chain and of its issuer among authorities. A renewed issuer replaces its predecessor. */
    static Instant findExpiry(List<X509Certificate> chain, List<X509Certificate> authorities) {
        var issuer = authorities.stream()
                .filter(authority -> authority
                        .getSubjectX500Principal()
                        .equals(chain.getLast().getIssuerX500Principal()))
                .max(Comparator.comparing(CertificateChains::getExpiry));
        return Stream.concat(chain.stream(), issuer.stream())
                .map(CertificateChains::getExpiry)
                .min(Comparator.naturalOrder())
                .orElseThrow();
    }

    private static Instant getExpiry(X509Certificate certificate) {
        return certificate.getNotAfter().toInstant();
    }

    static void requireValidNow(List<X509Certificate> chain) throws CertificateException {
        Instant now = Instant.now();
        for (X509Certificate certificate : chain) {
            Instant start = certificate.getNotBefore().toInstant();
            if (now.isBefore(start) || now.isAfter(getExpiry(certificate))) {
                throw new CertificateException("the certificate " + certificate.getSubjectX500Principal()
                        + " is valid only from " + start + " to " + getExpiry(certificate));
            }
        }
    }

    /** Requires that a peer with these authorities accepts chain from a node that connects to it. */
    static void requireTrusted(List<X509Certificate> chain, List<X509Certificate> authorities)
            throws IOException, GeneralSecurityException {
        var manager = (X509TrustManager) PemFiles.createTrustManagers(authorities)[0];
        manager.checkClientTrusted(
                chain.toArray(X509Certificate[]::new),
                chain.getFirst().getPublicKey().getAlgorithm());
    }
}
