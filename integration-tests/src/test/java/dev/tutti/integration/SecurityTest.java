package dev.tutti.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.servererrors.UnauthorizedException;
import dev.tutti.cli.support.Login;
import dev.tutti.cli.support.Sessions;
import dev.tutti.server.security.ClusterCredentials;
import dev.tutti.server.security.NodeCredentials.Account;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecurityTest {
    private static TestCluster cluster;
    private static ClusterCredentials credentials;

    @TempDir
    Path directory;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = TestCluster.start("security", 3, Map.of(), true);
        credentials = cluster.getLocal().getCredentials();
        new KeyValueTable(cluster).writeRows(0, 10, "value");
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.close();
    }

    @Test
    void nodesReplicateOverTls() {
        cluster.assertConvergence();
    }

    @Test
    void refusesClientsWithoutTlsOrTheRightPassword() throws Exception {
        Path wrongPassword = Files.writeString(directory.resolve("password"), "wrong");
        String host = "--host=" + cluster.getNode(1).getAddress();
        for (List<String> command : List.of(List.of("status", host), List.of("shell", "-e", "USE test", host))) {
            CommandResult.runTutti(command).assertFailure();
            runWithOptions(command, "--tls-ca=" + credentials.getCaFile()).assertFailure();
            runWithOptions(
                            command,
                            "--tls-ca=" + credentials.getCaFile(),
                            "--username=admin",
                            "--password-file=" + wrongPassword)
                    .assertFailure("password");
        }
    }

    @Test
    void roleHasOnlyItsPermissionsAndNoPasswordIsLogged() throws Exception {
        String password = "correct horse battery";
        cluster.runCql("CREATE ROLE reader WITH PASSWORD = '" + password + "' AND LOGIN = true;"
                        + " GRANT SELECT ON KEYSPACE test TO reader")
                .assertSuccess();
        String[] login = {
            "--username=reader", "--password-file=" + Files.writeString(directory.resolve("password"), password)
        };

        runAs(login, "shell", "-e", "SELECT value FROM test.pairs WHERE key = 1")
                .assertSuccess("value1");
        runAs(login, "shell", "-e", "DELETE FROM test.pairs WHERE key = 1").assertFailure("reader");
        runAs(login, "flush").assertFailure();

        String adminPassword =
                Files.readString(credentials.getPasswordFile(Account.ADMIN)).strip();
        for (int number = 1; number <= 3; number++) {
            assertThat(cluster.readLog(number)).doesNotContain(password, adminPassword);
        }
    }

    @Test
    void shellContinuesAfterChangingItsOwnPassword() throws Exception {
        cluster.runCql(
                        "CREATE ROLE owner WITH PASSWORD = 'old' AND LOGIN = true; GRANT SELECT ON KEYSPACE test TO owner")
                .assertSuccess();
        String[] login = {
            "--username=owner", "--password-file=" + Files.writeString(directory.resolve("owner-password"), "old")
        };
        String script = "USE test; ALTER ROLE Owner WITH PASSWORD = 'it''s new';"
                + "SELECT value FROM pairs WHERE key = 1;".repeat(10);

        runAs(login, "shell", "-e", script).assertSuccess("value1");
    }

    @Test
    void openConnectionLosesItsRoleAndCannotTakeOverANewOne() {
        String create = "CREATE ROLE app WITH SUPERUSER = true AND LOGIN = true AND PASSWORD = ";
        String select = "SELECT value FROM test.pairs WHERE key = 1";
        try (CqlSession administrator = cluster.connect(1)) {
            administrator.execute(create + "'old'");
            var login = new Login(credentials.getCaFile(), "app", "old");
            try (CqlSession session = Sessions.connect(cluster.getNode(2).getClientAddress(), List.of(), login)) {
                session.execute(select);

                administrator.execute("ALTER ROLE app WITH LOGIN = false");
                assertThatThrownBy(() -> session.execute(select)).isInstanceOf(UnauthorizedException.class);

                administrator.execute("DROP ROLE app");
                administrator.execute(create + "'new'");
                assertThatThrownBy(() -> session.execute("ALTER ROLE app WITH PASSWORD = 'taken'"))
                        .isInstanceOf(UnauthorizedException.class);
            }
        }
    }

    @Test
    void monitorReadsStatusButRunsNoCommand() {
        String[] login = {"--username=monitor", "--password-file=" + credentials.getPasswordFile(Account.MONITOR)};

        runAs(login, "status").assertSuccess("3 of 3 nodes up");
        runAs(login, "snapshot", "--directory=" + directory).assertFailure();
    }

    private static CommandResult runAs(String[] login, String... command) {
        var arguments = new ArrayList<>(List.of(command));
        arguments.addAll(List.of("--host=" + cluster.getNode(2).getAddress(), "--tls-ca=" + credentials.getCaFile()));
        return runWithOptions(arguments, login);
    }

    private static CommandResult runWithOptions(List<String> command, String... options) {
        var arguments = new ArrayList<>(command);
        arguments.addAll(List.of(options));
        return CommandResult.runTutti(arguments);
    }
}
