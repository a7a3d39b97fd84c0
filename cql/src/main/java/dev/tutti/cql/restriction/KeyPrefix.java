package dev.tutti.cql.restriction;

import dev.tutti.cql.execution.StatementAttempt;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.schema.Column;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;

/** The = and IN relations on the first columns of a partition key or a clustering key. Immutable. */
final class KeyPrefix {
    private final Restriction[] restrictions;
    private final int columnCount;
    private final boolean hasIn;

    /** Takes relations that cover consecutive positions from 0, in that order. */
    KeyPrefix(List<Restriction> restrictions) {
        this.restrictions = restrictions.toArray(Restriction[]::new);
        columnCount = restrictions.stream()
                .mapToInt(restriction -> restriction.columns().size())
                .sum();
        hasIn = restrictions.stream().anyMatch(restriction -> restriction.operator() == Restriction.Operator.IN);
    }

    int getColumnCount() {
        return columnCount;
    }

    boolean hasIn() {
        return hasIn;
    }

    boolean hasEquality(Column column) {
        return Arrays.stream(restrictions)
                .anyMatch(restriction -> restriction.operator() == Restriction.Operator.EQUAL
                        && restriction.columns().contains(column));
    }

    /** Returns the columns' values. With IN, those of its columns are missing. */
    byte[][] evaluateEqualities(StatementAttempt attempt) {
        var values = new byte[columnCount][];
        for (Restriction restriction : restrictions) {
            if (restriction.operator() == Restriction.Operator.EQUAL) {
                restriction.evaluateInto(attempt, values);
            }
        }
        return values;
    }

    /** Returns every combination of the columns' values, in ascending order of values. */
    List<byte[][]> evaluateCombinations(StatementAttempt attempt) {
        List<byte[][]> combinations = Collections.singletonList(evaluateEqualities(attempt));
        for (Restriction restriction : restrictions) {
            if (restriction.operator() == Restriction.Operator.IN) {
                combinations = multiply(combinations, restriction, restriction.evaluateAlternatives(attempt));
            }
        }
        // Keys repeat the values that their combinations share, so a small request could expand without this limit.
        long byteCount = 0;
        for (byte[][] values : combinations) {
            for (byte[] value : values) {
                byteCount += value.length;
            }
        }
        int maxByteCount = attempt.getShard().getSettings().maxRequestBytes();
        if (byteCount > maxByteCount) {
            throw CqlException.limitExceeded("Total size of keys", byteCount, maxByteCount);
        }
        return combinations;
    }

    private static List<byte[][]> multiply(
            List<byte[][]> combinations, Restriction restriction, Collection<byte[]> alternatives) {
        Restrictions.checkKeyCount((long) combinations.size() * alternatives.size());
        var product = new ArrayList<byte[][]>();
        for (byte[][] combination : combinations) {
            for (byte[] alternative : alternatives) {
                byte[][] values = combination.clone();
                restriction.copyInto(alternative, values);
                product.add(values);
            }
        }
        return product;
    }
}
