package dev.tutti.simulator.statement;

import static dev.tutti.simulator.cluster.SimulatedCluster.KEYSPACE;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.Role;
import dev.tutti.cluster.metadata.TableMetadata;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * The check of an application that runs one statement at a time. Once a statement has succeeded, no attempt of an earlier one
 * may undo it, however late that attempt arrives.
 */
final class OrderingHistory {
    static final String TABLE = "ordered";
    static final String COLUMN = "value";
    static final String ROLE = "auditor";

    enum Property {
        HAS_TABLE,
        HAS_COLUMN,
        COMMENT,
        HAS_ROLE,
        HAS_GRANT;

        Object readValue(ClusterMetadata metadata) {
            TableMetadata table = metadata.getTable(KEYSPACE, TABLE);
            Role role = metadata.getRole(ROLE);
            return switch (this) {
                case HAS_TABLE -> table != null;
                case HAS_COLUMN -> table != null && table.getColumn(COLUMN) != null;
                case COMMENT -> table == null ? "" : table.options().comment();
                case HAS_ROLE -> role != null;
                case HAS_GRANT -> role != null && !role.grants().isEmpty();
            };
        }

        List<Property> listParts() {
            return switch (this) {
                case HAS_TABLE -> List.of(HAS_COLUMN, COMMENT);
                case HAS_ROLE -> List.of(HAS_GRANT);
                case HAS_COLUMN, COMMENT, HAS_GRANT -> List.of();
            };
        }
    }

    private final Map<Property, Object> expectedValues = new EnumMap<>(Property.class);

    /** The acknowledged writes, by the index of their statement, after which no deletion was sent. */
    private final NavigableSet<Integer> retainedIndexes = new TreeSet<>();

    /** The index of the last TRUNCATE or DROP that succeeded. */
    private int deletionIndex;

    void beginChange(Property property, Object value) {
        if (!value.equals(expectedValues.get(property))) {
            expectedValues.remove(property);
            if (value.equals(false)) {
                property.listParts().forEach(expectedValues::remove);
            }
        }
    }

    void confirmChange(Property property, Object value) {
        expectedValues.put(property, value);
    }

    void beginDeletion() {
        retainedIndexes.clear();
    }

    void confirmDeletion(int statementIndex) {
        deletionIndex = statementIndex;
    }

    void confirmWrite(int statementIndex) {
        retainedIndexes.add(statementIndex);
        confirmChange(Property.HAS_TABLE, true);
        confirmChange(Property.HAS_COLUMN, true);
    }

    void checkMetadata(ClusterMetadata latest) {
        expectedValues.forEach((property, expected) -> {
            if (!property.readValue(latest).equals(expected)) {
                throw new AssertionError("a late statement undid a later one: %s is %s at epoch=%d, expected %s"
                        .formatted(property, property.readValue(latest), latest.getEpoch(), expected));
            }
        });
    }

    /** Records the invocation of a QUORUM read of all values, and returns the check of its result. */
    Consumer<List<Integer>> beginRead() {
        Set<Integer> expectedIndexes = new TreeSet<>(retainedIndexes);
        int minIndex = deletionIndex;
        return values -> {
            expectedIndexes.retainAll(retainedIndexes);
            if (!values.containsAll(expectedIndexes)) {
                throw new AssertionError("a late deletion removed a later write: read %s, expected %s"
                        .formatted(values, expectedIndexes));
            }
            if (values.stream().anyMatch(index -> index < minIndex)) {
                throw new AssertionError("a late write survived a later deletion: read %s after statement %d"
                        .formatted(values, minIndex));
            }
        };
    }
}
