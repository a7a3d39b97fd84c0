package dev.tutti.bench.history;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.List;

/**
 * One request and its outcome, as the client saw them. A partition has {@link #ROW_COUNT} rows of two cells; cell
 * {@code 2 * row + column} has that bit index in a cell mask.
 *
 * @param startMicros the recorder's Unix time before the request was sent
 * @param rows the result of a successful read, in the order received
 */
public record Event(
        @JsonUnwrapped RecordedRequest request,
        long startMicros,
        long endMicros,
        Outcome outcome,
        String errorClass,
        List<ResultRow> rows) {
    public static final int ROW_COUNT = 8;
    public static final int CELL_COUNT = 2 * ROW_COUNT;
    public static final int ALL_CELLS = (1 << CELL_COUNT) - 1;

    public enum Type {
        UPDATE,
        DELETE,
        READ,
        /** What a token-range scan showed of one partition. Its mask is 0 if the partition lies outside that range. */
        SCAN,
        /** A read after the load has ended and the cluster was given time to converge. */
        FINAL_READ,
        /** The last event of a complete file. */
        END
    }

    public enum Level {
        ONE,
        QUORUM,
        ALL;

        int countRequiredReplicas(int replicationFactor) {
            return switch (this) {
                case ONE -> 1;
                case QUORUM -> replicationFactor / 2 + 1;
                case ALL -> replicationFactor;
            };
        }
    }

    public enum Outcome {
        SUCCESS,
        /** The error promises that nothing was applied. */
        REFUSED,
        UNKNOWN
    }

    /**
     * A cell without a value is 0; a negative one is malformed.
     *
     * @param endsFullPage whether the page size was reached at this row and another page followed
     */
    public record ResultRow(
            int row,
            long first,
            long second,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean endsFullPage) {}

    /** Returns the mask of the rows from {@code startRow} to {@code endRow} (exclusive). */
    public static int maskRows(int startRow, int endRow) {
        return (1 << (2 * endRow)) - (1 << (2 * startRow));
    }

    static boolean containsCell(int cellMask, int cell) {
        return (cellMask >> cell & 1) == 1;
    }

    /** Returns an event that no client sent, which has succeeded at time 0. */
    static Event createSynthetic(RecordedRequest request) {
        return new Event(request, 0, 0, Outcome.SUCCESS, "", List.of());
    }
}
