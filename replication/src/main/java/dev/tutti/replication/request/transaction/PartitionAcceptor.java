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
import dev.tutti.replication.ShardContext;
import dev.tutti.replication.replica.Fence;
import dev.tutti.replication.replica.Replica;
import dev.tutti.replication.replica.ReplicaRead;
import dev.tutti.replication.replica.ReplicaResponder;
import dev.tutti.replication.replica.ReplicaServer;
import dev.tutti.replication.replica.ReplicaStatus;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A shard's Paxos acceptor for all its partitions. It reads and writes through the {@link Replica}, so a vote passes
 * the same checks of version and closed timestamp as any write, and is repaired, moved and rebuilt like one. Confined to
 * the shard's event loop.
 */
final class PartitionAcceptor {
    private static final int MAX_WAITING_VOTE_COUNT = 64;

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
    private final RowListWriter rowWriter = new RowListWriter();
    private final ByteWriter replyBuffer = new ByteWriter();

    PartitionAcceptor(ShardContext shard, Replica replica, long timeoutNanos) {
        this.shard = shard;
        this.replica = replica;
        this.timeoutNanos = timeoutNanos;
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
        private final VoteMessage message;
        private final PartitionKey ballotKey;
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
            if (partition.waitingVotes.size() < MAX_WAITING_VOTE_COUNT) {
                partition.waitingVotes.add(this);
            } else {
                requestResponder.respond(ReplicaStatus.OVERLOADED, 0);
            }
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
            } else {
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
            replica.write(requireNonNull(fence), mutation, mutation.assignHlcTime(message.hlcTime()), this);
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
                    table == null || command.unselectedColumnMask() == 0
                            ? command
                            : command.withColumns(command.unselectedColumnMask(), table.getLastKeyColumnId()));
        }

        private void handleRows(ReadResult result) {
            maxTimestamp = Math.max(maxTimestamp, PrepareReply.findMaxTimestamp(result.rows()));
            VoteMessage.RowRead rowRead = message.reads().get(readIndex);
            byte[] boundary = result.boundary();
            if (rowRead.returnsRows() || boundary == null) {
                addAnswer(rowRead.returnsRows() ? result : ReadResult.EMPTY, 0);
            } else if (shard.getMonotonicNanos() - startNanos > timeoutNanos) {
                finish(ReplicaStatus.OVERLOADED, 0, ReadResult.EMPTY);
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
            if (next == null) {
                removeIfIdle(message.key(), partition);
            } else {
                next.begin(partition);
            }
        }
    }
}
