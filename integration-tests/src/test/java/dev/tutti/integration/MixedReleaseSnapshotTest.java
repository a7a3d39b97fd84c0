package dev.tutti.integration;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tutti.server.api.AdminClient;
import dev.tutti.server.api.AdminEndpoint;
import dev.tutti.server.api.AdminException;
import dev.tutti.server.api.AdminJson;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two nodes with one copy of each range, behind proxies. That of node 1 reduces its admin API to that of b18cc03. */
class MixedReleaseSnapshotTest {
    private static final int PROXY_PORT = 7081;
    private static final String SECRET = "q7Zp2Lk9Xw4Rb8Nv";
    private static final int ROW_COUNT = 40;
    private static final List<HttpServer> PROXIES = new ArrayList<>();

    private static TestCluster cluster;

    /** Gets the path and the body of each response of node 1, before the command does. */
    private static volatile BiConsumer<String, ObjectNode> responseHook = (_, _) -> {};

    @TempDir
    Path directory;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = TestCluster.start("mixed-release", 2, Map.of("cluster.max_protocol_version", "3"), false);
        var statements = new StringBuilder();
        for (String keyspace : List.of("test", "billing")) {
            statements.append("CREATE KEYSPACE " + keyspace
                    + " WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1};"
                    + "CREATE TABLE " + keyspace + ".t (id int PRIMARY KEY, value text, obsolete int);");
            for (int id = 0; id < ROW_COUNT; id++) {
                statements.append("INSERT INTO %s.t (id, value) VALUES (%d, '%s');"
                        .formatted(keyspace, id, keyspace.equals("test") ? "a" : SECRET));
            }
        }
        cluster.runCql(statements.toString()).assertSuccess();
        for (int number : List.of(1, 2)) {
            var address = new InetSocketAddress(cluster.getNode(number).getAddress(), PROXY_PORT);
            HttpServer proxy = HttpServer.create(address, 0, "/", exchange -> forwardRequest(number, exchange));
            proxy.setExecutor(Thread::startVirtualThread);
            proxy.start();
            PROXIES.add(proxy);
        }
    }

    @AfterAll
    static void stopCluster() throws Exception {
        PROXIES.forEach(proxy -> proxy.stop(0));
        cluster.close();
    }

    @AfterEach
    void removeHook() {
        responseHook = (_, _) -> {};
    }

    @Test
    void savesOnlyTheKeyspaceAndReplacesDamagedFileOfOldNode() throws IOException {
        var isDamaged = new AtomicBoolean();
        var capturedNames = new ArrayList<String>();
        responseHook = (path, response) -> {
            response.findValues("fileNames").forEach(names -> names.forEach(name -> capturedNames.add(name.asText())));
            if (path.equals(AdminEndpoint.COPY_SNAPSHOT.path())) {
                capturedNames.stream()
                        .map(directory.resolve("files")::resolve)
                        .filter(file -> Files.exists(file) && !isDamaged.get())
                        .toList()
                        .forEach(file -> {
                            SnapshotTest.flipMiddleByte(file);
                            isDamaged.set(true);
                        });
            }
        };

        runCommand("snapshot", "--keyspace=test").assertSuccess("unusable", "Saved 1 table");

        try (Stream<Path> files = Files.list(directory.resolve("files"))) {
            for (Path file : files.toList()) {
                assertThat(Files.readString(file, ISO_8859_1)).doesNotContain(SECRET);
            }
        }
        runCommand("restore", "--rename=test=restored").assertSuccess(ROW_COUNT + " rows");
        assertThat(cluster.runCql("SELECT * FROM restored.t")).isEqualTo(cluster.runCql("SELECT * FROM test.t"));
    }

    @Test
    void replacesVerifiedFileOfAnotherNodeThatSlowOldNodeHasOverwritten() {
        var isDamaged = new AtomicBoolean();
        var oldNames = new ArrayList<String>();
        responseHook = (path, response) -> {
            response.findValues("fileNames").forEach(names -> names.forEach(name -> oldNames.add(name.asText())));
            if (path.equals(AdminEndpoint.COPY_SNAPSHOT.path()) && !isDamaged.getAndSet(true)) {
                TestCluster.awaitCondition("node 2 has verified its parts").until(this::hasSavedAllParts);
                Stream.of(directory.resolve("files").toFile().listFiles())
                        .filter(file -> !oldNames.contains(file.getName()))
                        .forEach(file -> SnapshotTest.flipMiddleByte(file.toPath()));
            }
        };

        runCommand("snapshot").assertSuccess("unusable", "Saved");

        runCommand("restore", "--keyspace=test", "--rename=test=replaced").assertSuccess(ROW_COUNT + " rows");
    }

    private boolean hasSavedAllParts() throws IOException {
        return AdminJson.decode(Files.readAllBytes(directory.resolve("incomplete.json")), ObjectNode.class)
                .get("parts")
                .valueStream()
                .allMatch(part -> Files.exists(
                        directory.resolve("parts").resolve(part.get("name").asText())));
    }

    @Test
    void usesNoOldNodeThatLacksTheEpochOfThePlan() {
        responseHook = (path, response) -> {
            if (path.equals(AdminEndpoint.STATUS.path())) {
                response.put("epoch", 1);
            }
        };

        runCommand("snapshot").assertFailure("no replica can save");
    }

    @Test
    void failsIfColumnIsDroppedDuringCaptureOfOldNode() {
        responseHook = (path, _) -> {
            if (path.equals(AdminEndpoint.CAPTURE_SNAPSHOT.path())) {
                cluster.runCql("ALTER TABLE billing.t DROP obsolete").assertSuccess();
            }
        };

        runCommand("snapshot").assertFailure("column obsolete");
    }

    private CommandResult runCommand(String... arguments) {
        return cluster.runCommand(
                1,
                Stream.concat(Stream.of(arguments), Stream.of("--port=" + PROXY_PORT, "--directory=" + directory))
                        .toArray(String[]::new));
    }

    private static void forwardRequest(int number, HttpExchange exchange) throws IOException {
        String path = exchange.getRequestURI().getPath();
        byte[] body = exchange.getRequestBody().readAllBytes();
        ObjectNode request = AdminJson.decode(body.length == 0 ? new byte[] {'{', '}'} : body, ObjectNode.class);
        var endpoint = new AdminEndpoint<>(path, body.length > 0, RawBody.class, ObjectNode.class);
        boolean isOld = number == 1;
        int status = 200;
        Object response;
        try (AdminClient client = cluster.getNode(number).createAdminClient()) {
            if (isOld && path.matches("/api/(restore/.*|snapshot/(probe|source|plan))")) {
                throw new AdminException("b18cc03 has other messages for " + path);
            } else if (isOld) {
                request.put("excludesOtherTables", false);
            }
            ObjectNode result = client.call(endpoint, new RawBody(request));
            if (isOld) {
                result.remove("position");
                synchronized (PROXIES) {
                    responseHook.accept(path, result);
                }
            }
            response = result;
        } catch (AdminException e) {
            status = 400;
            response = new AdminEndpoint.Failure(e.getMessage());
        }
        byte[] encoded = AdminJson.encode(response);
        exchange.sendResponseHeaders(status, encoded.length);
        exchange.getResponseBody().write(encoded);
        exchange.close();
    }

    record RawBody(@JsonValue ObjectNode content) {}
}
