package dev.tutti.cql.read;

import dev.tutti.cluster.metadata.ColumnKind;
import dev.tutti.cql.execution.Plan;
import dev.tutti.cql.execution.StatementAttempt;
import dev.tutti.cql.parser.CqlParser.ExpressionContext;
import dev.tutti.cql.parser.CqlParser.IntegerOrMarkerContext;
import dev.tutti.cql.parser.CqlParser.OrderingContext;
import dev.tutti.cql.parser.CqlParser.SelectContext;
import dev.tutti.cql.parser.Syntax;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.restriction.RestrictionCompiler;
import dev.tutti.cql.restriction.Restrictions;
import dev.tutti.cql.restriction.RowFilter;
import dev.tutti.cql.schema.Column;
import dev.tutti.cql.schema.PartitionSource;
import dev.tutti.cql.schema.Table;
import dev.tutti.cql.term.Compilation;
import dev.tutti.cql.term.Term;
import dev.tutti.cql.term.TermCompiler;
import dev.tutti.cql.types.NativeType;
import dev.tutti.cql.types.Values;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compiles a SELECT, and checks that its clauses fit together. */
public final class SelectCompiler {
    private SelectCompiler() {}

    /** Compiles select; getSystemStore returns the current content of a system table. */
    public static Plan compile(
            Compilation compilation,
            SelectContext select,
            BiFunction<Table, StatementAttempt, CompletableFuture<PartitionSource>> getSystemStore) {
        Table table = compilation.requireTable(select.tableName());
        TermCompiler terms = compilation.createTermCompiler(table);
        Selection selection = Selection.compile(terms, select);
        Restrictions restrictions = RestrictionCompiler.compile(terms, select.where(), select.ALLOW() != null);
        List<Column> filteredColumns = restrictions.getFilteredColumns();
        boolean hasClusteringRelation = restrictions.hasClusteringRelation()
                || filteredColumns.stream().anyMatch(column -> column.kind() == ColumnKind.CLUSTERING);
        if (select.star == null && selection.hasOnlyStaticColumns() && hasClusteringRelation) {
            throw CqlException.invalid("Cannot restrict clustering columns when selecting only static columns");
        }
        Term perPartitionLimit = compileLimit(terms, select.perPartitionLimit, "[per_partition_limit]");
        boolean isSorted = select.ORDER() != null && restrictions.hasPartitionKeyIn();
        boolean isTotal = selection.hasAggregateFunction() && select.GROUP() == null;
        if ((select.DISTINCT() != null || isTotal) && perPartitionLimit != null) {
            throw CqlException.invalid("DISTINCT, and an aggregate without GROUP BY, allow no PER PARTITION LIMIT");
        }
        if (select.DISTINCT() != null && isSorted) {
            throw CqlException.invalid("DISTINCT allows no ORDER BY over several partitions");
        }
        if (select.DISTINCT() != null) {

            checkDistinct(table, selection, restrictions);
            perPartitionLimit = new Term.Constant(Values.ofInt(1));
        }
        boolean isSystemTable = compilation.getCatalog().isSystemKeyspace(table.getKeyspaceName());
        return new SelectPlan(
                table,
                selection.withReadColumns(filteredColumns),
                restrictions,
                compileOrdering(table, select.ordering(), restrictions),
                compileGrouping(table, select, restrictions),
                compileLimit(terms, select.limit, "[limit]"),
                perPartitionLimit,
                isSystemTable ? attempt -> getSystemStore.apply(table, attempt) : null,
                select.star != null && select.where() == null && select.GROUP() == null);
    }

    private static @Nullable Term compileLimit(
            TermCompiler terms, @Nullable IntegerOrMarkerContext limit, String name) {
        return limit == null ? null : terms.compile(limit, name, NativeType.INT);
    }

    private static void checkDistinct(Table table, Selection selection, Restrictions restrictions) {
        if (restrictions.hasClusteringRelation()
                || !restrictions.getFilteredColumns().stream().allMatch(RowFilter::isPerPartition)) {
            throw CqlException.invalid("SELECT DISTINCT can only restrict the partition key and static columns");
        }
        for (Column column : selection.referencedColumns()) {
            if (!RowFilter.isPerPartition(column)) {
                throw CqlException.invalid(
                        "SELECT DISTINCT takes only partition key and static columns, not " + column);
            }
        }
        if (!restrictions.hasPartitionKey() && !selection.referencedColumns().containsAll(table.getPartitionKey())) {
            throw CqlException.invalid("SELECT DISTINCT must select all of " + table.getPartitionKey());
        }
    }

    /** Returns the number of clustering columns in which the rows of a group are equal, or NO_GROUPING. */
    private static int compileGrouping(Table table, SelectContext select, Restrictions restrictions) {
        if (select.GROUP() == null) {
            return SelectPlan.NO_GROUPING;
        }
        List<Column> primaryKey = Stream.concat(table.getPartitionKey().stream(), table.getClustering().stream())
                .toList();
        int keyColumnCount = 0;
        for (ExpressionContext expression : select.expression()) {
            String name = Syntax.findColumnName(Syntax.getOnlyOperand(expression));
            if (name == null) {
                throw CqlException.unsupported("GROUP BY on anything but a column");
            }
            int index = primaryKey.indexOf(table.requireColumn(name));
            if (index < keyColumnCount
                    || !primaryKey.subList(keyColumnCount, index).stream().allMatch(restrictions::hasEquality)) {
                throw CqlException.invalid("GROUP BY must follow the primary key " + primaryKey
                        + ", and may skip only columns that = restricts");
            }
            keyColumnCount = index + 1;
        }
        int clusteringCount = keyColumnCount - table.getPartitionKey().size();
        if (clusteringCount < 0) {
            throw CqlException.invalid("GROUP BY needs the whole partition key " + table.getPartitionKey());
        }
        if (select.DISTINCT() != null && clusteringCount > 0) {
            throw CqlException.invalid("SELECT DISTINCT cannot group by clustering columns");
        }
        // DISTINCT takes one row of each partition, so that row must be the whole first group.
        return select.DISTINCT() == null
                ? clusteringCount
                : table.getClustering().size();
    }

    private static SelectPlan.Ordering compileOrdering(
            Table table, List<OrderingContext> orderings, Restrictions restrictions) {
        if (!orderings.isEmpty() && !restrictions.hasPartitionKey()) {
            throw CqlException.invalid("ORDER BY needs the partition key to be restricted by = or IN");
        }
        int position = 0;
        boolean isReversed = false;
        for (OrderingContext ordering : orderings) {
            if (ordering.ANN() != null) {
                throw CqlException.unsupported("vector search");
            }
            Column column = table.requireColumn(Syntax.getName(ordering.identifier()));
            if (column.kind() != ColumnKind.CLUSTERING
                    || column.position() < position
                    || !table.getClustering().subList(position, column.position()).stream()
                            .allMatch(restrictions::hasClusteringEquality)) {
                throw CqlException.invalid("ORDER BY must follow the clustering columns " + table.getClustering());
            }
            boolean isColumnReversed = (ordering.DESC() != null) != column.isDescending();
            if (position > 0 && isColumnReversed != isReversed) {
                throw CqlException.invalid("ORDER BY must keep or reverse the clustering order of all its columns");
            }
            isReversed = isColumnReversed;
            position = column.position() + 1;
        }
        return new SelectPlan.Ordering(isReversed, restrictions.hasPartitionKeyIn() ? position : 0);
    }
}
