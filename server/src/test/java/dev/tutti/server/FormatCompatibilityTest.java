package dev.tutti.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.Row;
import dev.tutti.server.config.Configuration;
import dev.tutti.server.runtime.Sockets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Holds this release to the data directories that earlier ones wrote. Never regenerate one: a new format gets a new
 * directory. See docs/formats.md.
 */
class FormatCompatibilityTest {
    private static final Path VERSION_1 = Path.of("src/test/resources/data-directories/version-1/data");

    /** A data directory records its node's address. */
    private static final String ADDRESS = "127.0.20.1";

    @TempDir
    private Path directory;

    @Test
    void readsVersion1BeforeAndAfterRewritingIt() throws IOException {
        Configuration configuration = configureNode(copyDirectory(VERSION_1));

        try (TuttiServer server = TuttiServer.start(configuration)) {
            server.awaitReady();
            assertVersion1Content(configuration);
            server.getDataNode().flush().join();
            server.getDataNode().compact().join();
        }
        try (TuttiServer server = TuttiServer.start(configuration)) {
            server.awaitReady();
            assertVersion1Content(configuration);
        }
    }

    private static void assertVersion1Content(Configuration configuration) {
        try (CqlSession session = CqlSession.builder()
                .addContactPoint(
                        Sockets.createAddress(ADDRESS, configuration.cql().clientPort()))
                .withLocalDatacenter("dc1")
                .build()) {
            assertThat(selectRows(session, "SELECT * FROM music.playlists"))
                    .containsExactly(
                            "[id:1, position:6, name:'Morning', plays:{}, tags:{}, track:NULL]",
                            "[id:1, position:2, name:'Morning', plays:{}, tags:{'c'}, track:'overwritten']",
                            "[id:1, position:1, name:'Morning', plays:{'car':1,'web':2}, tags:{'b'}, track:'one']",
                            "[id:4, position:1, name:NULL, plays:{}, tags:{}, track:'only in the log']",
                            "[id:3, position:1, name:NULL, plays:{}, tags:{}, track:'expiring']");
            assertThat(selectRows(
                            session,
                            "SELECT flag, total, price, ratio, data, device FROM music.scalars WHERE id = 'clé'"))
                    .containsExactly(
                            "[flag:true, total:-5000000000, price:19.90, ratio:0.5, data:0xcafe, device:00000000-0000-4000-8000-000000000001]");
            assertThat(session.execute("SELECT played FROM music.scalars").map(row -> row.getInstant(0)))
                    .containsExactly(Instant.parse("2020-01-02T03:04:05Z"));
            assertThat(selectRows(session, "SELECT WRITETIME(flag) AS timestamp FROM music.scalars"))
                    .containsExactly("[timestamp:42]");
        }
    }

    private static List<String> selectRows(CqlSession session, String statement) {
        return session.execute(statement).map(Row::getFormattedContents).all();
    }

    private Path copyDirectory(Path source) throws IOException {
        Path target = directory.resolve("data");
        try (Stream<Path> entries = Files.walk(source)) {
            for (Path entry : entries.toList()) {
                Files.copy(entry, target.resolve(source.relativize(entry)));
            }
        }
        return target;
    }

    private static Configuration configureNode(Path dataDirectory) {
        return Configuration.load(
                null,
                Map.of(
                        "listen_address", ADDRESS,
                        "data_directory", dataDirectory.toString(),
                        "cql.client_port", Integer.toString(TestNetwork.findFreePort(ADDRESS)),
                        "internode.port", Integer.toString(TestNetwork.findFreePort(ADDRESS)),
                        "admin.port", Integer.toString(TestNetwork.findFreePort(ADDRESS))));
    }
}
