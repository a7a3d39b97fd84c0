package dev.tutti.cluster.change;

import dev.tutti.cluster.metadata.GracePolicy;
import dev.tutti.cluster.metadata.StatementRecord;
import dev.tutti.cluster.version.ClusterFeature;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Maintains the builder's {@link StatementRecord}s. */
final class StatementRecordEditor {
    static final int MAX_RECORD_COUNT = 4096;

    /** The length of a path that names all tables, all types or all grants of one keyspace. */
    private static final int SCOPE_LENGTH = 3;

    /** One for the removals, and one for the other records. */
    private static final int FLOORS_PER_SCOPE = 2;

    private record Key(List<String> path, boolean isRemoval, boolean isFloor) {}

    private StatementRecordEditor() {}

    /** A record that expires raises the floor, so no statement or write that it would refuse is ever accepted. */
    static void addRecords(MetadataBuilder builder, List<StatementRecord> added) {
        List<StatementRecord> records = mergeRecords(Stream.concat(builder.statementRecords.stream(), added.stream()));
        if (records.size() > MAX_RECORD_COUNT && builder.isEnabled(ClusterFeature.KEYSPACE_FLOORS)) {
            records = foldLargestScopes(records);
        }
        var retained = new ArrayList<StatementRecord>();
        var floorsByIsRemoval = new TreeMap<Boolean, StatementRecord>();
        for (int index = 0; index < records.size(); index++) {
            StatementRecord record = records.get(index);
            if (record.path().isEmpty()
                    || index < records.size() - MAX_RECORD_COUNT
                    || record.timestampMicros() < builder.wallMicros - StatementRecord.RETENTION_MICROS) {
                floorsByIsRemoval.put(record.isRemoval(), record.toFloor(List.of()));
            } else {
                retained.add(record);
            }
        }
        retained.addAll(0, floorsByIsRemoval.values());
        builder.statementRecords = List.copyOf(retained);
    }

    /** Returns the latest record of each property, ordered by timestamp. */
    private static List<StatementRecord> mergeRecords(Stream<StatementRecord> records) {
        var recordsByKey = new LinkedHashMap<Key, StatementRecord>();
        records.forEach(record -> recordsByKey.merge(
                new Key(record.path(), record.isRemoval(), record.isFloor()),
                record,
                (old, latest) -> latest.withTimestamp(Math.max(old.timestampMicros(), latest.timestampMicros()))));
        return recordsByKey.values().stream()
                .sorted(Comparator.comparingLong(StatementRecord::timestampMicros))
                .toList();
    }

    /**
     * Replaces the oldest records of the largest scopes by floors of those scopes, so that the statements about one
     * keyspace refuse nothing in another. The result can still exceed MAX_RECORD_COUNT if there are thousands of scopes.
     */
    private static List<StatementRecord> foldLargestScopes(List<StatementRecord> records) {
        var countsByScope = new HashMap<List<String>, Integer>();
        records.forEach(record -> countsByScope.merge(getScope(record), 1, Integer::sum));
        int maxCount = MAX_RECORD_COUNT;
        while (maxCount > FLOORS_PER_SCOPE
                && countRetainedRecords(countsByScope.values(), maxCount) > MAX_RECORD_COUNT) {
            maxCount = maxCount * 3 / 4;
        }
        int limit = maxCount;
        countsByScope.values().removeIf(count -> count <= limit);
        var folded = new ArrayList<StatementRecord>();
        for (StatementRecord record : records) {
            List<String> scope = getScope(record);
            Integer newerCount = countsByScope.computeIfPresent(scope, (_, count) -> count - 1);
            folded.add(newerCount != null && newerCount >= limit - FLOORS_PER_SCOPE ? record.toFloor(scope) : record);
        }
        return mergeRecords(folded.stream());
    }

    private static List<String> getScope(StatementRecord record) {
        return record.path().subList(0, Math.min(SCOPE_LENGTH, record.path().size()));
    }

    private static int countRetainedRecords(Collection<Integer> counts, int maxCount) {
        return counts.stream().mapToInt(count -> Math.min(count, maxCount)).sum();
    }

    /** Lowers the timestamps that were recorded while all clocks were ahead, and returns whether there was one. */
    static boolean correctFutureRecords(MetadataBuilder builder) {
        List<StatementRecord> previous = builder.statementRecords;
        builder.statementRecords = previous.stream()
                .map(record -> GracePolicy.isInFuture(record.timestampMicros(), builder.latestMicros)
                        ? record.withTimestamp(builder.latestMicros)
                        : record)
                .toList();
        return !builder.statementRecords.equals(previous);
    }
}
