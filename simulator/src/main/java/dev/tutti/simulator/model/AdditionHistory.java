package dev.tutti.simulator.model;

import dev.tutti.replication.request.ConsistencyLevel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What clients did to one counter or list, and the check of what they read. Each addition has an id, and a read shows the
 * ids that it has counted. Their sum is therefore between the acknowledged additions and those plus the unknown ones, and
 * the check also says which addition was lost, repeated or revived.
 */
public final class AdditionHistory {
    /**
     * @param id what is added or deleted; {@link #ALL_IDS} in a delete of everything
     * @param mayBeLost tells whether the only copy of the write may be gone for a read
     */
    public record Write(int id, Operation.Span span, Operation.Outcome outcome, Predicate<Operation.Span> mayBeLost) {
        boolean isAcknowledgedByMajority() {
            return outcome == Operation.Outcome.ACKNOWLEDGED && isMajority(span);
        }

        /** Returns this as a late attempt, which may have an effect but promises none. */
        public Write withUnknownOutcome() {
            return outcome == Operation.Outcome.ACKNOWLEDGED
                    ? new Write(id, span, Operation.Outcome.UNKNOWN, mayBeLost)
                    : this;
        }

        boolean covers(int addedId) {
            return id == ALL_IDS || id == addedId;
        }

        @Override
        public String toString() {
            return "id=" + id + " " + outcome + " " + span;
        }
    }

    /**
     * @param ids with each as often as it was counted
     * @param pairedIds those that the second counter of the row shows
     * @param followsConvergence whether the replicas had converged since the last earlier write
     */
    public record Read(Operation.Span span, List<Integer> ids, List<Integer> pairedIds, boolean followsConvergence) {}

    public static final int ALL_IDS = -1;

    private static final long NEVER = Long.MAX_VALUE;

    private final String name;
    private final Map<Integer, List<Write>> additionsById = new TreeMap<>();
    private final List<Write> deletes = new ArrayList<>();
    private final Set<Integer> pairedIds = new TreeSet<>();
    private final List<Read> reads = new ArrayList<>();

    public AdditionHistory(String name) {
        this.name = name;
    }

    /** An id has several additions if a client repeats an idempotent one. */
    public void recordAddition(Write addition) {
        if (addition.outcome() != Operation.Outcome.REFUSED) {
            additionsById.computeIfAbsent(addition.id(), _ -> new ArrayList<>()).add(addition);
        }
    }

    /** Records that the statement of an addition also adds its id to the second counter of the row. */
    public void recordPairedAddition(int id) {
        pairedIds.add(id);
    }

    public void recordDelete(Write delete) {
        if (delete.outcome() != Operation.Outcome.REFUSED) {
            deletes.add(delete);
        }
    }

    public void recordRead(Read read) {
        reads.add(read);
    }

    /**
     * Throws {@link AssertionError} for the first wrong read. All writes must have ended.
     *
     * @param trustsQuorums false if the run has faults under which a quorum may miss a write
     */
    public void check(boolean trustsQuorums) {
        for (Read read : reads) {
            for (int id : read.ids()) {
                require(Collections.frequency(read.ids(), id) == 1, "an addition is counted twice", id, read);
                require(
                        additionsById.containsKey(id)
                                && findStartIndex(id) < read.span().endIndex(),
                        "an addition that was refused or never sent is counted",
                        id,
                        read);
            }
            if (trustsQuorums) {
                pairedIds.forEach(id -> checkAtomicity(read, id));
            }
            if (trustsQuorums && isMajority(read.span())) {
                additionsById.keySet().forEach(id -> checkQuorumRead(read, id));
            }
        }
    }

    /** A delete that overlaps a statement may remove each of its increments or not. */
    private void checkAtomicity(Read read, int id) {
        require(
                Collections.frequency(read.ids(), id) == Collections.frequency(read.pairedIds(), id)
                        || deletes.stream()
                                .anyMatch(delete ->
                                        delete.span().startIndex() < read.span().endIndex()
                                                && !precedesAddition(delete, id)),
                "a statement is partly visible",
                id,
                read);
    }

    private void checkQuorumRead(Read read, int id) {
        long visibleIndex = findVisibleIndex(id);
        List<Write> covering = deletes.stream()
                .filter(delete -> delete.covers(id)
                        && delete.span().startIndex() < read.span().endIndex())
                .toList();
        if (read.ids().contains(id)) {
            require(
                    covering.stream()
                            .noneMatch(delete -> delete.isAcknowledgedByMajority()
                                    && visibleIndex < delete.span().startIndex()
                                    && delete.span().endIndex() < read.span().startIndex()),
                    "a deleted addition has returned",
                    id,
                    read);
        } else if (covering.stream().allMatch(delete -> precedesAddition(delete, id))) {
            require(
                    visibleIndex > read.span().startIndex()
                            && !(read.followsConvergence() && isOnIntactReplica(id, read)),
                    "an addition is lost",
                    id,
                    read);
        }
    }

    private boolean precedesAddition(Write delete, int id) {
        return delete.isAcknowledgedByMajority()
                && delete.span().endIndex() < findStartIndex(id)
                && getAdditions(id).stream().allMatch(addition -> isMajority(addition.span()));
    }

    private boolean isOnIntactReplica(int id, Read read) {
        return getAdditions(id).stream()
                .anyMatch(addition -> addition.outcome() == Operation.Outcome.ACKNOWLEDGED
                        && addition.span().endIndex() < read.span().startIndex()
                        && !addition.mayBeLost().test(read.span()));
    }

    /** Returns from when a majority is known to have the addition: it has acknowledged it, or a read has shown it. */
    private long findVisibleIndex(int id) {
        return Stream.concat(
                        getAdditions(id).stream()
                                .filter(Write::isAcknowledgedByMajority)
                                .map(Write::span),
                        reads.stream()
                                .filter(read ->
                                        isMajority(read.span()) && read.ids().contains(id))
                                .map(Read::span))
                .mapToLong(Operation.Span::endIndex)
                .min()
                .orElse(NEVER);
    }

    private long findStartIndex(int id) {
        return getAdditions(id).stream()
                .mapToLong(addition -> addition.span().startIndex())
                .min()
                .orElse(NEVER);
    }

    private List<Write> getAdditions(int id) {
        return additionsById.getOrDefault(id, List.of());
    }

    private static boolean isMajority(Operation.Span span) {
        return span.consistency() == ConsistencyLevel.QUORUM || span.consistency() == ConsistencyLevel.ALL;
    }

    private void require(boolean condition, String violation, int id, Read read) {
        if (!condition) {
            throw new AssertionError("%s: id=%d of %s in %s%nadditions: %s%ndeletes: %s"
                    .formatted(violation, id, name, read, getAdditions(id), deletes));
        }
    }
}
