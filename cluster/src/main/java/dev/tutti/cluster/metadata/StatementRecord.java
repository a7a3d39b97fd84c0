package dev.tutti.cluster.metadata;

import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The highest timestamp of the statements that have set or removed one property of the schema or roles. It orders a
 * statement that arrives late.
 *
 * @param path as in {@link PendingChange}. A floor replaces expired or missing records below its path, and
 *     conflicts with every older statement there. Only a floor of removals also refuses writes.
 * @param isRemoval whether the statements dropped, truncated or revoked the property, with everything below its path
 * @param valueHash of the value that was set, or 0 if the property only exists or not
 */
public record StatementRecord(List<String> path, boolean isRemoval, long valueHash, long timestampMicros) {
    public static final long RETENTION_MICROS = TimeUnit.MINUTES.toMicros(10);

    private static final int MAX_NAME_LENGTH = 64;

    /** The valueHash of a floor whose path is not empty. */
    private static final long FLOOR_HASH = Long.MIN_VALUE;

    public StatementRecord {
        path = shortenPath(path);
    }

    /** Bounds the size of the metadata. A collision between two shortened names can only cause a refusal. */
    private static List<String> shortenPath(List<String> path) {
        return path.stream()
                .map(name -> name.length() <= MAX_NAME_LENGTH
                        ? name
                        : name.substring(0, name.offsetByCodePoints(0, MAX_NAME_LENGTH / 4)) + "#" + name.hashCode())
                .toList();
    }

    public StatementRecord withTimestamp(long newTimestampMicros) {
        return new StatementRecord(path, isRemoval, valueHash, newTimestampMicros);
    }

    /** Returns the floor that replaces this record, for floorPath and everything below it. */
    public StatementRecord toFloor(List<String> floorPath) {
        return new StatementRecord(floorPath, isRemoval, floorPath.isEmpty() ? 0 : FLOOR_HASH, timestampMicros);
    }

    public boolean isFloor() {
        return path.isEmpty() || valueHash == FLOOR_HASH;
    }

    /** Returns the highest timestamp at which records remove path or an object that contains it, or {@link Long#MIN_VALUE}. */
    public static long findRemovalMicros(List<StatementRecord> records, List<String> path) {
        List<String> shortPath = shortenPath(path);
        return records.stream()
                .filter(record -> record.isRemoval && PendingChange.isPrefix(record.path, shortPath))
                .mapToLong(StatementRecord::timestampMicros)
                .max()
                .orElse(Long.MIN_VALUE);
    }

    /** Returns whether applying this record's statement after that of later could undo later, or act on a newer object. */
    public boolean conflictsWith(StatementRecord later) {
        if (path.equals(later.path)) {
            return isRemoval != later.isRemoval || valueHash != later.valueHash;
        }
        return ((later.isRemoval || later.isFloor()) && PendingChange.isPrefix(later.path, path))
                || (isRemoval && PendingChange.isPrefix(path, later.path));
    }
}
