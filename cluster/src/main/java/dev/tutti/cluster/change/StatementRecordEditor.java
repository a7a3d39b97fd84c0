package dev.tutti.cluster.change;

import dev.tutti.cluster.metadata.GracePolicy;
import dev.tutti.cluster.metadata.StatementRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Maintains the builder's {@link StatementRecord}s. */
final class StatementRecordEditor {
    static final int MAX_RECORD_COUNT = 4096;

    private record Key(List<String> path, boolean isRemoval) {}

    private StatementRecordEditor() {}

    /** A record that expires raises the floor, so no statement or write that it would refuse is ever accepted. */
    static void addRecords(MetadataBuilder builder, List<StatementRecord> added) {
        var recordsByKey = new LinkedHashMap<Key, StatementRecord>();
        Stream.concat(builder.statementRecords.stream(), added.stream())
                .forEach(record -> recordsByKey.merge(
                        new Key(record.path(), record.isRemoval()),
                        record,
                        (old, latest) ->
                                latest.withTimestamp(Math.max(old.timestampMicros(), latest.timestampMicros()))));
        List<StatementRecord> records = recordsByKey.values().stream()
                .sorted(Comparator.comparingLong(StatementRecord::timestampMicros))
                .toList();
        var retained = new ArrayList<StatementRecord>();
        var floorsByIsRemoval = new TreeMap<Boolean, StatementRecord>();
        for (int index = 0; index < records.size(); index++) {
            StatementRecord record = records.get(index);
            if (record.isFloor()
                    || index < records.size() - MAX_RECORD_COUNT
                    || record.timestampMicros() < builder.wallMicros - StatementRecord.RETENTION_MICROS) {
                floorsByIsRemoval.put(
                        record.isRemoval(),
                        new StatementRecord(List.of(), record.isRemoval(), 0, record.timestampMicros()));
            } else {
                retained.add(record);
            }
        }
        retained.addAll(0, floorsByIsRemoval.values());
        builder.statementRecords = List.copyOf(retained);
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
