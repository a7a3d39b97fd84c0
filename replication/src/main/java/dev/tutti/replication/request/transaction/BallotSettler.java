package dev.tutti.replication.request.transaction;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.Tokens;
import dev.tutti.replication.ShardContext;
import dev.tutti.replication.request.ForwardedStatement;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.replication.request.forward.StatementForwarder;
import dev.tutti.replication.request.scan.InternalTableScanner;
import java.util.Map;

/**
 * Finishes the ballots that their proposers have left open, so that a decided update reaches ordinary reads, and the
 * ballot row can be purged. The acceptor knows those that it has voted on. The {@link InternalTableScanner} finds the
 * others. Confined to the shard's event loop.
 */
final class BallotSettler implements InternalTableScanner.Listener {
    private static final int MAX_IN_FLIGHT_COUNT = 256;

    private final ShardContext shard;
    private final PartitionAcceptor acceptor;
    private final StatementForwarder forwarder;
    private final long timeoutNanos;

    /** The sizes of the proposals are unknown, so this falls when a node has no memory for them. */
    private int inFlightLimit = MAX_IN_FLIGHT_COUNT;

    private int inFlightCount;
    private boolean hasBacklog;

    BallotSettler(ShardContext shard, PartitionAcceptor acceptor, StatementForwarder forwarder, long timeoutNanos) {
        this.shard = shard;
        this.acceptor = acceptor;
        this.forwarder = forwarder;
        this.timeoutNanos = timeoutNanos;
    }

    void start() {
        shard.loop().scheduleRepeatedly(timeoutNanos / 2, this::settleOpenBallots);
    }

    @Override
    public boolean isOpen(AtomCursor atom) {
        return atom.columnId() >= Atoms.FIRST_USER_COLUMN;
    }

    @Override
    public void recordOpenPartition(PartitionKey ballotKey, long ballot) {
        acceptor.recordOpenBallot(BallotRow.toBaseKey(ballotKey), ballot);
    }

    private void settleOpenBallots() {
        int maxCount = Math.max(0, inFlightLimit - inFlightCount);
        Map<PartitionKey, Long> ballots = acceptor.listOpenBallots(shard.getMonotonicNanos() - timeoutNanos, maxCount);
        hasBacklog = ballots.size() == maxCount;
        ballots.forEach(this::settle);
    }

    /** The request joins the partition's queue, so it preempts no round. */
    private void settle(PartitionKey key, long ballot) {
        ClusterMetadata metadata = shard.metadata().get();
        TableMetadata table = metadata.getTable(key.tableId());
        if (table == null
                || !metadata.getReplicaSet(table.keyspaceId(), Tokens.getRange(key.token(), metadata.getRangeCount()))
                        .isMember(shard.cluster().getLocalNodeId())) {
            acceptor.closeBallots(key, ballot);
            return;
        }
        acceptor.recordOpenBallot(key, ballot);
        inFlightCount++;
        var statement =
                new ForwardedStatement(ForwardedStatement.Kind.SERIAL_READ, key, metadata.getEpoch(), Bytes.EMPTY);
        forwarder.forward(statement, 0, new RequestCallback<>() {
            @Override
            public void onSuccess(byte[] response) {
                acceptor.closeBallots(key, ballot);
                inFlightLimit = Math.min(inFlightLimit + 1, MAX_IN_FLIGHT_COUNT);
                if (--inFlightCount == 0 && hasBacklog) {
                    shard.loop().executeBackground("settle ballots", BallotSettler.this::settleOpenBallots);
                }
            }

            @Override
            public void onFailure(RequestFailure failure) {
                inFlightCount--;
                inFlightLimit = failure.isOverload() ? Math.ceilDiv(inFlightLimit, 2) : inFlightLimit;
            }
        });
    }
}
