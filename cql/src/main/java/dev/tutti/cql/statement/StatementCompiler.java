package dev.tutti.cql.statement;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.cql.Authenticator;
import dev.tutti.cql.ddl.DescribeStatement;
import dev.tutti.cql.ddl.PermissionStatements;
import dev.tutti.cql.ddl.RoleStatements;
import dev.tutti.cql.ddl.SchemaStatements;
import dev.tutti.cql.ddl.TypeStatements;
import dev.tutti.cql.execution.ColumnSpec;
import dev.tutti.cql.execution.CqlShard;
import dev.tutti.cql.execution.Plan;
import dev.tutti.cql.execution.ResultKind;
import dev.tutti.cql.execution.StatementAttempt;
import dev.tutti.cql.parser.CqlLexer;
import dev.tutti.cql.parser.CqlParser.AlterKeyspaceContext;
import dev.tutti.cql.parser.CqlParser.AlterRoleContext;
import dev.tutti.cql.parser.CqlParser.AlterTableContext;
import dev.tutti.cql.parser.CqlParser.AlterTypeContext;
import dev.tutti.cql.parser.CqlParser.AnyStatementContext;
import dev.tutti.cql.parser.CqlParser.BatchContext;
import dev.tutti.cql.parser.CqlParser.CreateKeyspaceContext;
import dev.tutti.cql.parser.CqlParser.CreateRoleContext;
import dev.tutti.cql.parser.CqlParser.CreateTableContext;
import dev.tutti.cql.parser.CqlParser.CreateTypeContext;
import dev.tutti.cql.parser.CqlParser.DescribeContext;
import dev.tutti.cql.parser.CqlParser.DropKeyspaceContext;
import dev.tutti.cql.parser.CqlParser.DropRoleContext;
import dev.tutti.cql.parser.CqlParser.DropTableContext;
import dev.tutti.cql.parser.CqlParser.DropTypeContext;
import dev.tutti.cql.parser.CqlParser.GrantContext;
import dev.tutti.cql.parser.CqlParser.ListPermissionsContext;
import dev.tutti.cql.parser.CqlParser.ListRolesContext;
import dev.tutti.cql.parser.CqlParser.ModificationContext;
import dev.tutti.cql.parser.CqlParser.SelectContext;
import dev.tutti.cql.parser.CqlParser.TruncateContext;
import dev.tutti.cql.parser.CqlParser.UnsupportedContext;
import dev.tutti.cql.parser.CqlParser.UseContext;
import dev.tutti.cql.parser.StatementParser;
import dev.tutti.cql.parser.Syntax;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.Wire;
import dev.tutti.cql.read.SelectCompiler;
import dev.tutti.cql.schema.PartitionSource;
import dev.tutti.cql.schema.SchemaCatalog;
import dev.tutti.cql.schema.Table;
import dev.tutti.cql.system.SystemTables;
import dev.tutti.cql.system.TraceSource;
import dev.tutti.cql.term.Compilation;
import dev.tutti.cql.term.Variables;
import dev.tutti.cql.types.CqlType;
import dev.tutti.cql.types.UserType;
import dev.tutti.cql.types.Values;
import dev.tutti.cql.write.BatchPlan;
import dev.tutti.cql.write.ModificationCompiler;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.antlr.v4.runtime.tree.ParseTree;
import org.jspecify.annotations.Nullable;

/** Compiles statement text against the node's latest schema. Thread-safe. */
public final class StatementCompiler {
    private final SystemTables systemTables;
    private final RoleStatements roles;

    public StatementCompiler(SystemTables systemTables, Authenticator authenticator) {
        this.systemTables = systemTables;
        roles = new RoleStatements(authenticator);
    }

    long getSchemaEpoch() {
        return systemTables.getCatalog().getSchemaEpoch();
    }

    CompiledStatement compile(String text, @Nullable String sessionKeyspaceName) {
        AnyStatementContext statement = StatementParser.parseStatement(text);
        var variables = new Variables(statement);
        int tokenCount = statement.getSourceInterval().length();
        var compilation = new Compilation(systemTables.getCatalog(), sessionKeyspaceName, variables, tokenCount);
        Plan plan = createPlan(compilation, statement.getChild(0));
        String keyspaceName = compilation.usesSessionKeyspace() ? sessionKeyspaceName : null;
        List<ColumnSpec> specs = variables.getSpecs();
        var identity = new ByteWriter().writeSizedBytes(Values.ofText(text));
        Wire.writeString(identity, Objects.requireNonNullElse(keyspaceName, ""));
        int fieldVersion = ColumnSpec.sumUserTypeLengths(specs);
        specs.forEach(variable -> writeIdentity(variable.type(), identity));
        return new CompiledStatement(
                text,
                keyspaceName,
                compilation.getCatalog().getSchemaEpoch(),
                tokenCount,
                plan,
                specs,
                variables.getPartitionKeyIndexes(),
                new StatementId(computeKey(identity), plan.getResultMetadata().getVersion(), fieldVersion));
    }

    /** Identifies a user-defined type without its fields, so that adding one leaves the statement's key as it is. */
    private static void writeIdentity(CqlType type, ByteWriter identity) {
        List<UserType> userTypes = UserType.findWithin(type).toList();
        if (userTypes.isEmpty()) {
            type.writeOption(identity);
        } else {
            identity.writeShort(UserType.OPTION_ID).writeSizedBytes(Values.ofText(type.toString()));
            userTypes.forEach(
                    userType -> identity.writeLong(userType.getMetadata().namingEpoch()));
        }
    }

    /** Uses a collision-resistant hash, so that no client can replace the statement behind another's id. */
    private static UUID computeKey(ByteWriter identity) {
        try {
            byte[] hash = MessageDigest.getInstance("SHA-256").digest(identity.toByteArray());
            return new UUID(Bytes.getLong(hash, 0), Bytes.getLong(hash, Long.BYTES));
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException("every JDK has SHA-256", exception);
        }
    }

    private CompletableFuture<PartitionSource> getSystemContent(Table table, StatementAttempt attempt) {
        CqlShard shard = attempt.getShard();
        if (table.getKeyspaceName().equals(TraceSource.KEYSPACE_NAME)) {
            return CompletableFuture.completedFuture(new TraceSource(
                    table,
                    shard.getTraces(),
                    attempt.getSession()::mayReadTrace,
                    shard.getLoop(),
                    shard.getSettings().clientPort()));
        }
        return systemTables.getContent(table, attempt.getSession().readRingView(table), shard.getLoop());
    }

    private Plan createPlan(Compilation compilation, ParseTree statement) {
        var schema = new SchemaStatements(compilation);
        return switch (statement) {
            case SelectContext select -> SelectCompiler.compile(compilation, select, this::getSystemContent);
            case ModificationContext modification -> ModificationCompiler.compile(compilation, modification);
            case BatchContext batch -> BatchPlan.compile(compilation, batch);
            case UseContext use -> compileUse(compilation.getCatalog(), Syntax.getName(use.identifier()));
            case DescribeContext describe -> new DescribeStatement(compilation, describe).compile();
            case TruncateContext truncate -> schema.compileTruncate(truncate);
            case CreateKeyspaceContext create -> schema.compileCreateKeyspace(create);
            case AlterKeyspaceContext alter -> schema.compileAlterKeyspace(alter);
            case DropKeyspaceContext drop -> schema.compileDropKeyspace(drop);
            case CreateTableContext create -> schema.compileCreateTable(create);
            case AlterTableContext alter -> schema.compileAlterTable(alter);
            case DropTableContext drop -> schema.compileDropTable(drop);
            case CreateTypeContext create -> TypeStatements.compileCreate(compilation, create);
            case AlterTypeContext alter -> TypeStatements.compileAlter(compilation, alter);
            case DropTypeContext drop -> TypeStatements.compileDrop(compilation, drop);
            case CreateRoleContext create -> roles.compileCreate(create);
            case AlterRoleContext alter -> roles.compileAlter(alter);
            case DropRoleContext drop -> roles.compileDrop(drop);
            case ListRolesContext list -> roles.compileList(list);
            case GrantContext grant -> PermissionStatements.compileGrant(grant);
            case ListPermissionsContext list -> PermissionStatements.compileList(list);
            default -> throw CqlException.unsupported(getFeatureName((UnsupportedContext) statement));
        };
    }

    private static Plan compileUse(SchemaCatalog catalog, String keyspaceName) {
        catalog.checkKeyspaceExists(keyspaceName);
        return attempt -> {
            attempt.getSession().setKeyspaceName(keyspaceName);
            attempt.complete(ResultKind.SET_KEYSPACE, output -> Wire.writeString(output, keyspaceName));
        };
    }

    private static String getFeatureName(UnsupportedContext statement) {
        if (statement.object == null) {
            return "granting a role to a role";
        }
        return switch (statement.object.getType()) {
            case CqlLexer.INDEX -> "secondary indexes";
            case CqlLexer.FUNCTION, CqlLexer.AGGREGATE -> "user-defined functions";
            case CqlLexer.MATERIALIZED -> "materialized views";
            case CqlLexer.TRIGGER -> "triggers";
            default -> "USER statements: use ROLE";
        };
    }
}
