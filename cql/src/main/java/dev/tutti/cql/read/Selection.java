package dev.tutti.cql.read;

import dev.tutti.cluster.metadata.ColumnKind;
import dev.tutti.cluster.metadata.TypeMetadata;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.cql.execution.ColumnSpec;
import dev.tutti.cql.execution.ResultMemory;
import dev.tutti.cql.execution.ResultMetadata;
import dev.tutti.cql.execution.RowView;
import dev.tutti.cql.execution.StatementAttempt;
import dev.tutti.cql.parser.CqlParser.ExpressionContext;
import dev.tutti.cql.parser.CqlParser.SelectContext;
import dev.tutti.cql.parser.CqlParser.SelectorContext;
import dev.tutti.cql.parser.Syntax;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.schema.Column;
import dev.tutti.cql.schema.Table;
import dev.tutti.cql.schema.TableDefinition;
import dev.tutti.cql.term.Term;
import dev.tutti.cql.term.TermCompiler;
import dev.tutti.cql.term.TypedTerm;
import dev.tutti.cql.types.CqlType;
import dev.tutti.cql.types.NativeType;
import dev.tutti.cql.types.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The compiled selectors of a SELECT.
 *
 * @param terms one per result column; {@link #COUNT} stands for {@code COUNT(*)}
 * @param cellColumnIds per term, the id of the column if the term is just a column of one cell, else {@link #COMPUTED}
 * @param referencedColumns the table's columns that the terms read
 * @param unselectedColumnMask see {@link dev.tutti.core.data.ReadCommand}
 */
record Selection(
        Term[] terms,
        int[] cellColumnIds,
        ResultMetadata metadata,
        Set<Column> referencedColumns,
        long unselectedColumnMask) {
    static final Term COUNT = _ -> Values.ofLong(0);

    private static final int COMPUTED = -1;
    private static final int MAX_SELECTOR_COUNT = 2 * TableDefinition.MAX_COLUMN_COUNT;

    static Selection compile(TermCompiler compiler, SelectContext select) {
        Table table = compiler.getTable();
        var referencedColumns = new LinkedHashSet<Column>();
        var selectors = new ArrayList<TypedTerm>();
        if (select.star != null) {
            referencedColumns.addAll(table.getColumns());
            for (Column column : table.getColumns()) {
                selectors.add(new TypedTerm(new Term.ColumnValue(column), column.type(), column.name()));
            }
        }
        for (SelectorContext selector : select.selector()) {
            TypedTerm term = compileSelector(compiler.allowColumns(referencedColumns), selector.expression());
            compiler.addTypeCost(term.type());
            String name = selector.identifier() == null ? term.name() : Syntax.getName(selector.identifier());
            selectors.add(new TypedTerm(term.term(), term.type(), name));
        }
        if (selectors.size() > MAX_SELECTOR_COUNT) {
            throw CqlException.limitExceeded("Selector count", selectors.size(), MAX_SELECTOR_COUNT);
        }
        return new Selection(
                selectors.stream().map(TypedTerm::term).toArray(Term[]::new),
                selectors.stream().mapToInt(Selection::getCellColumnId).toArray(),
                new ResultMetadata(
                        selectors.stream()
                                .map(selector -> ColumnSpec.of(table, selector.name(), selector.type()))
                                .toList(),
                        computeVersion(table, referencedColumns, selectors, select.star != null)),
                referencedColumns,
                computeUnselectedMask(referencedColumns));
    }

    /** Returns this selection with the values of columns read too, although they are not returned. */
    Selection withReadColumns(Collection<Column> columns) {
        long mask = unselectedColumnMask & computeUnselectedMask(columns);
        return new Selection(terms, cellColumnIds, metadata, referencedColumns, mask);
    }

    private static long computeUnselectedMask(Collection<Column> referencedColumns) {
        long selectedMask = 0;
        for (Column column : referencedColumns) {
            selectedMask |= 1L << column.id();
        }
        return ~selectedMask;
    }

    /** Ids and epochs are never reused and drops only accumulate, so a changed layout never repeats a version. */
    private static long computeVersion(
            Table table, Set<Column> columns, List<TypedTerm> selectors, boolean isWildcard) {
        int droppedCount = isWildcard ? table.getMetadata().droppedColumnIds().size() : 0;
        long version = Bytes.combineHashes(table.getUuidHash(), droppedCount);
        for (Column column : columns) {
            version = Bytes.combineHashes(version, column.id());
        }
        List<TypeMetadata> types = table.getTypes()
                .createGraph()
                .collectTypes(Stream.concat(
                                columns.stream().map(Column::type),
                                selectors.stream().map(TypedTerm::type))
                        .map(CqlType::toString)
                        .toList());
        for (TypeMetadata type : types) {
            version = Bytes.combineHashes(version, type.modificationEpoch());
        }
        return version;
    }

    private static int getCellColumnId(TypedTerm selector) {
        return selector.term() instanceof Term.ColumnValue(Column column)
                        && !column.type().isMultiCell()
                ? column.id()
                : COMPUTED;
    }

    private static TypedTerm compileSelector(TermCompiler compiler, ExpressionContext expression) {
        String text = expression.getText();
        if (text.equalsIgnoreCase("count(*)") || text.equalsIgnoreCase("count(1)")) {
            return new TypedTerm(COUNT, NativeType.BIGINT, "count");
        }
        TypedTerm term = compiler.compileIfTyped(expression);
        if (term == null) {
            throw CqlException.invalid("Cannot infer the type of selector " + text + "; add a type hint such as (int)");
        }
        return term;
    }

    /** Returns whether the selectors read static columns, and besides them only the partition key. */
    boolean hasOnlyStaticColumns() {
        return referencedColumns.stream().anyMatch(Column::isStatic)
                && referencedColumns.stream()
                        .allMatch(column -> column.isStatic() || column.kind() == ColumnKind.PARTITION_KEY);
    }

    boolean hasCount() {
        return Arrays.asList(terms).contains(COUNT);
    }

    /** Appends the current row's values, or stops once attempt has ended. */
    void writeRow(StatementAttempt attempt, RowView row, ByteWriter output, long maxOutputLength) {
        ResultMemory memory = attempt.getResultMemory();
        for (int index = 0; index < cellColumnIds.length; index++) {
            if (cellColumnIds[index] == COMPUTED) {
                terms[index].writeValue(attempt, output);
            } else {
                row.writeCell(cellColumnIds[index], output);
            }
            if (output.length() > maxOutputLength) {
                throw CqlException.limitExceeded(
                        "Use paging or select less: result size", output.length(), maxOutputLength);
            }
            if (!memory.tryHoldResponse(output.length())) {
                return;
            }
        }
    }
}
