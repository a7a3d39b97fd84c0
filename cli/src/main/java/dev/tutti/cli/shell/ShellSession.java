package dev.tutti.cli.shell;

import com.datastax.oss.driver.api.core.CqlIdentifier;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.ExecutionInfo;
import com.datastax.oss.driver.api.core.metadata.EndPoint;
import com.datastax.oss.driver.api.core.metadata.Metadata;
import com.datastax.oss.driver.api.core.metadata.Node;
import com.datastax.oss.driver.api.core.servererrors.InvalidQueryException;
import dev.tutti.cli.support.CommandException;
import dev.tutti.cli.support.Errors;
import dev.tutti.cli.support.Login;
import dev.tutti.cql.parser.CqlParser.AlterRoleContext;
import dev.tutti.cql.parser.StatementParser;
import dev.tutti.cql.parser.Syntax;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.regex.Pattern;

/** The shell's driver session. It is replaced when its role sets a new password, which ends the session's connections,
 * and when a schema refresh fails. */
final class ShellSession implements AutoCloseable {
    private static final Pattern ROLE_CHANGE = Pattern.compile("(?is)ALTER\\b.*\\bPASSWORD\\b");
    private static final int REFRESH_TIMEOUT_SECONDS = 15;
    private static final int MAX_REFRESH_ATTEMPT_COUNT = 3;

    private final BiFunction<Login, List<EndPoint>, CqlSession> connector;
    private Login login;
    private CqlSession session;
    private boolean hasFailedRefresh;

    /** connector also takes the nodes that the previous session knew. */
    ShellSession(Login login, BiFunction<Login, List<EndPoint>, CqlSession> connector) {
        this.login = login;
        this.connector = connector;
        session = connector.apply(login, List.of());
    }

    /** Discards the requests that have yet to reach their nodes. The next statement opens a new session. */
    void resetConnections() {
        session.forceCloseAsync().toCompletableFuture().join();
    }

    /** Returns the session without reconnecting. Its keyspace and metadata stay readable if it is closed. */
    CqlSession getLastSession() {
        return session;
    }

    CqlSession getSession() {
        if (session.isClosed()) {
            replaceSession();
        }
        return session;
    }

    /** Logs in again if statement, which has succeeded, set the password of this session's role. */
    void handleSuccess(String statement, ExecutionInfo execution) {
        hasFailedRefresh = !execution.isSchemaInAgreement();
        findOwnPassword(statement).ifPresent(password -> {
            login = new Login(login.caFile(), login.userName(), password);
            replaceSession();
        });
    }

    /** A schema statement waits for its refresh, which the driver may never run after a failed one. */
    void reconnectAfterFailedRefresh() {
        if (hasFailedRefresh) {
            replaceSession();
        }
    }

    /** Reads the schema, through a new session if the control node does not answer. */
    Metadata refreshSchema() {
        for (int attempt = 1; ; attempt++) {
            try {
                return getSession()
                        .refreshSchemaAsync()
                        .toCompletableFuture()
                        .orTimeout(REFRESH_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                        .join();
            } catch (CompletionException e) {
                if (attempt == MAX_REFRESH_ATTEMPT_COUNT) {
                    throw new CommandException("cannot read the schema: " + Errors.describeError(e), e);
                }
                replaceSession();
            }
        }
    }

    private void replaceSession() {
        CqlSession replacement = connector.apply(
                login,
                session.getMetadata().getNodes().values().stream()
                        .map(Node::getEndPoint)
                        .toList());
        if (replacement.getMetadata().getNodes().keySet().stream().noneMatch(this::isKnownHostId)) {
            replacement.close();
            throw new CommandException("cannot reconnect: another cluster answers at the address of a known node");
        }
        try (CqlSession previous = session) {
            session = replacement;
            hasFailedRefresh = false;
            previous.getKeyspace().ifPresent(this::restoreKeyspace);
        }
    }

    /** Returns the number of nodes that the driver knows, without alias rows. */
    long countMembers() {
        return session.getMetadata().getNodes().keySet().stream()
                .filter(this::isKnownHostId)
                .count();
    }

    /** The ids of alias rows, whose upper half is zero, are the same in every cluster. */
    private boolean isKnownHostId(UUID hostId) {
        return hostId.getMostSignificantBits() != 0
                && session.getMetadata().getNodes().containsKey(hostId);
    }

    private void restoreKeyspace(CqlIdentifier keyspace) {
        try {
            var _ = Retries.executeWithRetries(() -> session.execute("USE " + keyspace.asCql(false)));
        } catch (InvalidQueryException _) {
            // The keyspace was dropped, which only statements with unqualified names have to report.
        }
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
