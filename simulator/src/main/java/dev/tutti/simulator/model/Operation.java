package dev.tutti.simulator.model;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.replication.request.ConsistencyLevel;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A client request on one partition, as the client saw it. */
public sealed interface Operation {
    PartitionKey key();

    Span span();

    /**
     * When and where a request ran.
     *
     * @param startIndex the position of the invocation among all events of the history
     * @param endIndex the position of the response
     * @param unnoticedRollback that of an old disk which may have answered this read
     */
    record Span(
            long startIndex,
            long endIndex,
            long startNanos,
            long endNanos,
            String coordinator,
            ConsistencyLevel consistency,
            @Nullable Rollback unnoticedRollback) {
        public Span withUnnoticedRollback(@Nullable Rollback rollback) {
            return new Span(startIndex, endIndex, startNanos, endNanos, coordinator, consistency, rollback);
        }

        /** Returns whether this read may miss what the earlier majority request wrote or showed. */
        boolean mayMiss(Span earlier) {
            return consistency == ConsistencyLevel.QUORUM
                    && unnoticedRollback != null
                    && unnoticedRollback.overlaps(earlier.startNanos, earlier.endNanos);
        }

        /** Returns whether the consistency level includes a majority at every replication factor. */
        boolean isMajority() {
            return consistency == ConsistencyLevel.QUORUM || consistency == ConsistencyLevel.ALL;
        }

        @Override
        public String toString() {
            return "[%.6f, %.6f] %s %s".formatted(startNanos / 1e9, endNanos / 1e9, coordinator, consistency);
        }
    }

    enum Outcome {
        ACKNOWLEDGED,
        /** The coordinator promised that the write will never appear. */
        REFUSED,
        UNKNOWN
    }

    record Write(PartitionKey key, Span span, List<Atom> atoms, Outcome outcome) implements Operation {
        @Override
        public String toString() {
            return span + " write " + outcome + " " + atoms;
        }
    }

    /**
     * One successful page of a read.
     *
     * @param coverage accepts the cells about which the page makes a statement
     * @param nowSeconds the coordinator's time, which decided expiry
     * @param isRepaired whether later reads must show as much; not so after a range scan or an inspection of storage
     */
    record Read(
            PartitionKey key,
            Span span,
            Predicate<Cell> coverage,
            long nowSeconds,
            List<Atom> liveAtoms,
            boolean isRepaired)
            implements Operation {
        @Override
        public String toString() {
            List<Integer> rows =
                    Cell.ALL.stream().filter(coverage).map(Cell::row).distinct().toList();
            return span + " read rows " + rows + " -> " + liveAtoms;
        }
    }
}
