package dev.tutti.cql.restriction;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowSlice;
import dev.tutti.cql.execution.StatementAttempt;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.schema.Column;
import dev.tutti.cql.schema.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A compiled WHERE clause, which evaluates to partition keys or a token span, and to row slices. Immutable. */
public final class Restrictions {
    public static final int MAX_KEY_COUNT = 10_000;

    private static final List<RowSlice> ALL_ROWS = List.of(RowSlice.ALL);

    private final Table table;
    private final KeyPrefix partitionKey;
    private final List<Restriction> tokenRelations;
    private final KeyPrefix clusteringPrefix;

    /** At most one lower and one upper bound, which start at the column after clusteringPrefix. */
    private final List<Restriction> clusteringBounds;

    /** The relations that the keys and slices do not enforce. Empty without ALLOW FILTERING. */
    private final List<ColumnCondition> conditions;

    /** The tokens from first to last, both inclusive. */
    public record TokenSpan(long first, long last) {
        private static final TokenSpan EMPTY = new TokenSpan(Long.MAX_VALUE, Long.MIN_VALUE);

        public boolean isEmpty() {
            return first > last;
        }
    }

    Restrictions(
            Table table,
            KeyPrefix partitionKey,
            List<Restriction> tokenRelations,
            KeyPrefix clusteringPrefix,
            List<Restriction> clusteringBounds,
            List<ColumnCondition> conditions) {
        this.table = table;
        this.partitionKey = partitionKey;
        this.tokenRelations = tokenRelations;
        this.clusteringPrefix = clusteringPrefix;
        this.clusteringBounds = clusteringBounds;
        this.conditions = conditions;
    }

    static void checkKeyCount(long keyCount) {
        if (keyCount > MAX_KEY_COUNT) {
            throw CqlException.limitExceeded("Key count of IN", keyCount, MAX_KEY_COUNT);
        }
    }

    public boolean hasPartitionKey() {
        return partitionKey.getColumnCount() > 0;
    }

    public boolean hasPartitionKeyIn() {
        return partitionKey.hasIn();
    }

    public boolean hasClusteringIn() {
        return clusteringPrefix.hasIn();
    }

    public boolean hasTokenRelation() {
        return !tokenRelations.isEmpty();
    }

    public boolean hasClusteringRelation() {
        return clusteringPrefix.getColumnCount() > 0 || !clusteringBounds.isEmpty();
    }

    /** Returns whether = or IN restricts every clustering column. */
    public boolean hasFullClustering() {
        return clusteringPrefix.getColumnCount() == table.getClustering().size();
    }

    public boolean hasClusteringEquality(Column column) {
        return clusteringPrefix.hasEquality(column);
    }

    /** Returns whether = restricts column, as a part of the key or as a filter. */
    public boolean hasEquality(Column column) {
        return partitionKey.hasEquality(column)
                || clusteringPrefix.hasEquality(column)
                || conditions.stream().anyMatch(condition -> condition.isEqualityOn(column));
    }

    public List<Column> getFilteredColumns() {
        return conditions.stream()
                .flatMap(condition -> condition.getColumns().stream())
                .toList();
    }

    /** Returns the filter that rows must pass, or null if the keys and slices enforce every relation. */
    public @Nullable RowFilter evaluateFilter(StatementAttempt attempt) {
        return conditions.isEmpty() ? null : new RowFilter(conditions, attempt);
    }

    /** Returns the distinct partition keys in ascending order of their values. Requires {@link #hasPartitionKey}. */
    public List<PartitionKey> evaluatePartitionKeys(StatementAttempt attempt) {
        if (!partitionKey.hasIn() && tokenRelations.isEmpty()) {
            return List.of(table.createPartitionKey(partitionKey.evaluateEqualities(attempt)));
        }
        TokenSpan span = evaluateTokenSpan(attempt);
        return partitionKey.evaluateCombinations(attempt).stream()
                .map(table::createPartitionKey)
                .filter(key -> key.token() >= span.first() && key.token() <= span.last())
                .toList();
    }

    public boolean hasFilter() {
        return !conditions.isEmpty();
    }

    public TokenSpan evaluateTokenSpan(StatementAttempt attempt) {
        long first = Long.MIN_VALUE;
        long last = Long.MAX_VALUE;
        boolean endsAtMinimum = false;
        boolean startsAboveMinimum = false;
        for (Restriction relation : tokenRelations) {
            byte[] value = relation.term().evaluateRequired(attempt, "token");
            if (value.length == 0) {
                throw CqlException.invalid("Invalid empty value for token");
            }
            long token = Bytes.getLong(value, 0);
            Restriction.Operator operator = relation.operator();
            boolean isEquality = operator == Restriction.Operator.EQUAL;
            if (operator == Restriction.Operator.GREATER && token == Long.MAX_VALUE) {
                return TokenSpan.EMPTY;
            }
            if (isEquality || operator.isLowerBound()) {
                first = operator.isInclusive() ? token : token + 1;
                startsAboveMinimum = token != Long.MIN_VALUE;
            } else {
                endsAtMinimum = token == Long.MIN_VALUE;
            }
            // As an upper bound the minimum token is the end of the ring, which is how scanners write the last range.
            if (isEquality || (!operator.isLowerBound() && token != Long.MIN_VALUE)) {
                last = operator.isInclusive() ? token : token - 1;
            }
        }
        // Beside given keys, Cassandra wraps around only from a greater lower bound.
        boolean isEmpty = endsAtMinimum && !startsAboveMinimum && hasPartitionKey();
        return isEmpty ? TokenSpan.EMPTY : new TokenSpan(first, last);
    }

    /** Returns the row key, or prefix of row keys, of a statement without IN on clustering columns. */
    private byte[] evaluateRowKey(StatementAttempt attempt) {
        return table.createRowKey(clusteringPrefix.evaluateEqualities(attempt));
    }

    /** Returns the distinct row keys, or prefixes of row keys, that = and IN select, in ascending order. */
    private List<byte[]> evaluateRowKeys(StatementAttempt attempt) {
        if (!clusteringPrefix.hasIn()) {
            return List.of(evaluateRowKey(attempt));
        }
        return clusteringPrefix.evaluateCombinations(attempt).stream()
                .map(values -> {
                    byte[] rowKey = table.createRowKey(values);
                    // Escaping may double a value.
                    attempt.getBudget().holdBytes(rowKey.length / 2);
                    return rowKey;
                })
                .sorted(Arrays::compareUnsigned)
                .toList();
    }

    /** Returns the distinct combinations of values that = and IN select, each by clustering position. */
    public List<byte[][]> evaluateClusteringValues(StatementAttempt attempt) {
        return clusteringPrefix.hasIn()
                ? clusteringPrefix.evaluateCombinations(attempt)
                : Collections.singletonList(clusteringPrefix.evaluateEqualities(attempt));
    }

    /** Returns the selected rows as ascending, disjoint and non-empty slices. */
    public List<RowSlice> evaluateSlices(StatementAttempt attempt) {
        if (!hasClusteringRelation()) {
            return ALL_ROWS;
        }
        if (hasFullClustering()) {
            return clusteringPrefix.hasIn()
                    ? evaluateRowKeys(attempt).stream().map(RowSlice::ofRow).toList()
                    : List.of(RowSlice.ofRow(evaluateRowKey(attempt)));
        }
        List<byte[]> prefixes = evaluateRowKeys(attempt);
        var bounds = new ClusteringBound[clusteringBounds.size()];
        for (int index = 0; index < bounds.length; index++) {
            bounds[index] = ClusteringBound.evaluate(clusteringBounds.get(index), attempt);
        }
        var slices = new ArrayList<RowSlice>(prefixes.size());
        long byteCount = 0;
        int maxByteCount = attempt.getShard().getSettings().maxRequestBytes();
        for (int prefixIndex = 0; prefixIndex < prefixes.size(); prefixIndex++) {
            byte[] prefix = prefixes.get(prefixIndex);
            List<RowSlice> selected = List.of(RowSlice.ofPrefix(prefix));
            for (ClusteringBound bound : bounds) {
                selected = bound.restrict(prefix, selected);
            }
            for (int index = 0; index < selected.size(); index++) {
                RowSlice slice = selected.get(index);
                slices.add(slice);
                byteCount += slice.start().length + slice.end().length;
            }
            if (byteCount > maxByteCount) {
                throw CqlException.limitExceeded("Total size of keys", byteCount, maxByteCount);
            }
        }
        return slices;
    }
}
