package dev.tutti.server.security;

import static dev.tutti.server.TestNetwork.FIRST_ADDRESS;
import static dev.tutti.server.TestNetwork.SECOND_ADDRESS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tutti.cql.Authenticator.LoginResult;
import dev.tutti.server.config.Configuration;
import dev.tutti.server.config.ConfigurationException;
import dev.tutti.server.config.SecuritySettings;
import dev.tutti.server.security.NodeCredentials.Account;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CredentialsTest {
    private ClusterCredentials cluster;
    private NodeCredentials node;
    private String adminPassword;

    @BeforeEach
    void generateCredentials(@TempDir Path directory) throws IOException, GeneralSecurityException {
        cluster = new ClusterCredentials(directory);
        node = cluster.generate(List.of(FIRST_ADDRESS)).getFirst();
        adminPassword = Files.readString(cluster.getPasswordFile(Account.ADMIN));
    }

    @Test
    void keepsTheCaKeyIfItsCertificateIsMissing() throws IOException {
        Path keyFile = cluster.directory().resolve("ca-key.pem");
        String expectedKey = Files.readString(keyFile);
        Files.delete(cluster.getCaFile());

        assertThatThrownBy(() -> cluster.generate(List.of(SECOND_ADDRESS))).hasMessageContaining("ca.pem is missing");

        assertThat(keyFile).hasContent(expectedKey);
    }

    @Test
    void createsNoSecondCaBesideNodeCertificates() throws IOException {
        Files.delete(cluster.directory().resolve("ca-key.pem"));
        Files.delete(cluster.getCaFile());

        assertThatThrownBy(() -> cluster.generate(List.of(SECOND_ADDRESS)))
                .hasMessageContaining("ca-key.pem are missing");

        assertThat(cluster.getCaFile()).doesNotExist();
    }

    @Test
    void givesNodesNoPasswordAndNoCaKey() throws IOException {
        String caKey = Files.readString(cluster.directory().resolve("ca-key.pem"));

        try (Stream<Path> files = Files.list(node.directory())) {
            for (Path file : files.toList()) {
                assertThat(file).content().doesNotContain(adminPassword, caKey);
                assertThat(Files.getPosixFilePermissions(file)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
            }
        }
    }

    @Test
    void addsANodeWithTheSameCaPasswordAndSeeds() throws Exception {
        NodeCredentials added = cluster.generate(List.of(SECOND_ADDRESS)).getFirst();

        var configuration = Configuration.load(added.getConfigurationFile(), Map.of());
        assertThat(configuration.node().listenAddress()).isEqualTo(SECOND_ADDRESS);
        assertThat(configuration.node().seeds()).containsExactly(FIRST_ADDRESS);
        assertThat(configuration.security().credentialsDirectory()).isEqualTo(added.directory());
        assertThat(added.getCaFile()).hasSameTextualContentAs(node.getCaFile());
        assertThat(new PasswordAuthenticator(added.directory()).findAccount("admin", adminPassword))
                .contains(Account.ADMIN);
    }

    @Test
    void namesTheHostAndItsAddressInTheCertificate() throws IOException, GeneralSecurityException {
        Path file = cluster.generate(List.of("localhost")).getFirst().getIdentityFile();

        assertThat(PemFiles.parseCertificates(Files.readString(file)).getFirst().getSubjectAlternativeNames())
                .<Object>map(List::getLast)
                .contains("localhost", "127.0.0.1");
    }

    @Test
    void checksPasswordsOfRolesAndOfTheAdministrator() {
        var authenticator = new PasswordAuthenticator(node.directory());
        String hash = authenticator.hashPassword("admin", "secret", null).join();
        assertThat(authenticator.hashPassword("admin", "secret", hash).join()).isEqualTo(hash);
        assertThat(authenticator.hashPassword("admin", "other", hash).join()).isNotEqualTo(hash);

        assertThat(authenticator
                        .checkPassword("app", "secret", hash, SECOND_ADDRESS)
                        .join())
                .isEqualTo(LoginResult.ACCEPTED);
        assertThat(authenticator
                        .checkPassword("app", "Secret", hash, SECOND_ADDRESS)
                        .join())
                .isEqualTo(LoginResult.REJECTED);
        assertThat(authenticator
                        .checkPassword("app", "secret", null, SECOND_ADDRESS)
                        .join())
                .isEqualTo(LoginResult.REJECTED);
        assertThat(authenticator
                        .checkPassword("app", "", "malformed", SECOND_ADDRESS)
                        .join())
                .isEqualTo(LoginResult.REJECTED);
        assertThat(authenticator
                        .checkPassword("admin", "secret", hash, SECOND_ADDRESS)
                        .join())
                .isEqualTo(LoginResult.REJECTED);
        assertThat(authenticator
                        .checkPassword("admin", adminPassword, null, SECOND_ADDRESS)
                        .join())
                .isEqualTo(LoginResult.ACCEPTED_AS_ADMINISTRATOR);
    }

    @Test
    void forgetsARotatedPassword() throws Exception {
        var authenticator = new PasswordAuthenticator(node.directory());
        var _ = authenticator
                .checkPassword("admin", adminPassword, null, SECOND_ADDRESS)
                .join();

        Files.delete(cluster.getPasswordFile(Account.ADMIN));
        var _ = cluster.generate(List.of(FIRST_ADDRESS));
        authenticator.reloadAccounts();

        assertThat(authenticator
                        .checkPassword("admin", adminPassword, null, SECOND_ADDRESS)
                        .join())
                .isEqualTo(LoginResult.REJECTED);
    }

    @Test
    void keepsTheCertificateWhenItsReplacementHasExpired() throws IOException, GeneralSecurityException {
        var tls = new Tls(new SecuritySettings(node.directory(), true, true));
        var expectedExpiry = tls.getCertificateExpiry();

        TestCertificates.issueExpiredCertificate(cluster, FIRST_ADDRESS);
        tls.reloadCertificates(FIRST_ADDRESS);

        assertThat(tls.getCertificateExpiry()).isEqualTo(expectedExpiry);
    }

    @Test
    void reportsTheExpiryOfAnIntermediateCertificate() throws IOException, GeneralSecurityException {
        var tls = new Tls(new SecuritySettings(node.directory(), true, false));
        Instant expiry = Instant.now().plus(1, ChronoUnit.DAYS).truncatedTo(ChronoUnit.SECONDS);

        TestCertificates.issueThroughIntermediate(cluster, FIRST_ADDRESS, Instant.EPOCH, expiry);
        tls.reloadCertificates(FIRST_ADDRESS);

        assertThat(tls.getCertificateExpiry()).contains(expiry);
    }

    @ParameterizedTest
    @ValueSource(ints = {-2, 1})
    void keepsTheCertificateWhenItsIntermediateIsNotValidNow(int startDay)
            throws IOException, GeneralSecurityException {
        var tls = new Tls(new SecuritySettings(node.directory(), true, false));
        var expectedExpiry = tls.getCertificateExpiry();
        Instant start = Instant.now().plus(startDay, ChronoUnit.DAYS);

        TestCertificates.issueThroughIntermediate(cluster, FIRST_ADDRESS, start, start.plus(1, ChronoUnit.DAYS));
        tls.reloadCertificates(FIRST_ADDRESS);

        assertThat(tls.getCertificateExpiry()).isEqualTo(expectedExpiry);
    }

    @Test
    void loadsACertificateOfAnotherCaOnlyOnceThatIsTrusted(@TempDir Path otherDirectory)
            throws IOException, GeneralSecurityException {
        var tls = new Tls(new SecuritySettings(node.directory(), true, true));
        var oldFingerprint = tls.findInternodeFingerprint();
        NodeCredentials other = new ClusterCredentials(otherDirectory)
                .generate(List.of(FIRST_ADDRESS))
                .getFirst();

        Files.writeString(node.getIdentityFile(), Files.readString(other.getIdentityFile()));
        tls.reloadCertificates(FIRST_ADDRESS);
        assertThat(tls.findInternodeFingerprint()).isEqualTo(oldFingerprint);

        Files.writeString(node.getCaFile(), Files.readString(node.getCaFile()) + Files.readString(other.getCaFile()));
        tls.reloadCertificates(FIRST_ADDRESS);
        assertThat(tls.findInternodeFingerprint()).isNotEqualTo(oldFingerprint);
    }

    @Test
    void hashesAPasswordWhileAnotherRoleFillsTheQueue() {
        var authenticator = new PasswordAuthenticator(node.directory());
        List<CompletableFuture<String>> hashes = IntStream.range(0, 2 * HashQueue.MAX_QUEUED_HASHES)
                .mapToObj(_ -> authenticator.hashPassword("guest", "secret", null))
                .toList();

        assertThat(authenticator.hashPassword("admin", "other", null).join()).isNotEmpty();
        assertThat(hashes).anyMatch(CompletableFuture::isCompletedExceptionally);
    }

    @Test
    void refusesAKeyThatDoesNotMatchItsCertificate() throws IOException, GeneralSecurityException {
        var identity = PemFiles.parseIdentity(Files.readString(node.getIdentityFile()));
        String otherKey = Files.readString(cluster.directory().resolve("ca-key.pem"));
        Files.writeString(node.getIdentityFile(), identity.formatCertificate() + otherKey);

        assertThatThrownBy(() -> new Tls(new SecuritySettings(node.directory(), true, true)))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining("does not belong to the certificate");
    }

    @Test
    void keepsTheAdministratorsHashWhenCertificatesAreRenewed() throws Exception {
        String hash = new PasswordAuthenticator(node.directory()).getAdministratorHash();

        var _ = cluster.generate(List.of(FIRST_ADDRESS));

        assertThat(new PasswordAuthenticator(node.directory()).getAdministratorHash())
                .isEqualTo(hash);
    }
}
