package dev.tutti.cql.term;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.ElementSlice;
import dev.tutti.cql.execution.StatementAttempt;
import dev.tutti.cql.protocol.Wire;
import dev.tutti.cql.schema.Column;
import dev.tutti.cql.types.CollectionType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Collects what the selectors of a statement read of each column. Not thread-safe. */
public final class ColumnReferences {
    /** A selector that reads only some cells of a multi-cell column. */
    public record PartialReference(Column column, Term selector) {
        private ElementSlice evaluateSlice(StatementAttempt attempt) {
            return switch (selector) {
                case ElementTerms.Element element -> createSlice(attempt, element.type(), element.key(), element.key());
                case ElementTerms.Slice slice -> createSlice(attempt, slice.type(), slice.first(), slice.last());
                case Term.FieldValue field -> {
                    byte[] path =
                            new ByteWriter().writeShort(field.fieldIndex()).toByteArray();
                    yield new ElementSlice(column.id(), path, path);
                }
                default -> throw new IllegalStateException("selector=" + selector + " is no accessor");
            };
        }

        private ElementSlice createSlice(
                StatementAttempt attempt, CollectionType type, @Nullable Term first, @Nullable Term last) {
            return new ElementSlice(
                    column.id(), evaluateBound(attempt, type, first), evaluateBound(attempt, type, last));
        }

        /** Any other term is an open bound, since it may call a function whose result differs for each row. */
        private static byte[] evaluateBound(StatementAttempt attempt, CollectionType type, @Nullable Term bound) {
            byte[] key =
                    bound instanceof Term.Constant || bound instanceof Term.Variable ? bound.evaluate(attempt) : null;
            return key == null || Wire.isUnset(key) ? Bytes.EMPTY : ElementTerms.encodeKey(attempt, type, key);
        }
    }

    private final Set<Column> columns = new LinkedHashSet<>();
    private final Set<Column> wholeColumns = new HashSet<>();
    private final List<PartialReference> partialReferences = new ArrayList<>();

    /** Returns one slice for each column of references, which has all the cells that they read. */
    public static List<ElementSlice> evaluateSlices(List<PartialReference> references, StatementAttempt attempt) {
        var slicesByColumnId = new TreeMap<Integer, ElementSlice>();
        for (PartialReference reference : references) {
            slicesByColumnId.merge(reference.column().id(), reference.evaluateSlice(attempt), ElementSlice::span);
        }
        return List.copyOf(slicesByColumnId.values());
    }

    void addColumn(Column column) {
        columns.add(column);
        wholeColumns.add(column);
    }

    /** @param selector applies one accessor to column */
    void addAccessor(Column column, Term selector) {
        columns.add(column);
        if (column.type().isMultiCell()) {
            partialReferences.add(new PartialReference(column, selector));
        }
    }

    /** Returns all referenced columns, in the order of their first references. */
    public Set<Column> getColumns() {
        return columns;
    }

    /** Returns the references to the columns that no selector reads whole. */
    public List<PartialReference> listPartialReferences() {
        return partialReferences.stream()
                .filter(reference -> !wholeColumns.contains(reference.column()))
                .toList();
    }
}
