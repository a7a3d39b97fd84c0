package dev.tutti.replication.request.transaction;

import static java.util.Objects.requireNonNull;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.memory.MemoryPool;
import dev.tutti.core.memory.Reservation;
import dev.tutti.replication.ShardContext;
import dev.tutti.replication.replica.Fence;
import dev.tutti.replication.replica.Replica;
import dev.tutti.replication.replica.ReplicaRead;
import dev.tutti.replication.replica.ReplicaResponder;
import dev.tutti.replication.replica.ReplicaServer;
import dev.tutti.replication.replica.ReplicaStatus;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A shard's Paxos acceptor for all its partitions. It reads and writes through the {@link Replica}, so a vote passes
 * the same checks of version and closed timestamp as any write, and is repaired, moved and rebuilt like one. Confined to
 * the shard's event loop.
 */
final class PartitionAcceptor {
    private static final int MAX_WAITING_VOTE_COUNT = 64;

    /** About the size of the objects of one vote, here and in storage's queues. */
    private static final int VOTE_OVERHEAD_BYTES = 1 << 10;

    /** A partition that has a vote in progress, or a ballot whose commit marker this acceptor has not seen. */
    private static final class Slot {
        /** Null unless a vote is in progress. */
        @Nullable
        ActiveVote activeVote;

        @Nullable
        Queue<ActiveVote> waitingVotes;

        long openBallot;
        /** A marker can overtake the votes that wait here. */
        long committedBallot;

        long lastVoteNanos;

        /** The last vote if it was a promise, with the version and the incarnation under which it was made. */
        long promisedBallot;

        long promiseVersion;
        long promiseIncarnation;
    }

    private final ShardContext shard;
    private final Replica replica;
    private final long timeoutNanos;
    private final Map<PartitionKey, Slot> slots = new HashMap<>();
    private final Set<Slot> slotsWithWaitingVotes = new LinkedHashSet<>();
    private final RowListWriter rowWriter = new RowListWriter();
    private final ByteWriter replyBuffer = new ByteWriter();

    PartitionAcceptor(ShardContext shard, Replica replica, long timeoutNanos) {
        this.shard = shard;
        this.replica = replica;
        this.timeoutNanos = timeoutNanos;
    }

    /** Refuses the votes that have waited for a request timeout, since their proposers have gone on without them. */
    void expireWaitingVotes() {
        long nowNanos = shard.getMonotonicNanos();
        var expiredVotes = new ArrayList<ActiveVote>();
        for (Slot slot : slotsWithWaitingVotes) {
            Queue<ActiveVote> votes = requireNonNull(slot.waitingVotes);
            while (!votes.isEmpty() && nowNanos - votes.element().startNanos >= timeoutNanos) {
                expiredVotes.add(votes.remove());
            }
        }
        slotsWithWaitingVotes.removeIf(slot -> requireNonNull(slot.waitingVotes).isEmpty());
        expiredVotes.forEach(ActiveVote::refuseAsOverloaded);
    }

    ReplicaServer.Operation decodeOperation(ByteReader payload) {
        return new ActiveVote(VoteMessage.readFrom(payload));
    }

    void vote(Fence fence, VoteMessage message, ReplicaResponder responder) {
        new ActiveVote(message).run(fence, responder);
    }

    /** Returns the ballots, by base key, that are still open and have had no vote since sinceNanos. */
    Map<PartitionKey, Long> listOpenBallots(long sinceNanos, int maxCount) {
        var ballots = new TreeMap<PartitionKey, Long>();
        slots.entrySet().stream()
                .filter(entry -> entry.getValue().activeVote == null && entry.getValue().lastVoteNanos - sinceNanos < 0)
                .limit(maxCount)
                .forEach(entry -> ballots.put(entry.getKey(), entry.getValue().openBallot));
        return ballots;
    }

    /** Records a stored ballot that lacks its commit marker, or postpones its turn in {@link #listOpenBallots}. */
    void recordOpenBallot(PartitionKey key, long ballot) {
        Slot slot = getSlot(key);
        slot.openBallot = Math.max(slot.openBallot, ballot);
        slot.lastVoteNanos = shard.getMonotonicNanos();
    }

    /** Forgets the ballots of a partition up to committedBallot. */
    void closeBallots(PartitionKey key, long committedBallot) {
        Slot slot = slots.get(key);
        if (slot != null) {
            slot.committedBallot = Math.max(slot.committedBallot, committedBallot);
            removeIfIdle(key, slot);
        }
    }

    private Slot getSlot(PartitionKey key) {
        return slots.computeIfAbsent(key, _ -> new Slot());
    }

    private void removeIfIdle(PartitionKey key, Slot slot) {
        if (slot.activeVote == null && slot.openBallot <= slot.committedBallot) {
            slots.remove(key);
        }
    }

    private enum Stage {
        READING_BALLOTS,
        WRITING_VOTE,
        READING_ROWS
    }

    /** One request, which receives the responses of its own reads and of its write. */
    private final class ActiveVote implements ReplicaServer.Operation, ReplicaResponder {
        private final PartitionKey ballotKey;
        private final Reservation reservation = shard.loop().getMemory().createReservation(MemoryPool.VOTE);
        /** Lacks its proposal once storage has that, whose backlog has a limit of its own. */
        private VoteMessage message;

        private @Nullable Fence fence;
        private @Nullable ReplicaResponder responder;
        /** Null once the next vote on the partition may start. */
        private @Nullable Slot slot;

        private Stage stage = Stage.READING_BALLOTS;
        private long incarnation;
        private long startNanos;
        private long watermark;
        private @Nullable PrepareReply reply;
        private int readIndex;
        private long maxTimestamp = Atoms.NO_DELETION;

        ActiveVote(VoteMessage message) {
            this.message = message;
            ballotKey = BallotRow.toBallotKey(message.key());
        }

        @Override
        public PartitionKey key() {
            return ballotKey;
        }

        @Override
        public void run(Fence requestFence, ReplicaResponder requestResponder) {
            fence = requestFence;
            responder = requestResponder;
            startNanos = shard.getMonotonicNanos();
            if (!tryReserve(0)) {
                return;
            }
            if (message.step() == VoteMessage.Step.MARK) {
                // A marker states a fact, so it depends on no other vote.
                writeVote();
                return;
            }
            // A read sees only durable votes, so a vote waits for the one before it.
            Slot partition = getSlot(message.key());
            if (partition.activeVote == null) {
                begin(partition);
                return;
            }
            if (partition.waitingVotes == null) {
                partition.waitingVotes = new ArrayDeque<>();
            }
            if (partition.waitingVotes.size() >= MAX_WAITING_VOTE_COUNT) {
                refuseAsOverloaded();
            } else if (tryReserve(message.proposal().length)) {
                partition.waitingVotes.add(this);
                slotsWithWaitingVotes.add(partition);
            }
        }

        /** Reserves for the vote and for proposalBytes that it holds, or else refuses the vote and returns false. */
        private boolean tryReserve(int proposalBytes) {
            boolean isReserved =
                    reservation.tryResize(VOTE_OVERHEAD_BYTES + message.estimateReadBytes() + proposalBytes);
            if (!isReserved) {
                refuseAsOverloaded();
            }
            return isReserved;
        }

        private void refuseAsOverloaded() {
            finish(ReplicaStatus.OVERLOADED, 0, ReadResult.EMPTY);
        }

        private void begin(Slot partition) {
            slot = partition;
            partition.activeVote = this;
            startNanos = shard.getMonotonicNanos();
            incarnation = shard.convergence().getIncarnation();
            if (message.step() == VoteMessage.Step.ACCEPT
                    && partition.promisedBallot == message.ballot()
                    && partition.promiseVersion == requireNonNull(fence).version()
                    && partition.promiseIncarnation == incarnation) {
                writeVote();
            } else if (tryReserve(message.proposal().length)) {
                read(BallotRow.createRead(ballotKey));
            }
        }

        private void read(ReadCommand command) {
            replica.read(
                    requireNonNull(fence),
                    new ReplicaRead(command, null, ReplicaRead.ACCEPTS_PROVISIONAL, 0, Bytes.EMPTY),
                    this);
        }

        @Override
        public void respond(ReplicaStatus status, long detail, ReadResult result) {
            if (stage == Stage.READING_ROWS && status == ReplicaStatus.EXCEEDS_RESERVATION) {
                addAnswer(ReadResult.EMPTY, (int) detail);
            } else if (stage == Stage.READING_ROWS && status == ReplicaStatus.TOO_LARGE) {
                addAnswer(ReadResult.EMPTY, ReadResult.TOO_LARGE.oversizeBytes());
            } else if (status != ReplicaStatus.OK) {
                finish(status, detail, ReadResult.EMPTY);
            } else if (stage == Stage.READING_BALLOTS) {
                watermark = detail;
                handleBallots(BallotRow.decode(result.rows(), message.committedBallot()));
            } else if (stage == Stage.WRITING_VOTE) {
                handleDurableVote();
            } else {
                handleRows(result);
            }
        }

        private void handleBallots(BallotRow ballots) {
            if (message.step() == VoteMessage.Step.PREPARE) {
                if (!tryReserve(ballots.proposal().length)) {
                    return;
                }
                TableMetadata table = requireNonNull(
                        shard.metadata().get().getTable(message.key().tableId()));
                long refusalHorizon = Math.max(
                        table.gracePolicy().getRefusalHorizonMicros(message.hlcTime()),
                        shard.convergence().getTimestampFloor(table.id()));
                reply = new PrepareReply(
                        ballots,
                        refusalHorizon,
                        new PrepareReply.Answer[message.reads().size()]);
            }
            if (message.ballot() == BallotRow.NO_BALLOT) {
                readNextRows();
            } else if (isPreempted(ballots)) {
                finish(ReplicaStatus.PREEMPTED, ballots.promisedBallot(), ReadResult.EMPTY);
            } else {
                writeVote();
            }
        }

        /** Two proposers may draw the same ballot. Only one gets a quorum of promises, since an equal one is refused. */
        private boolean isPreempted(BallotRow ballots) {
            return message.step() == VoteMessage.Step.PREPARE
                    ? message.ballot() <= ballots.promisedBallot()
                    : message.ballot() < ballots.promisedBallot() || message.ballot() <= ballots.committedBallot();
        }

        private void writeVote() {
            stage = Stage.WRITING_VOTE;
            if (slot != null) {
                slot.promisedBallot = BallotRow.NO_BALLOT;
            }
            var mutation = new Mutation(ballotKey, BallotRow.encodeVote(message, rowWriter));
            if (message.step() == VoteMessage.Step.ACCEPT) {
                message = message.withoutProposal();
                reservation.forceResize(VOTE_OVERHEAD_BYTES);
            }
            replica.write(requireNonNull(fence), mutation, mutation.assignHlcTime(message.hlcTime()), this);
        }

        @Override
        public boolean mayUseDiskReserve() {
            return message.servesDeletion();
        }

        private void handleDurableVote() {
            if (slot == null) {
                closeBallots(message.key(), message.committedBallot());
                finish(ReplicaStatus.OK, 0, ReadResult.EMPTY);
                return;
            }
            slot.openBallot = Math.max(slot.openBallot, message.ballot());
            slot.lastVoteNanos = startNanos;
            if (message.step() == VoteMessage.Step.ACCEPT) {
                finishIfEligible(ReadResult.EMPTY);
            } else {
                slot.promisedBallot = message.ballot();
                slot.promiseVersion = requireNonNull(fence).version();
                slot.promiseIncarnation = incarnation;
                readNextRows();
            }
        }

        private void readNextRows() {
            releaseSlot();
            stage = Stage.READING_ROWS;
            if (readIndex == message.reads().size()) {
                finishIfEligible(requireNonNull(reply).encode(replyBuffer));
                return;
            }
            ReadCommand command = message.reads().get(readIndex).command();
            TableMetadata table = shard.metadata().get().getTable(command.key().tableId());
            // Only a read with unselected columns depends on the key's columns.
            read(
                    table == null || command.selectsAllAtoms()
                            ? command
                            : command.withColumns(command.unselectedColumnMask(), table.getLastKeyColumnId()));
        }

        private void handleRows(ReadResult stored) {
            maxTimestamp = Math.max(maxTimestamp, PrepareReply.findMaxTimestamp(stored.rows()));
            VoteMessage.RowRead rowRead = message.reads().get(readIndex);
            byte[] boundary = stored.boundary();
            ReadResult result = stored;
            if (rowRead.command().omitsRemovedElements() && stored.omittedHash() != 0) {
                maxTimestamp = Math.max(maxTimestamp, stored.omittedHash());
                result = new ReadResult(stored.rows(), boundary, stored.isAtWorkLimit());
            }
            if (rowRead.returnsRows() || boundary == null) {
                addAnswer(rowRead.returnsRows() ? result : ReadResult.EMPTY, 0);
            } else if (shard.getMonotonicNanos() - startNanos > timeoutNanos) {
                refuseAsOverloaded();
            } else {
                shard.loop().execute(() -> read(rowRead.command().resumeAt(boundary, Integer.MAX_VALUE)));
            }
        }

        private void addAnswer(ReadResult result, int oversizeBytes) {
            requireNonNull(reply).answers()[readIndex++] = new PrepareReply.Answer(result, maxTimestamp, oversizeBytes);
            maxTimestamp = Atoms.NO_DELETION;
            readNextRows();
        }

        /** A rebuild between the vote's steps would have discarded what the earlier ones relied on. */
        private void finishIfEligible(ReadResult result) {
            ClusterMetadata metadata = shard.metadata().get();
            TableMetadata table = metadata.getTable(ballotKey.tableId());
            int range = Tokens.getRange(ballotKey.token(), metadata.getRangeCount());
            if (table != null
                    && shard.eligibility().canVote(table.keyspaceId(), range)
                    && shard.convergence().getIncarnation() == incarnation) {
                finish(ReplicaStatus.OK, watermark, result);
            } else {
                finish(ReplicaStatus.NOT_READY, 0, ReadResult.EMPTY);
            }
        }

        private void finish(ReplicaStatus status, long detail, ReadResult result) {
            reservation.release();
            releaseSlot();
            requireNonNull(responder).respond(status, detail, result);
        }

        private void releaseSlot() {
            Slot partition = slot;
            if (partition == null) {
                return;
            }
            slot = null;
            ActiveVote next = partition.waitingVotes == null ? null : partition.waitingVotes.poll();
            partition.activeVote = next;
            if (next != null && requireNonNull(partition.waitingVotes).isEmpty()) {
                slotsWithWaitingVotes.remove(partition);
            }
            if (next == null) {
                removeIfIdle(message.key(), partition);
            } else {
                next.begin(partition);
            }
        }
    }
}
