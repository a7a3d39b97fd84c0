package dev.tutti.cluster.paxos;

import dev.tutti.cluster.change.ChangeFailedException;
import dev.tutti.cluster.change.ChangeFailedException.Reason;
import dev.tutti.cluster.change.IntentChange;
import dev.tutti.cluster.change.LogEntry;
import dev.tutti.cluster.change.MetadataChange;
import dev.tutti.cluster.change.MetadataEditor;
import dev.tutti.cluster.change.RingChange;
import dev.tutti.cluster.change.SchemaBudget;
import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.cluster.change.StatementOrder;
import dev.tutti.cluster.log.HeapSurvey;
import dev.tutti.cluster.log.MemberContext;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The changes that this node wants decided. All that wait go into one entry. Once that entry has been offered to an
 * acceptor, its changes go into no other until its epoch is known to have another entry, so none is applied twice.
 * Confined to the control loop.
 */
final class ProposalQueue {
    private static final int MAX_WAITING_COUNT = 4096;
    private static final double TIMEOUT_INTERVALS = 10;

    private static final class Proposal {
        final MetadataChange change;
        final @Nullable StatementOrder order;
        final Consumer<ClusterMetadata> precondition;
        final long deadlineNanos;
        final CompletableFuture<ClusterMetadata> result = new CompletableFuture<>();
        /** Depends on the changes before it in the entry, so it is reported only if that entry is decided. */
        @Nullable
        ChangeFailedException rejection;

        Proposal(
                MetadataChange change,
                @Nullable StatementOrder order,
                Consumer<ClusterMetadata> precondition,
                long deadlineNanos) {
            this.change = change;
            this.order = order;
            this.precondition = precondition;
            this.deadlineNanos = deadlineNanos;
        }
    }

    private final MemberContext context;
    private final HeapSurvey heapSurvey;
    private final List<Proposal> waiting = new ArrayList<>();
    private final List<Proposal> offered = new ArrayList<>();
    private @Nullable LogEntry offeredEntry;

    ProposalQueue(MemberContext context, HeapSurvey heapSurvey) {
        this.context = context;
        this.heapSurvey = heapSurvey;
    }

    CompletableFuture<ClusterMetadata> add(
            MetadataChange change, @Nullable StatementOrder order, Consumer<ClusterMetadata> precondition) {
        if (waiting.size() >= MAX_WAITING_COUNT) {
            return CompletableFuture.failedFuture(new ChangeFailedException(
                    Reason.UNAVAILABLE, "maxWaitingCount=" + MAX_WAITING_COUNT + " metadata changes are waiting"));
        }
        var proposal =
                new Proposal(change, order, precondition, context.getNowNanos() + context.toNanos(TIMEOUT_INTERVALS));
        waiting.add(proposal);
        return proposal.result;
    }

    boolean isEmpty() {
        return waiting.isEmpty() && offered.isEmpty();
    }

    /** Returns whether writes are delayed until one of the changes is decided. */
    boolean hasIntentEnd(ClusterMetadata base) {
        return Stream.concat(waiting.stream(), offered.stream())
                .anyMatch(proposal -> proposal.change instanceof IntentChange.EndIntent(long intentId)
                        && base.findIntent(intentId).isPresent());
    }

    /** Returns whether the next entry needs the members' heaps. */
    boolean dependsOnHeap(ClusterMetadata base) {
        return offeredEntry == null
                && SchemaBudget.dependsOnHeap(
                        base,
                        context.log().getEncodedHead().length,
                        waiting.stream().map(proposal -> proposal.change).toList());
    }

    /** Returns the members that waiting changes replace or remove. */
    List<Integer> getLostNodeIds(ClusterMetadata base) {
        return waiting.stream()
                .flatMap(proposal -> switch (proposal.change) {
                    case RingChange.RemoveNode(var nodeId, var _) -> Stream.of(nodeId);
                    case RingChange.Replace replacement ->
                        Stream.ofNullable(base.getNodeByDiskId(replacement.replacedDiskId()))
                                .map(NodeInfo::id);
                    default -> Stream.<Integer>empty();
                })
                .toList();
    }

    /**
     * Returns the entry to offer, or null if there is nothing to decide. A majority must just have confirmed that base
     * is the latest epoch, because changes are rejected against it.
     */
    @Nullable
    LogEntry offerEntry(
            ClusterMetadata base,
            List<Integer> downNodeIds,
            boolean isClockTrusted,
            long wallMicros,
            long clusterMicros) {
        if (offeredEntry != null) {
            return offeredEntry;
        }
        // A table's creation time and timestamp floor come from this node's clock.
        Predicate<Proposal> isReady = proposal -> isClockTrusted
                || !(proposal.change instanceof SchemaChange || proposal.change instanceof IntentChange.BeginIntent);
        offered.addAll(waiting.stream().filter(isReady).toList());
        waiting.removeIf(isReady);
        var editor = new MetadataEditor(base, base.getEpoch() + 1, wallMicros, clusterMicros, downNodeIds);
        var budget = new SchemaBudget(
                base, context.log().getEncodedHead().length, heapSurvey.getMinHeapBytes(listDepartingIds()));
        var changes = new ArrayList<MetadataChange>();
        for (Proposal proposal : offered) {
            try {
                proposal.precondition.accept(base);
                if (proposal.order != null) {
                    proposal.order.requireNoLaterStatement(editor.getStatementRecords());
                }
                budget.applyChange(editor, proposal.change);
                proposal.rejection = null;
                changes.add(proposal.change);
            } catch (ChangeFailedException e) {
                proposal.rejection = e;
            }
            if (proposal.order != null) {
                editor.recordStatement(proposal.order, proposal.rejection).ifPresent(changes::add);
            }
        }
        if (changes.isEmpty()) {
            completeOffered(base);
        } else {
            long entryId = context.loop().getRandom().nextLong();
            offeredEntry = new LogEntry(entryId, base.getEpoch() + 1, wallMicros, downNodeIds, changes, clusterMicros);
        }
        return offeredEntry;
    }

    private List<Integer> listDepartingIds() {
        return offered.stream()
                .flatMap(proposal -> switch (proposal.change) {
                    case RingChange.Decommission(var nodeId) -> Stream.of(nodeId);
                    case RingChange.RemoveNode(var nodeId, var _) -> Stream.of(nodeId);
                    default -> Stream.<Integer>empty();
                })
                .toList();
    }

    /** Completes or requeues the offered changes if metadata has passed their epoch. */
    void resolveOffer(ClusterMetadata metadata) {
        LogEntry entry = offeredEntry;
        if (entry == null || metadata.getEpoch() < entry.epoch()) {
            return;
        }
        offeredEntry = null;
        LogEntry decided = context.log().getEntry(entry.epoch());
        if (decided == null) {
            fail(offered, true, Reason.OUTCOME_UNKNOWN, "the entry of epoch=" + entry.epoch() + " is not retained");
        } else if (decided.id() == entry.id()) {
            completeOffered(metadata);
        } else {
            waiting.addAll(0, offered);
            offered.clear();
        }
    }

    /** Fails the changes whose time is up, and with failsAllWaiting also all that have not been offered. */
    void expire(boolean failsAllWaiting, String cause) {
        fail(waiting, failsAllWaiting, Reason.UNAVAILABLE, "the change was not applied: " + cause);
        fail(offered, false, Reason.OUTCOME_UNKNOWN, "the outcome of the change is unknown: " + cause);
        if (offered.isEmpty()) {
            offeredEntry = null;
        }
    }

    private void fail(List<Proposal> proposals, boolean failsAll, Reason reason, String message) {
        long nowNanos = context.getNowNanos();
        List<Proposal> failed = proposals.stream()
                .filter(proposal -> failsAll || nowNanos - proposal.deadlineNanos >= 0)
                .toList();
        proposals.removeAll(failed);
        failed.forEach(proposal -> proposal.result.completeExceptionally(new ChangeFailedException(reason, message)));
    }

    private void completeOffered(ClusterMetadata metadata) {
        List<Proposal> completed = List.copyOf(offered);
        offered.clear();
        for (Proposal proposal : completed) {
            if (proposal.rejection == null) {
                proposal.result.complete(metadata);
            } else {
                proposal.result.completeExceptionally(proposal.rejection);
            }
        }
    }
}
