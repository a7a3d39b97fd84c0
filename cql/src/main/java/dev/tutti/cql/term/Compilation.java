package dev.tutti.cql.term;

import dev.tutti.cql.parser.CqlParser.IdentifierContext;
import dev.tutti.cql.parser.CqlParser.TableNameContext;
import dev.tutti.cql.parser.Syntax;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.schema.SchemaCatalog;
import dev.tutti.cql.schema.Table;
import org.jspecify.annotations.Nullable;

/** The context in which one statement is compiled: the schema, the connection's keyspace and the bind variables. */
public final class Compilation {
    private final SchemaCatalog catalog;
    private final @Nullable String sessionKeyspaceName;
    private final Variables variables;
    private final CompilationBudget budget;
    private boolean usesSessionKeyspace;

    public Compilation(
            SchemaCatalog catalog, @Nullable String sessionKeyspaceName, Variables variables, int tokenCount) {
        budget = new CompilationBudget(tokenCount);
        this.catalog = catalog;
        this.sessionKeyspaceName = sessionKeyspaceName;
        this.variables = variables;
    }

    public SchemaCatalog getCatalog() {
        return catalog;
    }

    public TermCompiler createTermCompiler(Table table) {
        return new TermCompiler(table, variables, budget);
    }

    /** Returns the keyspace that identifier names, or without one the connection's keyspace. */
    public String resolveKeyspaceName(@Nullable IdentifierContext identifier) {
        if (identifier != null) {
            return Syntax.getName(identifier);
        }
        String keyspaceName = findSessionKeyspaceName();
        if (keyspaceName == null) {
            throw CqlException.invalid("No keyspace has been specified. USE a keyspace, or write keyspace.table");
        }
        return keyspaceName;
    }

    public @Nullable String findSessionKeyspaceName() {
        usesSessionKeyspace = true;
        return sessionKeyspaceName;
    }

    /** Returns whether the statement's meaning depends on the connection's keyspace. */
    public boolean usesSessionKeyspace() {
        return usesSessionKeyspace;
    }

    public Table requireTable(TableNameContext name) {
        return catalog.requireTable(resolveKeyspaceName(name.keyspace), Syntax.getName(name.name));
    }

    /** Refuses changes to the system keyspaces. */
    public void checkModifiable(String keyspaceName) {
        if (catalog.isSystemKeyspace(keyspaceName)) {
            throw CqlException.unauthorized("Keyspace " + keyspaceName + " is not user-modifiable");
        }
    }
}
