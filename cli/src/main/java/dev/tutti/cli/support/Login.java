package dev.tutti.cli.support;

import dev.tutti.server.api.AdminClient;
import dev.tutti.server.security.ClusterCredentials;
import dev.tutti.server.security.NodeCredentials.Account;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * What a client needs to connect to a cluster.
 *
 * @param caFile null if the cluster has no TLS
 * @param password null if the cluster has no authentication
 */
public record Login(
        @Nullable Path caFile, String userName, @Nullable String password) {
    public static final Login NONE = new Login(null, "", null);

    /** Returns the administrator's login from a directory that {@code tutti init} created. */
    public static Login readAdministrator(Path credentialsDirectory) throws IOException {
        var credentials = new ClusterCredentials(credentialsDirectory);
        return new Login(
                credentials.getCaFile(),
                Account.ADMIN.getUserName(),
                readPassword(credentials.getPasswordFile(Account.ADMIN)));
    }

    static String readPassword(Path file) throws IOException {
        return Files.readString(file).lines().findFirst().orElse("");
    }

    public AdminClient createAdminClient(String host, int port) {
        return new AdminClient(new AdminClient.Options(host, port, caFile, userName, password));
    }

    @Override
    public String toString() {
        return "Login[userName=" + userName + "]";
    }
}
