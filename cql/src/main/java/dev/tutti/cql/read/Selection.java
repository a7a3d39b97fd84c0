package dev.tutti.cql.read;

import dev.tutti.cluster.metadata.ColumnKind;
import dev.tutti.cluster.metadata.TypeMetadata;
import dev.tutti.cluster.version.ClusterFeature;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.ElementSlice;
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
import dev.tutti.cql.term.Accumulator;
import dev.tutti.cql.term.ColumnReferences;
import dev.tutti.cql.term.ColumnReferences.PartialReference;
import dev.tutti.cql.term.JsonTerms;
import dev.tutti.cql.term.Term;
import dev.tutti.cql.term.TermCompiler;
import dev.tutti.cql.term.TypedTerm;
import dev.tutti.cql.types.CqlType;
import dev.tutti.cql.types.NativeType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The compiled selectors of a SELECT.
 *
 * @param terms one per result column
 * @param variables the bind markers within the selectors
 * @param accumulators the empty states of the aggregates, whose results the terms read instead of a row
 * @param hasAggregateFunction whether a selector calls one; with GROUP BY there may be accumulators without
 * @param cellColumnIds per term, the id of the column if the term is just a column of one cell, else {@link #COMPUTED}
 * @param referencedColumns the table's columns that the terms read
 * @param partialReferences those to the columns of which the statement reads only some cells
 * @param unselectedColumnMask see {@link dev.tutti.core.data.ReadCommand}
 */
record Selection(
        Term[] terms,
        List<Term> variables,
        List<Accumulator> accumulators,
        boolean hasAggregateFunction,
        int[] cellColumnIds,
        ResultMetadata metadata,
        Set<Column> referencedColumns,
        List<PartialReference> partialReferences,
        long unselectedColumnMask) {
    private static final int COMPUTED = -1;
    private static final int MAX_SELECTOR_COUNT = 2 * TableDefinition.MAX_COLUMN_COUNT;

    static Selection compile(TermCompiler compiler, SelectContext select) {
        Table table = compiler.getTable();
        var references = new ColumnReferences();
        var selectors = new ArrayList<TypedTerm>();
        var accumulators = new ArrayList<Accumulator>();
        boolean hasAggregateFunction =
                select.selector().stream().anyMatch(selector -> TermCompiler.containsAggregate(selector.expression()));
        TermCompiler selectorCompiler = compiler.createSelectorCompiler(
                references, hasAggregateFunction || select.GROUP() != null ? accumulators : null);
        if (select.star != null) {
            table.getColumns().forEach(column -> selectors.add(selectorCompiler.compileColumn(column)));
        }
        for (SelectorContext selector : select.selector()) {
            TypedTerm term = compileSelector(selectorCompiler, selector.expression());
            compiler.addTypeCost(term.type());
            String name = selector.identifier() == null ? term.name() : Syntax.getName(selector.identifier());
            selectors.add(new TypedTerm(term.term(), term.type(), name));
        }
        if (selectors.size() > MAX_SELECTOR_COUNT) {
            throw CqlException.limitExceeded("Selector count", selectors.size(), MAX_SELECTOR_COUNT);
        }
        Set<Column> referencedColumns = references.getColumns();
        List<TypedTerm> results = select.JSON() == null
                ? selectors
                : List.of(new TypedTerm(JsonTerms.createRowEncoder(selectors), NativeType.TEXT, JsonTerms.COLUMN_NAME));
        return new Selection(
                results.stream().map(TypedTerm::term).toArray(Term[]::new),
                compiler.getVariables().listDeclaredTerms(),
                List.copyOf(accumulators),
                hasAggregateFunction,
                results.stream().mapToInt(Selection::getCellColumnId).toArray(),
                new ResultMetadata(
                        results.stream()
                                .map(selector -> ColumnSpec.of(table, selector.name(), selector.type()))
                                .toList(),
                        computeVersion(table, referencedColumns, selectors, select.star != null)),
                referencedColumns,
                references.listPartialReferences(),
                computeUnselectedMask(referencedColumns));
    }

    /** Returns this selection with the values of columns read too, although they are not returned. */
    Selection withReadColumns(Collection<Column> columns) {
        long mask = unselectedColumnMask & computeUnselectedMask(columns);
        return new Selection(
                terms,
                variables,
                accumulators,
                hasAggregateFunction,
                cellColumnIds,
                metadata,
                referencedColumns,
                partialReferences.stream()
                        .filter(reference -> !columns.contains(reference.column()))
                        .toList(),
                mask);
    }

    /** Returns the {@link dev.tutti.core.data.ReadCommand#elementSlices} of the statement's reads. */
    List<ElementSlice> evaluateElementSlices(StatementAttempt attempt) {
        return partialReferences.isEmpty() || !attempt.getPlannedMetadata().isEnabled(ClusterFeature.ELEMENT_SLICES)
                ? List.of()
                : ColumnReferences.evaluateSlices(partialReferences, attempt);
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
        TypedTerm term = compiler.compileIfTyped(expression);
        if (term == null) {
            throw CqlException.invalid(
                    "Cannot infer the type of selector " + expression.getText() + "; add a type hint such as (int)");
        }
        return term;
    }

    /** Returns whether the selectors read static columns, and besides them only the partition key. */
    boolean hasOnlyStaticColumns() {
        return referencedColumns.stream().anyMatch(Column::isStatic)
                && referencedColumns.stream()
                        .allMatch(column -> column.isStatic() || column.kind() == ColumnKind.PARTITION_KEY);
    }

    /** Refuses a malformed value of a selector's variable, even if no row will evaluate it. */
    void checkVariables(StatementAttempt attempt) {
        for (int index = 0; index < variables.size(); index++) {
            var _ = variables.get(index).evaluate(attempt);
        }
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
                break;
            }
        }
        attempt.clearRowValueCache();
    }
}
