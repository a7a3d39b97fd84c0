package dev.tutti.cli.support;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The node to contact and the login. No option takes a password, because process arguments are public. */
public final class ConnectionOptions {
    public static final String PASSWORD_VARIABLE = "TUTTI_PASSWORD";

    @Option(names = "--host", paramLabel = "ADDRESS", description = "The node to contact (default: ${DEFAULT-VALUE}).")
    String host = "127.0.0.1";

    @Option(
            names = "--credentials",
            paramLabel = "DIRECTORY",
            defaultValue = "${env:TUTTI_CREDENTIALS}",
            description = "Use TLS and log in as admin with a directory from 'tutti init' (or TUTTI_CREDENTIALS).")
    @Nullable
    Path credentialsDirectory;

    @Option(
            names = "--username",
            paramLabel = "NAME",
            description = "Log in with the password in --password-file or " + PASSWORD_VARIABLE + ".")
    @Nullable
    String userName;

    @Option(names = "--password-file", paramLabel = "FILE", description = "A file whose first line is the password.")
    @Nullable
    Path passwordFile;

    @Option(
            names = "--tls-ca",
            paramLabel = "FILE",
            description = "Use TLS, and trust the certificates in this PEM file.")
    @Nullable
    Path caFile;

    public String getHost() {
        return host;
    }

    public Login readLogin() throws IOException {
        Login base = credentialsDirectory == null ? Login.NONE : Login.readAdministrator(credentialsDirectory);
        Path trustedFile = caFile == null ? base.caFile() : caFile;
        if (userName == null) {
            if (passwordFile != null) {
                throw new CommandException("--password-file needs --username");
            }
            return new Login(trustedFile, base.userName(), base.password());
        }
        String password = passwordFile == null ? System.getenv(PASSWORD_VARIABLE) : Login.readPassword(passwordFile);
        if (password == null) {
            throw new CommandException("--username needs --password-file or " + PASSWORD_VARIABLE);
        }
        return new Login(trustedFile, userName, password);
    }
}
