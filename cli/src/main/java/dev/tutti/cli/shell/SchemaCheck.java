package dev.tutti.cli.shell;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlIdentifier;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.ColumnDefinition;
import com.datastax.oss.driver.api.core.cql.ResultSet;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.metadata.schema.ColumnMetadata;
import com.datastax.oss.driver.api.core.servererrors.UnauthorizedException;
import dev.tutti.cli.support.CommandException;
import java.util.ArrayList;

/**
 * Confirms the columns of a COPY that takes them from the driver's schema. That is the schema of one node, which may be
 * partitioned from its peers, whereas replicas refuse a read that was planned by an outdated schema.
 */
final class SchemaCheck {
    private SchemaCheck() {}

    /** @throws CommandException if the table has a column that an export would omit, or an import would misplace */
    static void checkColumnsAreKnown(CqlSession session, ConsistencyLevel consistency, CopyStatement copy) {
        if (copy.hasColumnList() || (copy.isImport() && copy.hasHeader())) {
            return;
        }
        var query = SimpleStatement.newInstance("SELECT * FROM " + copy.getQualifiedTableName() + " LIMIT 1")
                .setConsistencyLevel(consistency)
                .setIdempotent(true);
        ResultSet result;
        try {
            result = Retries.executeWithRetries(() -> session.execute(query));
        } catch (UnauthorizedException e) {
            throw copy.isImport()
                    ? new CommandException(
                            "an import with HEADER = false needs a column list, or SELECT on "
                                    + copy.getQualifiedTableName() + " to confirm its columns",
                            e)
                    : e;
        }
        var names = new ArrayList<CqlIdentifier>();
        for (ColumnDefinition column : result.getColumnDefinitions()) {
            names.add(column.getName());
            if (copy.table().getColumn(column.getName()).isEmpty()) {
                throw new CommandException("the schema of the connected node is outdated: it lacks the column "
                        + CopyStatement.formatName(column.getName())
                        + ". Nothing was written. Try again, or use another --host");
            }
        }
        // A table that was created again can have the same names in other roles, and so in another order.
        if (!copy.hasHeader()
                && !names.equals(ColumnOrder.STATIC_FIRST.listColumns(copy.table()).stream()
                        .map(ColumnMetadata::getName)
                        .toList())) {
            throw new CommandException("the schema of the connected node is outdated: the table has the columns "
                    + names + ". Nothing was written. Try again, or use another --host");
        }
    }
}
