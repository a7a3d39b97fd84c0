package dev.tutti.cluster.schema;

import dev.tutti.cluster.change.ConfirmEpochApplied;
import dev.tutti.cluster.log.EpochApplicationWaiter;
import dev.tutti.cluster.log.EpochBroadcaster;
import dev.tutti.cluster.log.MemberContext;
import dev.tutti.cluster.metadata.PendingChange;
import dev.tutti.cluster.paxos.Proposer;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/**
 * Removes pending changes from the metadata once every member holds them durably. The statement's node does so at once.
 * The first live acceptor does it for a change that some member missed. Confined to the control loop.
 */
final class EpochApplicationConfirmer {
    private static final double CHECK_INTERVALS = 1;

    /** Keeps a statement within the Java driver's 2 s timeout. The proposal continues afterwards. */
    private static final double MAX_WAIT_INTERVALS = 1;

    private final MemberContext context;
    private final Proposer proposer;
    private final EpochBroadcaster broadcaster;
    private final EpochApplicationWaiter waiter;
    private boolean isChecking;

    EpochApplicationConfirmer(
            MemberContext context, Proposer proposer, EpochBroadcaster broadcaster, EpochApplicationWaiter waiter) {
        this.context = context;
        this.proposer = proposer;
        this.broadcaster = broadcaster;
        this.waiter = waiter;
    }

    void start() {
        context.log().addListener(_ -> maybeScheduleCheck());
        maybeScheduleCheck();
    }

    /** Removes the changes that this node knows to be applied, and completes within a bounded time. Never fails. */
    CompletableFuture<?> confirmEpochApplications() {
        CompletableFuture<?> confirmation = proposeConfirmation();
        return confirmation.isDone()
                ? confirmation
                : CompletableFuture.anyOf(confirmation, context.loop().delay(context.toNanos(MAX_WAIT_INTERVALS)));
    }

    private CompletableFuture<?> proposeConfirmation() {
        OptionalLong epoch =
                streamPendingEpochs().filter(waiter::isAppliedByAll).max();
        return epoch.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : proposer.propose(new ConfirmEpochApplied(epoch.getAsLong()))
                        .thenCompose(metadata -> broadcaster.waitForMembers(metadata.getEpoch()))
                        .exceptionally(_ -> null);
    }

    private void maybeScheduleCheck() {
        if (!isChecking && streamPendingEpochs().findAny().isPresent()) {
            isChecking = true;
            context.loop()
                    .requireSuccess(context.loop()
                            .delay(context.toNanos(CHECK_INTERVALS))
                            .thenCompose(_ -> checkMembers())
                            .thenRun(() -> {
                                isChecking = false;
                                maybeScheduleCheck();
                            }));
        }
    }

    private CompletableFuture<?> checkMembers() {
        OptionalLong epoch = streamPendingEpochs().max();
        return context.isFirstLiveAcceptor() && epoch.isPresent()
                ? waiter.collectEpochApplications(epoch.getAsLong()).thenCompose(_ -> proposeConfirmation())
                : CompletableFuture.completedFuture(null);
    }

    private LongStream streamPendingEpochs() {
        return context.getMetadata().getCheckpoint().schema().pendingChanges().stream()
                .mapToLong(PendingChange::epoch);
    }
}
