package dev.tutti.replication.convergence.pull;

import static dev.tutti.replication.convergence.TestShard.closeAndCompare;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tutti.cluster.StartKind;
import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.core.data.Mutation;
import dev.tutti.replication.convergence.TestShard;
import dev.tutti.replication.convergence.pull.PullProtocol.PullResponse;
import dev.tutti.replication.convergence.recovery.Discarder;
import dev.tutti.replication.convergence.state.RangeReplica;
import dev.tutti.replication.transfer.Purpose;
import dev.tutti.testkit.simulation.Simulation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** In each test, the source has admitted one write that the receiver has not, and a round has found that. */
class PullTest {
    private static final int RANGE = 1;

    private final Simulation simulation = new Simulation(1);
    private final TestShard receiver = new TestShard(simulation, 1, StartKind.FOUNDED);
    private final TestShard source = new TestShard(simulation, 2, StartKind.JOINED);
    private final Mutation write = source.createWrite(RANGE);

    PullTest() {
        source.admitWrite(write);
        closeAndCompare(receiver, source);
    }

    @Test
    void schedulesOnlyDifferingRangeAndLetsRoundsAdvanceItAfterwards() {
        var completion = new CompletableFuture<Boolean>();
        var scheduler = new PullScheduler(
                receiver.context,
                receiver.pullFactory,
                receiver.closedTimestampPublisher,
                receiver.purgeRules,
                new Discarder(
                        receiver.context,
                        receiver.table,
                        receiver.pullFactory.store(),
                        receiver.closedTimestampPublisher,
                        receiver.restoredWrites,
                        () -> {}),
                () -> completion.complete(true));
        // Otherwise the receiver counts as having been away, and lets the source pull first.
        receiver.getLink(RANGE).recordPeerCaughtUp(receiver.context.getNowNanos());

        receiver.call(() -> {
            receiver.table
                    .getReplicas()
                    .forEach(replica -> scheduler.offerReplica(replica, receiver.context.getNowNanos()));
            scheduler.startNextPull(true);
            return completion;
        });
        closeAndCompare(receiver, source);

        assertThat(scheduler.getPulledRangeCount()).isOne();
        assertThat(receiver.readRows(write.key())).isEqualTo(write.rows());
        assertThat(receiver.table.getReplicas()).noneMatch(RangeReplica::hasPendingWork);
        assertThat(receiver.getLink(RANGE).getSyncedHlcTime())
                .isEqualTo(source.closedTimestampPublisher.getDurableClosedTimestamp());
    }

    @Test
    void takesNothingAtOrBelowCompleteHlcTime() {
        receiver.getReplica(RANGE).finishPull(write.computeTimes().maxHlcTime());

        pullRange(_ -> {});

        assertThat(receiver.readRows(write.key())).isEmpty();
    }

    @Test
    void repairsOnePartitionWithoutSession() {
        PullResponse response = receiver.call(() -> receiver.pullFactory
                .createPartitionPull(receiver.getLink(RANGE), write.key())
                .run(_ -> {}));

        assertThat(response.session()).isNull();
        assertThat(receiver.readRows(write.key())).isEqualTo(write.rows());
    }

    @Test
    void refusesRowsOnceIncarnationOfSourceHasChanged() {
        requireRefusal(_ -> receiver.getLink(RANGE).peer.recordIncarnation(7), "the source restarted");
    }

    @Test
    void refusesRowsOnceReceiverHasBegunRebuild() {
        requireRefusal(_ -> receiver.table.startRebuild(_ -> true, "damage"), "began a rebuild during the transfer");
    }

    @Test
    void offersNothingBeforeDiscard() {
        source.table.startRebuild(_ -> true, "damage");

        requireRefusal(_ -> {}, "range=1 cannot be pulled");
    }

    @Test
    void offersNothingToReceiverThatLacksTable() {
        source.applyChangeAndEpoch(new SchemaChange.TruncateTable(TestShard.KEYSPACE, TestShard.TABLE));

        requireRefusal(_ -> {}, "lacks a table of the source");
    }

    private void requireRefusal(Consumer<PullResponse> openListener, String expectedMessage) {
        assertThatThrownBy(() -> pullRange(openListener)).hasMessageContaining(expectedMessage);
        assertThat(receiver.readRows(write.key())).isEmpty();
    }

    private void pullRange(Consumer<PullResponse> openListener) {
        receiver.call(() -> receiver.pullFactory
                .createRangePull(
                        List.of(receiver.getLink(RANGE)),
                        Purpose.REPAIR,
                        receiver.closedTimestampPublisher.getDurableClosedTimestamp())
                .run(openListener));
    }
}
