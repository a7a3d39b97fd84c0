package dev.tutti.cli.shell;

import com.datastax.oss.driver.api.core.CqlSession;
import dev.tutti.cli.support.Login;
import dev.tutti.cql.parser.CqlParser.AlterRoleContext;
import dev.tutti.cql.parser.StatementParser;
import dev.tutti.cql.parser.Syntax;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;

/** The shell's driver session. It is replaced when its role sets a new password, which ends the session's connections. */
final class ShellSession implements AutoCloseable {
    private static final Pattern ROLE_CHANGE = Pattern.compile("(?is)ALTER\\b.*\\bPASSWORD\\b");

    private final Login login;
    private final Function<Login, CqlSession> connector;
    private CqlSession session;

    ShellSession(Login login, Function<Login, CqlSession> connector) {
        this.login = login;
        this.connector = connector;
        session = connector.apply(login);
    }

    CqlSession getSession() {
        return session;
    }

    /** Logs in again if statement, which has succeeded, set the password of this session's role. */
    void handleSuccess(String statement) {
        findOwnPassword(statement).ifPresent(password -> {
            try (CqlSession previous = session) {
                session = connector.apply(new Login(login.caFile(), login.userName(), password));
                previous.getKeyspace().ifPresent(keyspace -> session.execute("USE " + keyspace.asCql(false)));
            }
        });
    }

    private Optional<String> findOwnPassword(String statement) {
        if (login.password() != null
                && ROLE_CHANGE.matcher(statement).lookingAt()
                && StatementParser.parseStatement(statement).getChild(0) instanceof AlterRoleContext alteration
                && Syntax.getRoleName(alteration.roleName()).equals(login.userName())) {
            return alteration.property().stream()
                    .filter(property -> Syntax.getName(property.name).equals("password"))
                    .map(property -> Syntax.getLiteral(property.literal()).text())
                    .findFirst();
        }
        return Optional.empty();
    }

    @Override
    public void close() {
        session.close();
    }
}
