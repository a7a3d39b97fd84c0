package dev.tutti.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import dev.tutti.cli.TuttiCommand;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShellTest {
    private static TestCluster cluster;

    @TempDir
    Path directory;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = TestCluster.start("shell", 1);
        cluster.runCql("CREATE KEYSPACE test WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}")
                .assertSuccess();
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.close();
    }

    @Test
    void printsTablesAndDefinitions() {
        cluster.runCql("""
                USE test;
                CREATE TABLE tracks (id int PRIMARY KEY, title text, tags set<text>);
                INSERT INTO tracks (id, title, tags) VALUES (7, 'a;b', {'jazz'}); -- a comment
                SELECT id, title, tags FROM tracks;
                DESCRIBE TABLE tracks""").assertSuccess("""
                id  title  tags
                --  -----  --------
                 7  a;b    {'jazz'}

                (1 row)
                """, "CREATE TABLE test.tracks");
    }

    @Test
    void printsTracesWhileTracingIsOn() {
        cluster.runCql("""
                CREATE TABLE test.traced (id int PRIMARY KEY);
                TRACING ON;
                SELECT * FROM test.traced WHERE id = 1;
                TRACING OFF""")
                .assertSuccess(
                        "Tracing is on.", "Executing SELECT test.traced", "Sending the result", "Tracing is off.");
    }

    @Test
    void printsTheHeadersOfEachPageAfterAColumnChange() {
        String positions = IntStream.range(0, 101).mapToObj(Integer::toString).collect(Collectors.joining(","));
        cluster.runCql("""
                CREATE TABLE test.pages (k int, c int, album text, artist text, PRIMARY KEY (k, c));
                UPDATE test.pages SET album = 'Blue', artist = 'Joni' WHERE k = 0 AND c IN (%s)""".formatted(positions)).assertSuccess();
        var output = new StringWriter() {
            private boolean isAltered;

            @Override
            public void flush() {
                if (!isAltered && toString().contains("Joni")) {
                    isAltered = true;
                    cluster.runCql("ALTER TABLE test.pages DROP album; ALTER TABLE test.pages ADD year int")
                            .assertSuccess();
                }
            }
        };

        int exitCode = TuttiCommand.createCommandLine()
                .setOut(new PrintWriter(output))
                .execute("shell", "--host", cluster.getNode(1).getAddress(), "-e", "SELECT * FROM test.pages");

        new CommandResult(exitCode, output.toString()).assertSuccess("album  artist", """
                k    c  artist  year
                -  ---  ------  ----
                0  100  Joni    null
                """, "(101 rows)");
    }

    @Test
    void completesNamesAndKeepsPasswordsOutOfTheHistoryInATerminal() throws Exception {
        cluster.runCql("CREATE TABLE test.albums (id int PRIMARY KEY); INSERT INTO test.albums (id) VALUES (1959)")
                .assertSuccess();
        Path screen = directory.resolve("screen");
        String shell = "stty columns 120 rows 40; '%s' shell --host %s"
                .formatted(CommandResult.LAUNCHER, cluster.getNode(1).getAddress());
        var terminal = new ProcessBuilder("script", "--quiet", "--return", "--command", shell, "/dev/null")
                .redirectOutput(screen.toFile());
        terminal.environment().putAll(Map.of("TERM", "xterm", "TUTTI_JAVA_OPTIONS", "-Duser.home=" + directory));

        Process process = CommandResult.useTestClasses(terminal).start();
        try (Writer keyboard = process.outputWriter()) {
            // The shell discards what is typed before its first prompt.
            TestCluster.awaitCondition("the prompt")
                    .until(() -> Files.readString(screen).contains("tutti>"));
            keyboard.append("SELECT *\nFROM test.alb\t;\nCREATE ROLE app WITH PASSWORD = 'secret';\nEXIT\n")
                    .flush();
            TestCluster.awaitCondition("the shell exits").until(() -> !process.isAlive());
        } finally {
            process.destroy();
        }

        assertThat(screen).content().contains("1959");
        assertThat(directory.resolve(".tutti_history"))
                .content()
                .contains("test.albums")
                .doesNotContain("secret");
    }

    @Test
    void namesTheLimitOfARowThatHasGrownTooLarge() {
        cluster.runCql("CREATE TABLE test.covers (id int PRIMARY KEY, images map<int, blob>)")
                .assertSuccess();
        try (CqlSession session = cluster.connect(1)) {
            for (int index = 0; index < 64; index++) {
                session.execute(
                        "UPDATE test.covers SET images[?] = ? WHERE id = 1", index, ByteBuffer.allocate(1 << 20));
            }
        }
        String select = "SELECT id, images FROM test.covers WHERE id = 1";

        cluster.runCql(select).assertFailure("63 MiB");
        cluster.runCql("SELECT id FROM test.covers WHERE id = 1").assertSuccess("(1 row)");
        cluster.runCql("DELETE FROM test.covers WHERE id = 1; " + select).assertSuccess("(0 rows)");
    }

    @Test
    void stopsFileAtFirstErrorAndNamesItsLine() throws Exception {
        Path script = Files.writeString(
                directory.resolve("script.cql"),
                "USE test;\n\nSELECT * FROM missing;\nCREATE TABLE skipped (id int PRIMARY KEY);");

        cluster.runCommand(1, "shell", "-f", script.toString()).assertFailure("line 3", "missing");

        cluster.runCql("SELECT * FROM test.skipped").assertFailure("skipped");
    }

    @Test
    void exportAndImportPreserveAllValues() throws Exception {
        String columns = "(id int PRIMARY KEY, a text, b text, c text, d timestamp, e date, f time, g blob, h inet,"
                + " i decimal, j double, k boolean, l uuid, m map<text, int>, n tuple<int, text>, o duration)";
        Path file = directory.resolve("all.csv");
        cluster.runCql("""
                USE test; CREATE TABLE source %1$s; CREATE TABLE target %1$s;
                INSERT INTO source (id, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o) VALUES (-1, '=1+1', '',
                    'é "q",
                line', '2024-02-29T12:00:00.123Z', '2024-02-29', '23:59:59.5', 0xcafe, '::1', -1.50, 1e-9, true,
                    123e4567-e89b-12d3-a456-426614174000, {'it''s': 1}, (1, 'x'), 1h30m);
                INSERT INTO source (id, a) VALUES (2, '''=x');
                COPY source TO '%2$s'; COPY target FROM '%2$s'""".formatted(columns, file)).assertSuccess("Exported 2 rows", "Imported 2 rows");

        assertThat(cluster.runCql("SELECT * FROM test.target")).isEqualTo(cluster.runCql("SELECT * FROM test.source"));
        assertThat(Files.readString(file)).contains("\"'=1+1\"", "\"-1\"");
    }

    @Test
    void importsExportsOfCqlshAndDsbulkExactlyOrNamesTheAmbiguity() throws Exception {
        cluster.runCql("CREATE TABLE test.mixes (id int PRIMARY KEY, title text, tags map<text, boolean>, cover blob)")
                .assertSuccess();
        Path file = directory.resolve("mixes.csv");
        String copy = "COPY test.mixes FROM '" + file + "'";

        Files.writeString(file, """
                id,title
                1,12\\" Mix
                2,'+44
                3,"a,\\"b\\"\\\\nC:\\\\\\\\d"
                """);
        cluster.runCql(copy + " WITH DIALECT = 'cqlsh'").assertSuccess("Imported 3 rows");
        Files.writeString(file, """
                id,title,tags
                4,"7\\" Mix","{\\"a\\":true}"
                5,C:\\new,
                """);
        cluster.runCql(copy).assertSuccess("Imported 2 rows");
        Files.writeString(file, "id,title\n6,10\\\" Mix\n7,'+44\n");
        cluster.runCql(copy).assertFailure("line 2 is ambiguous", "DIALECT = 'cqlsh'");
        Files.writeString(file, "\"id\",\"title\"\r\n\"6\",\"'+44\"\r\n");
        cluster.runCql(copy).assertFailure("line 2 is ambiguous", "DIALECT = 'tutti'");
        Files.writeString(file, "id,title,cover\n8,'+44,yv4=\n");
        cluster.runCql(copy).assertFailure("Base64");
        cluster.runCql(copy + " WITH DIALECT = 'dsbulk'").assertSuccess("Imported 1 row");

        try (CqlSession session = cluster.connect(1)) {
            assertThat(session.execute("SELECT id, title FROM test.mixes").all())
                    .extracting(row -> row.getInt(0) + "=" + row.getString(1))
                    .containsExactlyInAnyOrder(
                            "1=12\" Mix", "2='+44", "3=a,\"b\"\nC:\\d", "4=7\" Mix", "5=C:\\new", "8='+44");
        }
        cluster.runCql("SELECT tags, cover FROM test.mixes").assertSuccess("{'a':true}", "0xcafe");
    }

    @Test
    void copiesUserDefinedTypes() throws Exception {
        Path file = directory.resolve("devices.csv");
        cluster.runCql("""
                USE test; CREATE TYPE device ("Name" text, volumes frozen<set<int>>, seen timestamp);
                CREATE TABLE players (id int PRIMARY KEY, devices frozen<list<device>>);
                CREATE TABLE restored (id int PRIMARY KEY, devices frozen<list<device>>);
                INSERT INTO players (id, devices) VALUES (1, [{"Name": 'Ada''s, "car"', volumes: {7}, seen: 1}, {seen: 2}]);
                COPY players TO '%1$s'; COPY restored FROM '%1$s'""".formatted(file)).assertSuccess("Imported 1 row");
        assertThat(cluster.runCql("SELECT * FROM test.restored"))
                .isEqualTo(cluster.runCql("SELECT * FROM test.players"));

        assertThat(Files.readString(file)).contains("volumes:NULL");

        Files.writeString(file, "id,devices\n3,\"[{Name: 'a: b', volumes: , seen: }]\"\n");
        cluster.runCql("COPY test.restored FROM '" + file + "' WITH DIALECT = 'cqlsh'; SELECT * FROM test.restored")
                .assertSuccess("[{\"Name\":'a: b',volumes:NULL,seen:NULL}]");

        Files.writeString(file, "id,devices\n2,\"[{\\\"Name\\\":\\\"phone\\\",\\\"volumes\\\":[3]}]\"\n");
        cluster.runCql("COPY test.restored FROM '" + file + "' WITH DIALECT = 'dsbulk'")
                .assertSuccess("Imported 1 row");
        cluster.runCql("SELECT devices FROM test.restored WHERE id = 2")
                .assertSuccess("[{\"Name\":'phone',volumes:{3},seen:NULL}]");
    }

    @Test
    void exportAndImportPreserveStaticOnlyPartitionsAndBlankKeys() {
        String columns = "(k text, c int, s text static, v text, PRIMARY KEY (k, c))";
        cluster.runCql("""
                USE test; CREATE TABLE shelves %1$s; CREATE TABLE copied %1$s;
                INSERT INTO shelves (k, s) VALUES (' ', ' ');
                INSERT INTO shelves (k, c, s, v) VALUES ('a', 1, '''+44', '12\\" Mix');
                COPY shelves TO '%2$s'; COPY copied FROM '%2$s'""".formatted(columns, directory.resolve("shelves.csv"))).assertSuccess("Imported 2 rows");

        assertThat(cluster.runCql("SELECT * FROM test.copied")).isEqualTo(cluster.runCql("SELECT * FROM test.shelves"));
    }

    @Test
    void importReadsSpreadsheetDialectsAndExplainsErrors() throws Exception {
        cluster.runCql("CREATE TABLE test.plays (id int PRIMARY KEY, title text, day date)")
                .assertSuccess();
        Path file = directory.resolve("plays.csv");
        String copy = "COPY test.plays FROM '" + file + "'";

        Files.writeString(file, "\uFEFFTitle;ID;day\r\nCafé;1;2024-01-02\r\n;;\r\n");
        cluster.runCql(copy + "; SELECT id, title, day FROM test.plays").assertSuccess("1  Café   2024-01-02");

        Files.writeString(file, "id,day\n2,2024-01-02\n3,01/02/2024\n");
        cluster.runCql(copy).assertFailure("line 3", "column day", "01/02/2024", "1 earlier row");

        Files.writeString(file, "Plays\nid,title\n4,Café\n", Charset.forName("windows-1252"));
        cluster.runCql(copy).assertFailure("ENCODING");
        cluster.runCql(copy + " WITH ENCODING = 'windows-1252'").assertFailure("SKIPROWS");
        cluster.runCql(copy + " WITH ENCODING = 'windows-1252' AND SKIPROWS = 1")
                .assertSuccess("Imported 1 row");
    }
}
