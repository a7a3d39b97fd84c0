package dev.tutti.server.admin;

import static dev.tutti.server.TestNetwork.FIRST_ADDRESS;
import static dev.tutti.server.TestNetwork.SECOND_ADDRESS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tutti.server.TestNetwork;
import dev.tutti.server.api.AdminClient;
import dev.tutti.server.api.AdminEndpoint;
import dev.tutti.server.api.AdminEndpoint.Empty;
import dev.tutti.server.api.RequestReport;
import dev.tutti.server.config.AdminSettings;
import dev.tutti.server.config.SecuritySettings;
import dev.tutti.server.runtime.NodeThreads;
import dev.tutti.server.runtime.ProcessorAffinity;
import dev.tutti.server.security.ClusterCredentials;
import dev.tutti.server.security.NodeCredentials.Account;
import dev.tutti.server.security.PasswordAuthenticator;
import dev.tutti.server.security.PemFiles;
import dev.tutti.server.security.Tls;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdminServerTest {
    private final int port = TestNetwork.findFreePort();
    private final AtomicInteger flushCount = new AtomicInteger();

    @AutoClose
    private final NodeThreads threads = new NodeThreads("test", 1, ProcessorAffinity.NONE, Throwable::printStackTrace);

    @TempDir
    private Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            POST /api/flush  | 127.0.15.201:7080 | application/json | X: y                         | {}  | 200
            POST /api/flush  | [::1]:7080        | application/json | Origin: http://[::1]:7080    | ''  | 200
            POST /api/flush  | Node1.example     | application/json | X: y                         | {}  | 200
            POST /api/flush  | localhost         | application/json | Origin: http://other.example | {}  | 403
            POST /api/flush  | localhost:7080    | application/json | Origin: http://localhost:81  | {}  | 403
            POST /api/flush  | localhost         | application/json | Origin: null                 | {}  | 403
            POST /api/flush  | rebound.example   | application/json | X: y                         | {}  | 403
            GET /api/requests| rebound.example   | application/json | X: y                         | ''  | 403
            POST /api/flush  | localhost         | text/plain       | X: y                         | {}  | 415
            GET /api/flush   | localhost         | application/json | X: y                         | ''  | 405
            OPTIONS /api/flush | localhost       | application/json | X: y                         | ''  | 405
            POST /api/flush  | localhost         | application/json | X: y                         | {   | 400
            POST /api/flush  | localhost         | application/json | no colon                     | {}  | 400
            POST /../pom.xml | localhost         | application/json | X: y                         | {}  | 404
            """)
    void runsOnlyCommandsThatNoForeignPageCanSend(
            String requestLine, String host, String contentType, String header, String body, int expectedStatus)
            throws IOException {
        var _ = startServer(SecuritySettings.DEFAULTS);
        String request = "%s HTTP/1.1\r\nHost: %s\r\nContent-Type: %s\r\nContent-Length: %d\r\n%s\r\n\r\n%s"
                .formatted(requestLine, host, contentType, body.length(), header, body);

        try (Socket socket = TestNetwork.connect(port)) {
            socket.getOutputStream().write(request.getBytes(UTF_8));

            assertThat(TestNetwork.readUntilClosed(socket))
                    .startsWith("HTTP/1.1 " + expectedStatus)
                    .doesNotContainIgnoringCase("access-control-allow");
        }
        assertThat(flushCount).hasValue(expectedStatus == 200 ? 1 : 0);
    }

    @Test
    void grantsEachAccountItsPermissions() throws Exception {
        var credentials = new ClusterCredentials(directory);
        var _ = startSecureServer(credentials);
        String monitorPassword = Files.readString(credentials.getPasswordFile(Account.MONITOR));
        String adminPassword = Files.readString(credentials.getPasswordFile(Account.ADMIN));

        try (AdminClient anonymous = createClient(credentials, "", null);
                AdminClient impostor = createClient(credentials, "admin", monitorPassword);
                AdminClient monitor = createClient(credentials, "monitor", monitorPassword);
                AdminClient admin = createClient(credentials, "admin", adminPassword)) {
            assertThat(anonymous.isReady()).isTrue();
            assertThatThrownBy(() -> anonymous.call(AdminEndpoint.REQUESTS)).hasMessageContaining("log in");
            assertThatThrownBy(() -> impostor.call(AdminEndpoint.FLUSH)).hasMessageContaining("log in");
            assertThat(monitor.call(AdminEndpoint.REQUESTS).slowRequests()).isEmpty();
            assertThatThrownBy(() -> monitor.call(AdminEndpoint.FLUSH)).hasMessageContaining("only the admin");
            assertThat(flushCount).hasValue(0);
            admin.call(AdminEndpoint.FLUSH);
            assertThat(flushCount).hasValue(1);
        }
    }

    @Test
    void presentsARenewedCertificateButIgnoresABrokenOne() throws Exception {
        var credentials = new ClusterCredentials(directory);
        Tls tls = startSecureServer(credentials);
        Certificate original = fetchCertificate(credentials);

        Files.writeString(credentials.getNode(FIRST_ADDRESS).directory().resolve("node.pem"), "half a file");
        tls.reloadCertificates(FIRST_ADDRESS);
        assertThat(fetchCertificate(credentials)).isEqualTo(original);

        var _ = credentials.generate(List.of(FIRST_ADDRESS));
        tls.reloadCertificates(FIRST_ADDRESS);
        assertThat(fetchCertificate(credentials)).isNotEqualTo(original);
    }

    @Test
    void ignoresTheCertificateOfAnotherNode() throws Exception {
        var credentials = new ClusterCredentials(directory);
        Path otherFile = credentials
                .generate(List.of(SECOND_ADDRESS))
                .getFirst()
                .directory()
                .resolve("node.pem");
        Tls tls = startSecureServer(credentials);
        Certificate original = fetchCertificate(credentials);

        Files.writeString(
                credentials.getNode(FIRST_ADDRESS).directory().resolve("node.pem"), Files.readString(otherFile));
        tls.reloadCertificates(FIRST_ADDRESS);

        assertThat(fetchCertificate(credentials)).isEqualTo(original);
    }

    private Tls startSecureServer(ClusterCredentials credentials) throws Exception {
        Path nodeDirectory =
                credentials.generate(List.of(FIRST_ADDRESS)).getFirst().directory();
        return startServer(new SecuritySettings(nodeDirectory, true, true));
    }

    private Tls startServer(SecuritySettings security) throws IOException {
        List<HttpRoute> routes = List.of(
                new HttpRoute(AdminClient.READINESS_PATH, HttpRoute.Access.PUBLIC, _ -> HttpReply.ofJson(new Empty())),
                HttpRoute.ofEndpoint(AdminEndpoint.REQUESTS, _ -> completedFuture(new RequestReport(List.of()))),
                HttpRoute.ofEndpoint(AdminEndpoint.FLUSH, request -> {
                    flushCount.incrementAndGet();
                    return completedFuture(request);
                }));
        var tls = new Tls(security);
        var authenticator = new PasswordAuthenticator(security.credentialsDirectory());
        new AdminServer(new AdminSettings(port, List.of("node1.example"), 16), tls, authenticator, routes)
                .listen(threads.getControlLoop(), FIRST_ADDRESS);
        return tls;
    }

    private AdminClient createClient(ClusterCredentials credentials, String userName, String password) {
        return new AdminClient(
                new AdminClient.Options(FIRST_ADDRESS, port, credentials.getCaFile(), userName, password));
    }

    private Certificate fetchCertificate(ClusterCredentials credentials) throws IOException {
        try (var socket = (SSLSocket) PemFiles.createClientContext(credentials.getCaFile())
                .getSocketFactory()
                .createSocket(FIRST_ADDRESS, port)) {
            return socket.getSession().getPeerCertificates()[0];
        }
    }
}
