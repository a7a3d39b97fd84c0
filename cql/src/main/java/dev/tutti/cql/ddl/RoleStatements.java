package dev.tutti.cql.ddl;

import dev.tutti.cluster.change.ChangeFailedException.Reason;
import dev.tutti.cluster.change.RoleChange;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.Credentials;
import dev.tutti.cluster.metadata.Role;
import dev.tutti.core.runtime.Futures;
import dev.tutti.cql.Authenticator;
import dev.tutti.cql.execution.ColumnSpec;
import dev.tutti.cql.execution.Plan;
import dev.tutti.cql.execution.Session;
import dev.tutti.cql.execution.StatementAttempt;
import dev.tutti.cql.parser.CqlParser.AlterRoleContext;
import dev.tutti.cql.parser.CqlParser.CreateRoleContext;
import dev.tutti.cql.parser.CqlParser.DropRoleContext;
import dev.tutti.cql.parser.CqlParser.ListRolesContext;
import dev.tutti.cql.parser.CqlParser.PropertyContext;
import dev.tutti.cql.parser.Syntax;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.cql.types.NativeType;
import dev.tutti.cql.types.Values;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compiles CREATE, ALTER, DROP and LIST of roles. Only superusers manage roles, but a role may change its password. */
public final class RoleStatements {
    static final String AUTH_KEYSPACE = "system_auth";

    private static final int MAX_NAME_LENGTH = 256;
    private static final int MAX_PASSWORD_LENGTH = 1_024;
    private static final List<ColumnSpec> ROLE_COLUMNS = List.of(
            new ColumnSpec(AUTH_KEYSPACE, "roles", "role", NativeType.TEXT),
            new ColumnSpec(AUTH_KEYSPACE, "roles", "super", NativeType.BOOLEAN),
            new ColumnSpec(AUTH_KEYSPACE, "roles", "login", NativeType.BOOLEAN),
            new ColumnSpec(AUTH_KEYSPACE, "roles", "priority", NativeType.TEXT));

    private final Authenticator authenticator;

    /** A role's WITH clause; an option is null if the clause lacks it. */
    private record Options(
            @Nullable String password,
            @Nullable Boolean canLogIn,
            @Nullable Boolean isSuperuser,
            Role.@Nullable Priority priority) {
        static Options parse(List<PropertyContext> clause) {
            var properties = new Properties(clause, List.of("password", "login", "superuser", "priority"));
            String password = properties.findText("password");
            if (password != null) {
                checkCredential("A password", password, MAX_PASSWORD_LENGTH);
            }
            return new Options(
                    password,
                    properties.findBoolean("login"),
                    properties.findBoolean("superuser"),
                    parsePriority(properties.findText("priority")));
        }

        private static Role.@Nullable Priority parsePriority(@Nullable String text) {
            return text == null
                    ? null
                    : Stream.of(Role.Priority.values())
                            .filter(priority -> priority.name().equalsIgnoreCase(text))
                            .findFirst()
                            .orElseThrow(() ->
                                    CqlException.invalid("PRIORITY must be 'default', 'background' or 'foreground'"));
        }

        Credentials applyTo(Credentials current, Optional<String> newHash) {
            return new Credentials(
                    newHash.orElse(current.passwordHash()), Objects.requireNonNullElse(canLogIn, current.canLogIn()));
        }
    }

    public RoleStatements(Authenticator authenticator) {
        this.authenticator = authenticator;
    }

    public Plan compileCreate(CreateRoleContext statement) {
        String name = Syntax.getRoleName(statement.roleName());
        checkCredential("A role name", name, MAX_NAME_LENGTH);
        checkNotAdministrator(name);
        Options options = Options.parse(statement.property());
        Reason ignoredReason = SchemaStatements.getIgnoredReason(statement);
        return attempt -> {
            checkSuperuser(attempt, "create roles");

            attempt.continueAfter(hashPassword(attempt, options, null), hash -> {
                checkSuperuser(attempt, "create roles");
                String stored = options.applyTo(Credentials.NONE, hash).encode();
                var change = new RoleChange.CreateRole(
                        name, stored, Boolean.TRUE.equals(options.isSuperuser()), options.priority());
                propose(attempt, change, ignoredReason);
            });
        };
    }

    /** Refuses text that no login could carry: its token is limited in size, and zero bytes separate its fields. */
    private static void checkCredential(String subject, String text, int maxLength) {
        if (text.isEmpty() || text.length() > maxLength || text.indexOf('\0') >= 0) {
            throw CqlException.invalid(subject + " must have 1 to " + maxLength + " characters, and no NUL");
        }
    }

    static void checkNotAdministrator(String name) {
        if (name.equals(Authenticator.ADMINISTRATOR_NAME)) {
            throw CqlException.invalid(
                    "The name " + name
                            + " is reserved for the built-in account, which has every right and whose password `tutti init` sets");
        }
    }

    public Plan compileAlter(AlterRoleContext statement) {
        String name = Syntax.getRoleName(statement.roleName());
        checkNotAdministrator(name);
        Options options = Options.parse(statement.property());
        Reason ignoredReason = SchemaStatements.getIgnoredReason(statement);
        return attempt -> {
            checkMayAlter(attempt, name, options);

            Role role = attempt.getPlannedMetadata().getRole(name);
            attempt.continueAfter(
                    hashPassword(attempt, options, Credentials.of(role).passwordHash()), hash -> {
                        // The client's role may have been dropped, replaced or demoted during the hashing.
                        checkMayAlter(attempt, name, options);
                        if (name.equals(attempt.getSession().getRoleName())) {
                            hash.ifPresent(attempt.getSession()::acceptPasswordHash);
                        }
                        Credentials current = Credentials.of(
                                attempt.getShard().getCluster().getMetadata().getRole(name));
                        boolean keepsCredentials = hash.isEmpty() && options.canLogIn() == null;
                        String stored = keepsCredentials
                                ? null
                                : options.applyTo(current, hash).encode();
                        String expected = keepsCredentials ? null : current.encode();
                        propose(
                                attempt,
                                new RoleChange.AlterRole(
                                        name, stored, options.isSuperuser(), expected, options.priority()),
                                ignoredReason);
                    });
        };
    }

    private static void checkMayAlter(StatementAttempt attempt, String name, Options options) {
        attempt.getSession().checkLogin();
        boolean isOwnRole = name.equals(attempt.getSession().getRoleName());
        if (isOwnRole && options.isSuperuser() != null) {
            throw CqlException.unauthorized("A role cannot change its own superuser status");
        }
        if (!isOwnRole || options.canLogIn() != null || options.priority() != null) {
            checkSuperuser(attempt, "alter roles");
        }
    }

    public Plan compileDrop(DropRoleContext statement) {
        String name = Syntax.getRoleName(statement.roleName());
        Reason ignoredReason = SchemaStatements.getIgnoredReason(statement);
        return attempt -> {
            checkSuperuser(attempt, "drop roles");
            if (name.equals(attempt.getSession().getRoleName())) {
                throw CqlException.invalid("Cannot drop the role that is logged in: " + name);
            }
            propose(attempt, new RoleChange.DropRole(name), ignoredReason);
        };
    }

    public Plan compileList(ListRolesContext statement) {
        String name = statement.roleName() == null ? null : Syntax.getRoleName(statement.roleName());
        return attempt -> attempt.completeWithRows(
                ROLE_COLUMNS,
                selectVisibleRoles(attempt, name)
                        .map(role -> List.of(
                                Values.ofText(role.name()),
                                Values.ofBoolean(role.isSuperuser()),
                                Values.ofBoolean(Credentials.of(role).canLogIn()),
                                Values.ofText(role.getEffectivePriority().name().toLowerCase(Locale.ROOT))))
                        .toList());
    }

    /** Returns the named role, or without a name all that the client may see, in ascending order of name. */
    static Stream<Role> selectVisibleRoles(StatementAttempt attempt, @Nullable String name) {
        Session session = attempt.getSession();
        ClusterMetadata metadata = attempt.getShard().getCluster().getMetadata();
        if (name != null && !name.equals(session.getRoleName())) {
            checkSuperuser(attempt, "list other roles");
            if (metadata.getRole(name) == null) {
                throw CqlException.invalid("Role " + name + " does not exist");
            }
        }
        String selectedName = name == null && !session.isSuperuser() ? session.getRoleName() : name;
        return metadata.getRoles().stream()
                .filter(role -> selectedName == null || role.name().equals(selectedName))
                .sorted(Comparator.comparing(Role::name));
    }

    private CompletableFuture<Optional<String>> hashPassword(
            StatementAttempt attempt, Options options, @Nullable String currentHash) {
        String password = options.password();
        if (password == null) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return authenticator
                .hashPassword(String.valueOf(attempt.getSession().getRoleName()), password, currentHash)
                .thenApply(Optional::of)
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(new CqlException(
                        ErrorCode.OVERLOADED,
                        "Cannot hash the password: " + Futures.unwrap(failure).getMessage())));
    }

    static void propose(StatementAttempt attempt, RoleChange change, @Nullable Reason ignoredReason) {
        Proposals.propose(attempt, change, ignoredReason, _ -> attempt.completeWithVoid());
    }

    static void checkSuperuser(StatementAttempt attempt, String action) {
        if (!attempt.getSession().isSuperuser()) {
            throw CqlException.unauthorized("Only a superuser may " + action);
        }
    }
}
