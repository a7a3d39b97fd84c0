package dev.tutti.bench.history;

/**
 * What a client sent in an {@link Event}.
 *
 * @param cellMask the cells that a write sets or deletes, or that a read selects
 * @param value the value that an update gives to all its cells; unique among all writes
 * @param timestampMicros the client timestamp of a write
 * @param limit the LIMIT of a read, or 0
 * @param pageSize the rows per page of a read, or 0 for the driver's default
 * @param reversed whether a read asks for descending row order
 */
public record RecordedRequest(
        Event.Type type,
        long key,
        int cellMask,
        long value,
        long timestampMicros,
        int limit,
        int pageSize,
        boolean reversed,
        Event.Level level) {
    static RecordedRequest createWrite(
            Event.Type type, long key, int cellMask, long value, long timestampMicros, Event.Level level) {
        return new RecordedRequest(type, key, cellMask, value, timestampMicros, 0, 0, false, level);
    }

    /** Returns a read in ascending order and without a LIMIT. */
    static RecordedRequest createRead(Event.Type type, long key, int cellMask, int pageSize, Event.Level level) {
        return new RecordedRequest(type, key, cellMask, 0, 0, 0, pageSize, false, level);
    }

    boolean containsCell(int cell) {
        return Event.containsCell(cellMask, cell);
    }

    boolean hasEffect() {
        return type == Event.Type.UPDATE || type == Event.Type.DELETE;
    }
}
