package dev.tutti.integration;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The shell stores and prints exactly the given values, or fails with the cause. */
class ShellExactnessTest {
    private static TestCluster cluster;
    private static CqlSession session;

    @TempDir
    Path directory;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = TestCluster.start("shell-exactness", 1);
        session = cluster.connect(1);
        session.execute("CREATE KEYSPACE test WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}");
    }

    @AfterAll
    static void stopCluster() throws Exception {
        session.close();
        cluster.close();
    }

    @BeforeEach
    void dropTable() {
        session.execute("DROP TABLE IF EXISTS test.t");
    }

    @Test
    void ordersStaticColumnsAsTheNamedWriterDoesOrRefuses() throws Exception {
        createTable("id int, position int, name text static, track text, PRIMARY KEY (id, position)");

        importFile("1,1,Road trip,Naima\r\n", "WITH HEADER = false")
                .assertFailure("(id, position, name, track)", "(id, position, track, name)");
        importFile("1,1,Road trip,Naima\r\n", "WITH HEADER = false AND DIALECT = 'cqlsh'")
                .assertSuccess();
        importFile("2,1,Naima,Road trip\n", "WITH HEADER = false AND DIALECT = 'dsbulk'")
                .assertSuccess();

        assertThat(selectRows("name, track")).containsExactly("Road trip|Naima", "Road trip|Naima");
        cluster.runCql("COPY test.t TO '" + getFile() + "'").assertSuccess();
        assertThat(getFile()).content().startsWith("\"id\",\"position\",\"name\",\"track\"");
    }

    @Test
    void importsAStaticOnlyPartitionWithTheEmptyCollectionsOfDsbulk() throws Exception {
        createTable("id int, position int, name text static, tags set<text>, PRIMARY KEY (id, position)");

        importFile("id,position,tags,name\n1,,[],Road trip\n", "").assertSuccess();

        assertThat(selectRows("position, name")).containsExactly("null|Road trip");
    }

    @Test
    void distinguishesHexadecimalFromBase64BlobsOfDsbulk() throws Exception {
        createTable("id int PRIMARY KEY, cover blob");

        importFile("id,cover\n1,0x00\n2,0xcafe\n", "WITH DIALECT = 'dsbulk'").assertSuccess();
        importFile("id,cover\n3,0x00\n4,yv4=\n5,\"\"\n", "WITH DIALECT = 'dsbulk'")
                .assertSuccess();
        importFile("id,cover\n6,0x01\n", "WITH DIALECT = 'dsbulk'").assertFailure("dsbulk_hex", "dsbulk_base64");
        importFile("id,cover\n7,0x02\n", "WITH DIALECT = 'dsbulk_hex'").assertSuccess();

        assertThat(session.execute("SELECT id, cover FROM test.t").all())
                .extracting(row -> row.getFormattedContents())
                .containsExactlyInAnyOrder(
                        "[id:1, cover:0x00]",
                        "[id:2, cover:0xcafe]",
                        "[id:3, cover:0xd31d34]",
                        "[id:4, cover:0xcafe]",
                        "[id:5, cover:0x]",
                        "[id:7, cover:0x02]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"id,phone\r\n1,'+44\r\n", "\uFEFF\"id\",\"phone\"\r\n\"1\",\"'+44\"\r\n"})
    void refusesAnEscapedFormulaInAnExportThatWasSavedAgain(String content) throws Exception {
        createTable("id int PRIMARY KEY, phone text");

        importFile(content, "").assertFailure("line 2 is ambiguous", "DIALECT = 'tutti'");
        assertThat(selectRows("phone")).isEmpty();

        importFile(content, "WITH DIALECT = 'tutti'").assertSuccess();
        assertThat(selectRows("phone")).containsExactly("+44");
    }

    @Test
    void infersNoDialectFromSkippedLine() throws Exception {
        createTable("id int PRIMARY KEY, path text");

        importFile("\"Title\"\nid,path\n1,a\\\\\\\\b\n", "WITH SKIPROWS = 1").assertFailure("line 3 is ambiguous");
    }

    @Test
    void keepsBackslashesBesideValuesInTheStyleOfDsbulk() throws Exception {
        createTable("id int PRIMARY KEY, liked boolean, path text, years set<int>");
        String content = "id,liked,path\n1,1,\"\\\\\\\\server, share\"\n";

        importFile(content, "").assertFailure("line 2 is ambiguous", "DIALECT = 'rfc4180'");
        importFile("id,years,path\n1,[1959],\"a\\\\b\"\n", "").assertFailure("line 2 is ambiguous");
        importFile(content, "WITH DIALECT = 'rfc4180'").assertSuccess();

        assertThat(selectRows("liked, path")).containsExactly("true|\\\\\\\\server, share");
    }

    @Test
    void copiesABlankCompositeKeyALeadingNullAndAReservedName() {
        createTable("artist text, album text, \"true\" text, phone text, PRIMARY KEY ((artist, album))");
        String copy = "COPY test.t (\"true\", phone, artist, album) %s '" + getFile() + "' WITH HEADER = false;";
        session.execute("INSERT INTO test.t (artist, album) VALUES ('', '')");
        session.execute("INSERT INTO test.t (artist, album, phone) VALUES ('a', 'b', '+44')");

        cluster.runCql(copy.formatted("TO") + "TRUNCATE test.t;" + copy.formatted("FROM"))
                .assertSuccess();

        assertThat(selectRows("artist, phone")).containsExactlyInAnyOrder("|null", "a|+44");
    }

    @ParameterizedTest
    @ValueSource(strings = {"11,", "\"\",track", "11,OVERSIZE"})
    void writesNoRowAfterOneWithAnInvalidKey(String invalidLine) throws Exception {
        createTable("id text, track text, PRIMARY KEY (id, track)");
        String lines = IntStream.rangeClosed(1, 300)
                .mapToObj(id -> id == 11 ? invalidLine.replace("OVERSIZE", "x".repeat(1 << 16)) : id + ",track")
                .collect(Collectors.joining("\n"));

        importFile("id,track\n" + lines, "").assertFailure("line 12", "Imported 10 earlier rows");

        assertThat(selectRows("id")).hasSize(10);
    }

    @Test
    void importsAgainAfterAColumnChangedItsType() throws Exception {
        Files.writeString(getFile(), "id,price\n1,7\n");
        String script = "CREATE TABLE test.t (id int PRIMARY KEY, price %s); COPY test.t FROM '" + getFile() + "';";

        cluster.runCql(script.formatted("int") + "DROP TABLE test.t;" + script.formatted("float"))
                .assertSuccess();

        assertThat(selectRows("price")).containsExactly("7.0");
    }

    @Test
    void decodesStatementsAsUtf8OrRefusesThem() throws Exception {
        createTable("name text PRIMARY KEY");
        String insert = "INSERT INTO test.t (name) VALUES ('%s');";
        Files.writeString(directory.resolve("argument.cql"), insert.formatted("Björk"));
        Files.writeString(directory.resolve("latin1.cql"), insert.formatted("Bjørk"), ISO_8859_1);
        Files.writeString(directory.resolve("bom.cql"), "\uFEFF-- comment\r" + insert.formatted("Røyksopp"));

        runShell("-e \"$(cat argument.cql)\"").assertSuccess();
        runShell("-e \"$(cat latin1.cql)\"").assertFailure("U+FFFD");
        runShell("< latin1.cql").assertFailure("not UTF-8");
        runShell("< bom.cql").assertSuccess();

        assertThat(selectRows("name")).containsExactlyInAnyOrder("Björk", "Røyksopp");
    }

    @Test
    void stopsAScriptWhoseOutputCannotBeWritten() throws Exception {
        createTable("id int PRIMARY KEY");
        session.execute("INSERT INTO test.t (id) VALUES (1)");

        runShell("-e 'DESCRIBE TABLE test.t; TRUNCATE test.t' > /dev/full").assertFailure("standard output");

        assertThat(selectRows("id")).hasSize(1);
    }

    @Test
    void exportsThroughALinkToRedirectedOutputBetweenOtherResults() throws Exception {
        createTable("id int PRIMARY KEY");
        session.execute("INSERT INTO test.t (id) VALUES (1959)");
        // Not /dev/stdout itself, which a regression would replace for the whole host.
        Path link = Files.createSymbolicLink(directory.resolve("stdout"), Path.of("/proc/self/fd/1"));

        runShell("-e \"CONSISTENCY ONE; COPY test.t TO 'stdout'; CONSISTENCY ALL\" > rows.csv")
                .assertSuccess();

        assertThat(link).isSymbolicLink();
        assertThat(Files.readString(getFile()))
                .isEqualTo("Consistency level is ONE.\n\"id\"\n\"1959\"\r\nConsistency level is ALL.\n");
    }

    @Test
    void exportsAtTheOffsetOfAnInheritedDescriptorButNotToAnInput() throws Exception {
        createTable("id int PRIMARY KEY");
        session.execute("INSERT INTO test.t (id) VALUES (1959)");
        Files.createSymbolicLink(directory.resolve("output"), Path.of("/proc/self/fd/3"));
        String arguments = "-e \"COPY test.t TO 'output'; CONSISTENCY ALL\" ";
        String expected = "\"id\"\n\"1959\"\r\nConsistency level is ALL.\n";

        runShell(arguments + "> rows.csv 3>&1").assertSuccess();
        assertThat(Files.readString(getFile())).isEqualTo(expected);

        runShell(arguments + "3< rows.csv").assertFailure("descriptor 3");
        assertThat(Files.readString(getFile())).isEqualTo(expected);
    }

    @Test
    void refusesToExportACharacterThatTheEncodingSubstitutes() {
        createTable("id int PRIMARY KEY, price text");
        String export = "COPY test.t TO '" + getFile() + "' WITH ENCODING = 'Shift_JIS'";
        session.execute("INSERT INTO test.t (id, price) VALUES (1, '100円')");
        cluster.runCql(export).assertSuccess();

        session.execute("INSERT INTO test.t (id, price) VALUES (2, '¥100')");

        cluster.runCql(export).assertFailure("Shift_JIS", "cannot represent");
    }

    private static void createTable(String columns) {
        session.execute("CREATE TABLE test.t (" + columns + ")");
    }

    private Path getFile() {
        return directory.resolve("rows.csv");
    }

    private CommandResult importFile(String content, String options) throws IOException {
        Files.writeString(getFile(), content);
        return cluster.runCql("COPY test.t FROM '" + getFile() + "' " + options);
    }

    /** Runs the launcher in the POSIX locale, with arguments and redirections in the syntax of sh. */
    private CommandResult runShell(String arguments) throws IOException, InterruptedException {
        var process = new ProcessBuilder(
                "sh",
                "-c",
                "LC_ALL=POSIX exec \"$0\" shell --host " + cluster.getNode(1).getAddress() + " " + arguments,
                Path.of(CommandResult.LAUNCHER).toAbsolutePath().toString());
        return CommandResult.runProcess(process.directory(directory.toFile()));
    }

    private static List<String> selectRows(String columns) {
        return session.execute("SELECT " + columns + " FROM test.t")
                .map(row -> IntStream.range(0, row.size())
                        .mapToObj(index -> String.valueOf(row.getObject(index)))
                        .collect(Collectors.joining("|")))
                .all();
    }
}
