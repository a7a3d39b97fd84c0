package dev.tutti.cql;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.request.AuthResponse;
import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.request.Register;
import com.datastax.oss.protocol.internal.request.Startup;
import com.datastax.oss.protocol.internal.response.AuthSuccess;
import com.datastax.oss.protocol.internal.response.Authenticate;
import com.datastax.oss.protocol.internal.response.result.Prepared;
import dev.tutti.cql.types.Values;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AccessControlTest {
    private static final String INSERT = "INSERT INTO ks.t (k) VALUES (1)";
    private static final String SELECT = "SELECT * FROM ks.t";

    private final TestNode node = new TestNode();
    private TestClient administrator;

    @BeforeEach
    void createRole() {
        node.requireLogin();
        administrator = logIn(TestNode.ADMINISTRATOR, TestNode.ADMINISTRATOR_PASSWORD);
        administrator.run(
                "CREATE TABLE ks.t (k int PRIMARY KEY)", "CREATE ROLE app WITH PASSWORD = 'secret' AND LOGIN = true");
    }

    private TestClient start() {
        TestClient client = node.open();
        assertThat(client.call(new Startup())).isInstanceOf(Authenticate.class);
        return client;
    }

    private static Message sendPassword(TestClient client, String role, String password) {
        return client.call(new AuthResponse(ByteBuffer.wrap(Values.ofText("\0" + role + "\0" + password))));
    }

    private TestClient logIn(String role, String password) {
        TestClient client = start();
        assertThat(sendPassword(client, role, password)).isInstanceOf(AuthSuccess.class);
        return client;
    }

    @Test
    void needsModifyForCountersAndListEdits() {
        administrator.run(
                "CREATE TABLE ks.plays (k int PRIMARY KEY, n counter)",
                "CREATE TABLE ks.queues (k int PRIMARY KEY, l list<int>)",
                "GRANT SELECT ON KEYSPACE ks TO app");
        TestClient client = logIn("app", "secret");
        List<String> writes = List.of(
                "UPDATE ks.plays SET n += 1 WHERE k = 1",
                "DELETE FROM ks.plays WHERE k = 1",
                "UPDATE ks.queues SET l -= [1] WHERE k = 1");

        writes.forEach(text -> assertThat(client.getError(text)).startsWith("UNAUTHORIZED"));
        administrator.run("REVOKE SELECT ON KEYSPACE ks FROM app", "GRANT MODIFY ON KEYSPACE ks TO app");
        writes.forEach(client::run);
    }

    /** A mismatch in checkPassword costs the pause for a wrong password. */
    @Test
    void changesPasswordWithoutALoginCheck() {
        node.checkedRoleNames.clear();

        administrator.run("ALTER ROLE app WITH PASSWORD = 'changed'");
        logIn("app", "changed").run("SELECT key FROM system.local");

        assertThat(node.checkedRoleNames)
                .as("checks, including that of the login")
                .containsExactly("app");
    }

    @Test
    void servesNothingBeforeLoginAndClosesAfterThreeFailures() {
        TestClient client = start();

        assertThat(client.getError("SELECT * FROM system.local")).startsWith("PROTOCOL_ERROR");
        assertThat(TestClient.formatError(client.call(new Register(List.of("SCHEMA_CHANGE")))))
                .startsWith("PROTOCOL_ERROR");
        for (String role : List.of("app", "missing", TestNode.ADMINISTRATOR)) {
            assertThat(client.isClosed()).isFalse();
            assertThat(TestClient.formatError(sendPassword(client, role, "wrong")))
                    .startsWith("BAD_CREDENTIALS");
        }
        assertThat(client.isClosed()).isTrue();
    }

    @Test
    void sendsNoSchemaEventToADroppedRole() {
        TestClient client = logIn("app", "secret");
        client.call(new Register(List.of("SCHEMA_CHANGE")));

        administrator.run("DROP ROLE app", "CREATE TABLE ks.later (k int PRIMARY KEY)");

        assertThat(client.receiveAll()).isEmpty();
        assertThat(client.isClosed()).isTrue();
    }

    @Test
    void namesThePermissionToGrant() {
        TestClient client = logIn("app", "secret");

        assertThat(client.getError(SELECT)).contains("no SELECT permission on keyspace ks");
        assertThat(client.getError(INSERT)).contains("no MODIFY permission on keyspace ks");
        assertThat(client.getError("DROP TABLE ks.t")).contains("no CREATE/ALTER/DROP permission on keyspace ks");
    }

    @Test
    void requiresBothPermissionsForAConditionalStatement() {
        TestClient client = logIn("app", "secret");
        String statement = INSERT + " IF NOT EXISTS";
        assertThat(client.getError(statement)).contains("no MODIFY permission");

        administrator.run("GRANT MODIFY ON KEYSPACE ks TO app");
        assertThat(client.getError(statement)).contains("no SELECT permission");

        administrator.run("GRANT SELECT ON KEYSPACE ks TO app");
        assertThat(client.select(statement)).containsExactly("true");
    }

    @Test
    void closesAConnectionThatSendsTooMuchBeforeLogin() {
        TestClient client = start();
        byte[] frame = client.encode(1, new Query("x".repeat(1 << 20)));

        client.send(Arrays.copyOf(frame, CqlSettings.DEFAULTS.maxUnauthenticatedBytes() + 1));

        assertThat(client.isClosed()).isTrue();
    }

    @Test
    void keepsThePasswordWhileLoginIsDisabled() {
        administrator.run("ALTER ROLE app WITH LOGIN = false");
        assertThat(TestClient.formatError(sendPassword(start(), "app", "secret")))
                .startsWith("BAD_CREDENTIALS");

        administrator.run("ALTER ROLE app WITH LOGIN = true");
        logIn("app", "secret");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            INSERT INTO ks.t JSON '{"k": 1}'       | MODIFY
            SELECT JSON * FROM ks.t                | SELECT
            SELECT max(k) FROM ks.t                | SELECT
            SELECT count(k) FROM ks.t GROUP BY k   | SELECT
            """)
    void requiresPermissionsForJsonAndAggregates(String statement, String permission) {
        TestClient client = logIn("app", "secret");
        assertThat(client.getError(statement)).startsWith("UNAUTHORIZED");

        administrator.run("GRANT " + permission + " ON KEYSPACE ks TO app");
        client.run(statement);
    }

    @Test
    void appliesGrantsAndRevocationsToOpenConnectionsAndCachedPlans() {
        TestClient client = logIn("app", "secret");
        administrator.run(SELECT, INSERT);
        Prepared insert = administrator.prepare(INSERT);
        assertThat(client.getError(SELECT)).startsWith("UNAUTHORIZED");

        administrator.run("GRANT SELECT ON KEYSPACE ks TO app");
        client.run(SELECT);
        assertThat(TestClient.formatError(client.call(TestClient.createExecute(insert))))
                .startsWith("UNAUTHORIZED");

        administrator.run("GRANT ALL ON ALL KEYSPACES TO app");
        client.run(INSERT, "ALTER TABLE ks.t ADD v int");

        administrator.run("REVOKE ALL ON ALL KEYSPACES FROM app");
        assertThat(client.select("LIST ALL PERMISSIONS")).containsExactly("'app' 'app' '<keyspace ks>' 'SELECT'");

        administrator.run("DROP ROLE app");
        assertThat(client.getError(SELECT)).startsWith("UNAUTHORIZED");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "BEGIN BATCH " + INSERT + " APPLY BATCH",
                "TRUNCATE ks.t",
                "ALTER KEYSPACE ks WITH durable_writes = true",
                "ALTER KEYSPACE IF EXISTS absent WITH durable_writes = true",
                "CREATE TABLE IF NOT EXISTS ks.t (k int PRIMARY KEY)",
                "ALTER TABLE ks.t WITH compaction = {'class': 'LeveledCompactionStrategy'}",
                "ALTER TABLE ks.t DROP IF EXISTS absent",
                "DROP TABLE IF EXISTS ks.absent",
                "DROP TYPE IF EXISTS ks.absent",
                "DROP KEYSPACE IF EXISTS absent",
                "DROP ROLE IF EXISTS absent",
                "REVOKE MODIFY ON KEYSPACE ks FROM app",
                "DELETE FROM ks.t WHERE k IN ()",
                "DROP TABLE ks.t",
                "CREATE KEYSPACE other WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}",
                "CREATE ROLE other",
                "ALTER ROLE app WITH SUPERUSER = true",
                "ALTER ROLE other WITH PASSWORD = 'x'",
                "DROP ROLE other",
                "GRANT MODIFY ON KEYSPACE ks TO app",
                "LIST ROLES OF other"
            })
    void refusesWhatAReaderMayNotDo(String statement) {
        administrator.run("GRANT SELECT ON ALL KEYSPACES TO app");

        assertThat(logIn("app", "secret").getError(statement)).startsWith("UNAUTHORIZED");
    }

    @Test
    void letsARoleChangeItsPasswordAndSeeOnlyItself() {
        administrator.run("CREATE ROLE root WITH SUPERUSER = true");

        logIn("app", "secret").run("ALTER ROLE app WITH PASSWORD = 'changed'");

        assertThat(logIn("app", "changed").select("LIST ROLES")).containsExactly("'app' false true 'default'");
        assertThat(administrator.select("LIST ROLES"))
                .containsExactly("'app' false true 'default'", "'root' true false 'default'");
    }

    @Test
    void refusesGrantsThatWouldGiveMoreThanTheyName() {
        assertThat(administrator.getError("GRANT CREATE ON KEYSPACE ks TO app")).startsWith("INVALID");
        assertThat(administrator.getError("GRANT SELECT ON TABLE ks.t TO app")).startsWith("INVALID");
    }

    @ParameterizedTest
    @ValueSource(strings = {SELECT, "SELECT * FROM system.local", "LIST ROLES", "ALTER ROLE app WITH PASSWORD = 'x'"})
    void refusesAndClosesAConnectionWhoseRoleWasReplaced(String statement) {
        TestClient client = logIn("app", "secret");
        administrator.run(
                "DROP ROLE app", "CREATE ROLE app WITH PASSWORD = 'new' AND LOGIN = true AND SUPERUSER = true");

        assertThat(client.getError(statement)).startsWith("UNAUTHORIZED");
        assertThat(client.isClosed()).isTrue();
        logIn("app", "new").run(SELECT);
    }

    @ParameterizedTest
    @ValueSource(strings = {INSERT, "DESCRIBE KEYSPACES", "ALTER ROLE app WITH LOGIN = true", "CREATE ROLE other"})
    void refusesOpenConnectionsWhileLoginIsDisabled(String statement) {
        administrator.run("ALTER ROLE app WITH SUPERUSER = true");
        TestClient client = logIn("app", "secret");

        administrator.run("ALTER ROLE app WITH LOGIN = false");
        assertThat(client.getError(statement)).startsWith("UNAUTHORIZED").contains("LOGIN = false");

        administrator.run("ALTER ROLE app WITH LOGIN = true AND PASSWORD = 'secret'");
        client.run(statement);
    }

    @ParameterizedTest
    @ValueSource(strings = {"ALTER ROLE app WITH PASSWORD = 'x'", "CREATE ROLE other WITH PASSWORD = 'x'"})
    void refusesAStatementWhoseRoleIsReplacedDuringTheHashing(String statement) {
        administrator.run("ALTER ROLE app WITH SUPERUSER = true");
        TestClient client = logIn("app", "secret");
        CompletableFuture<Void> hashing = node.suspendNextHash();
        client.send(client.encode(1, new Query(statement)));

        administrator.run(
                "DROP ROLE app", "CREATE ROLE app WITH PASSWORD = 'new' AND LOGIN = true AND SUPERUSER = true");
        hashing.complete(null);

        assertThat(TestClient.formatError(client.receiveFrame().message)).startsWith("UNAUTHORIZED");
    }

    @Test
    void bindsALoginToTheRoleWhosePasswordWasChecked() {
        TestClient client = start();
        CompletableFuture<Void> hashing = node.suspendNextHash();
        client.send(client.encode(1, new AuthResponse(ByteBuffer.wrap(Values.ofText("\0app\0secret")))));

        administrator.run(
                "DROP ROLE app", "CREATE ROLE app WITH PASSWORD = 'new' AND LOGIN = true AND SUPERUSER = true");
        hashing.complete(null);
        client.receiveFrame();

        assertThat(client.getError(SELECT)).startsWith("UNAUTHORIZED");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE ROLE admin WITH PASSWORD = 'x' AND LOGIN = true",
                "CREATE ROLE IF NOT EXISTS ADMIN",
                "ALTER ROLE IF EXISTS admin WITH PASSWORD = 'x'",
                "GRANT SELECT ON KEYSPACE ks TO admin"
            })
    void reservesTheAdministratorsName(String statement) {
        assertThat(administrator.getError(statement)).startsWith("INVALID").contains("reserved");
    }

    @Test
    void requiresSchemaPermissionsForTypes() {
        List<String> statements = List.of("CREATE TYPE ks.u (a int)", "ALTER TYPE ks.u ADD b int", "DROP TYPE ks.u");
        administrator.run("GRANT SELECT, MODIFY ON KEYSPACE ks TO app");
        TestClient client = logIn("app", "secret");

        assertThat(statements).map(client::getError).allMatch(error -> error.startsWith("UNAUTHORIZED"));
        administrator.run("GRANT CREATE, ALTER, DROP ON KEYSPACE ks TO app");
        statements.forEach(client::run);
    }

    @Test
    void refusesCredentialsThatNoLoginCouldCarry() {
        for (String role :
                List.of("'a\0b'", "a WITH PASSWORD = 'a\0b'", "a WITH PASSWORD = '" + "x".repeat(1_025) + "'")) {
            assertThat(administrator.getError("CREATE ROLE " + role))
                    .startsWith("INVALID")
                    .contains("no NUL");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE ROLE other WITH PASSWORD 'hunter2'",
                "CREATE ROLE other WITH PASSWORD = 'hunter2",
                "CREATE ROLE other WITH PASSWORD = 'it's hunter2'",
                "CREATE ROLE other WITH PASSWORD = hunter2",
                "CREATE ROLE other WITH PASSWORD = \"hunter2",
                "/* a */ alter role other with pasword 'hunter2'",
                "CRAETE ROLE other WITH PASSWORD = 'hunter2",
                "ALTER ROLE other WITH LOGIN = true PASSWORD = 'hunter2'"
            })
    void omitsPasswordFromSyntaxError(String statement) {
        assertThat(administrator.getError(statement)).startsWith("SYNTAX_ERROR").doesNotContain("hunter2");
    }

    @Test
    void closesOtherConnectionsOfARoleAfterANewPassword() {
        administrator.run("GRANT SELECT ON KEYSPACE ks TO app");
        TestClient owner = logIn("app", "secret");
        TestClient other = logIn("app", "secret");

        owner.run("ALTER ROLE app WITH PASSWORD = 'changed'", SELECT);

        assertThat(other.getError(SELECT)).startsWith("UNAUTHORIZED").contains("password");
        assertThat(other.isClosed()).isTrue();
        administrator.run("ALTER ROLE app WITH PASSWORD = 'third'");
        assertThat(owner.getError("ALTER ROLE app WITH PASSWORD = 'changed'")).startsWith("UNAUTHORIZED");
        logIn("app", "third").run(SELECT);
    }

    @Test
    void closesConnectionWhenLoginIsRestoredWithANewPassword() {
        administrator.run("GRANT SELECT ON KEYSPACE ks TO app");
        TestClient client = logIn("app", "secret");
        administrator.run("ALTER ROLE app WITH LOGIN = false");

        administrator.run("ALTER ROLE app WITH LOGIN = true AND PASSWORD = 'changed'");

        assertThat(client.getError(SELECT)).startsWith("UNAUTHORIZED").contains("password");
        assertThat(client.isClosed()).isTrue();
        logIn("app", "changed").run(SELECT);
    }

    @Test
    void refusesAPythonLoginInTheMinorityByClosingTheConnection() {
        node.cluster.setInMinority(true);
        TestClient python = node.open();
        python.call(new Startup(Map.of("CQL_VERSION", "3.0.0", "DRIVER_NAME", "DataStax Python Driver")));

        Message mismatch = python.call(createLogin("wrong"));
        python.send(python.encode(1, createLogin("secret")));
        Message otherDriversResponse = start().call(createLogin("secret"));

        assertThat(TestClient.formatError(mismatch)).contains("incorrect");
        assertThat(python.receiveAll()).isEmpty();
        assertThat(python.isClosed()).isTrue();
        assertThat(TestClient.formatError(otherDriversResponse)).contains("BOOTSTRAPPING");
    }

    private static AuthResponse createLogin(String password) {
        return new AuthResponse(ByteBuffer.wrap(Values.ofText("\0app\0" + password)));
    }

    @Test
    void keepsConnectionsWhenTheSamePasswordIsSetAgain() {
        TestClient client = logIn("app", "secret");

        administrator.run("ALTER ROLE app WITH PASSWORD = 'secret'");

        assertThat(client.select("LIST ROLES")).hasSize(1);
    }

    @Test
    void closesConnectionOfTheAdministratorAfterANewPassword() {
        node.setAdministratorPassword("changed");

        assertThat(administrator.getError(SELECT)).startsWith("UNAUTHORIZED").contains("password");
        assertThat(administrator.isClosed()).isTrue();
        logIn(TestNode.ADMINISTRATOR, "changed").run(SELECT);
    }
}
