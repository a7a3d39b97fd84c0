package dev.tutti.replication.request.batch;

import dev.tutti.cluster.time.RequestTime;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.replication.request.ClockDependency;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.replication.request.WriteAcknowledgement;
import dev.tutti.replication.request.write.BatchWriteMode;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A later attempt of a logged batch, by a replica of its entry. A majority stores that entry, because a read has returned it. */
final class BatchReplay extends BatchExecution {
    private static final Logger LOGGER = LoggerFactory.getLogger(BatchReplay.class);
    private static final long ABANDONED_RETENTION_SECONDS = TimeUnit.DAYS.toSeconds(1);
    private static final int MAX_LOGGED_KEY_COUNT = 20;

    private static final RequestFailure UNKNOWN_FLOORS = new RequestFailure.NotCoordinating(
            "the entry is of protocol version 5, and not all members have reported what they have purged");

    private static final RequestFailure PURGED_TIMESTAMP =
            new RequestFailure.Invalid("a table has purged past a timestamp of the batch");

    /** What the earlier attempts of one replica have achieved, so that a large batch finishes even if every attempt fails. */
    static final class Progress {
        private boolean isEntryRewritten;

        /** This many of the first mutations have a majority. */
        private int writtenCount;
    }

    private final BatchState state;
    private final ReplayLease lease;
    private final Progress progress;
    private final BitSet writtenIndexes = new BitSet();

    /** The mutations that could undo a purged delete. An {@link BatchState#OPEN} entry has none within the fault model. */
    private final BitSet purgedIndexes = new BitSet();

    private int nextIndex;
    private @Nullable RequestFailure backdatedRefusal;

    BatchReplay(
            BatchCoordinator coordinator,
            BatchEntry entry,
            BatchRows.Header header,
            ReplayLease lease,
            Progress progress,
            RequestCallback<WriteAcknowledgement> callback) {
        super(coordinator, entry, ConsistencyLevel.ONE, callback);
        this.lease = lease;
        this.progress = progress;
        state = header.state();
        entryTimestamp = header.timestamp();
        isLogged = true;
    }

    void start() {
        checkAvailability(() -> {
            if (state != BatchState.OPEN && !coordinator.hasUnlimitedReplays()) {
                startWithinGracePeriod();
            } else if (state != BatchState.OPEN && !coordinator.hasClusterFloors && isOld()) {
                fail(UNKNOWN_FLOORS);
            } else {
                startAtAnyAge();
            }
        });
    }

    @Override
    BatchWriteMode getDryRunMode() {
        return BatchWriteMode.REPLAY_DRY_RUN;
    }

    @Override
    int getMaxRequestCount() {
        return ReplayLimit.computeMaxRequestCount(coordinator.context.settings);
    }

    private boolean isOld() {
        return coordinator.admission.findOldMutation(entry.mutations(), minTimestamps) != null;
    }

    /** Replays as protocol version 5 does, but leaves an entry that is too old until the upgrade is complete. */
    private void startWithinGracePeriod() {
        if (state == BatchState.LOGGED && isOld()) {
            fail(UNKNOWN_FLOORS);
        } else {
            markStarted(() -> writeMutations(false));
        }
    }

    private void startAtAnyAge() {
        for (int index = progress.writtenCount; index < minTimestamps.length; index++) {
            int tableId = entry.mutations().get(index).key().tableId();
            purgedIndexes.set(index, minTimestamps[index] <= getReplayFloor(tableId));
        }
        if (!purgedIndexes.isEmpty() && state != BatchState.STARTED) {
            // Perhaps only a minority had the entry, and nothing was sent.
            abandon();
        } else if (state == BatchState.OPEN && !progress.isEntryRewritten && canRewriteEntry()) {
            lease.runWithLease(this::rewriteEntry, this::fail);
        } else {
            writeMutations(true);
        }
    }

    /** After a fault outside the fault model, the batch log may have purged past the entry while its tables have not. */
    private boolean canRewriteEntry() {
        return entry.logKeys().stream().allMatch(key -> entryTimestamp > getReplayFloor(key.tableId()));
    }

    private long getReplayFloor(int tableId) {
        return coordinator.context.shard.convergence().getPurgeRules().getReplayFloor(tableId);
    }

    /** Gives each keyspace its copy, and postpones the other replicas' replays. The timestamp stays, so a deletion wins. */
    private void rewriteEntry() {
        writeEntry(
                encodeRows(BatchState.OPEN, entryTimestamp, Atoms.NO_EXPIRY),
                readTime(),
                ClockDependency.NONE,
                BatchWriteMode.createReplay(lease.getMaxHlcTime()),
                () -> {
                    progress.isEntryRewritten = true;
                    writeMutations(true);
                },
                this::fail);
    }

    private void writeMutations(boolean isAtAnyAge) {
        RequestTime time = readTime();
        nextIndex = progress.writtenCount;
        writtenIndexes.set(0, nextIndex);
        runGroup(
                entry.mutations().subList(nextIndex, minTimestamps.length),
                (mutation, answer) -> {
                    int index = nextIndex++;
                    RequestCallback<WriteAcknowledgement> recorder = createRecorder(index, answer);
                    if (purgedIndexes.get(index)) {
                        answer.onSuccess(WriteAcknowledgement.DURABLE);
                    } else if (isAtAnyAge) {
                        lease.runWithLease(
                                () -> writeMutation(
                                        mutation, time, BatchWriteMode.createReplay(lease.getMaxHlcTime()), recorder),
                                answer::onFailure);
                    } else {
                        writeMutation(mutation, time, BatchWriteMode.ORDINARY, recorder);
                    }
                },
                this::handleMutationsWritten,
                this::fail);
    }

    /** The refusal of an old timestamp does not keep the other mutations back. */
    private RequestCallback<WriteAcknowledgement> createRecorder(
            int index, RequestCallback<WriteAcknowledgement> answer) {
        return createCallback(
                acknowledgement -> {
                    writtenIndexes.set(index);
                    progress.writtenCount = writtenIndexes.nextClearBit(progress.writtenCount);
                    answer.onSuccess(acknowledgement);
                },
                failure -> {
                    if (failure instanceof RequestFailure.Invalid) {
                        backdatedRefusal = failure;
                        answer.onSuccess(WriteAcknowledgement.DURABLE);
                    } else {
                        answer.onFailure(failure);
                    }
                });
    }

    private void handleMutationsWritten() {
        if (backdatedRefusal != null) {
            fail(backdatedRefusal);
        } else if (purgedIndexes.isEmpty()) {
            finish();
        } else {
            abandon();
        }
    }

    /** The floors pass a finished batch too, so a read must show the entry open after they were compared. */
    private void abandon() {
        lease.renewLease(this::markAbandoned, this::fail);
    }

    private void markAbandoned() {
        List<PartitionKey> keys = entry.mutations().stream()
                .map(Mutation::key)
                .limit(MAX_LOGGED_KEY_COUNT)
                .toList();
        writeEntry(
                encodeRows(
                        BatchState.ABANDONED,
                        advanceTimestamp(),
                        coordinator.getWallSeconds() + ABANDONED_RETENTION_SECONDS),
                readTime(),
                ClockDependency.NONE,
                BatchWriteMode.ORDINARY,
                () -> {
                    LOGGER.warn(
                            "A logged batch of {} partitions may be partial, because {}. It writes {}",
                            entry.mutations().size(),
                            PURGED_TIMESTAMP.message(),
                            keys);
                    fail(PURGED_TIMESTAMP);
                },
                this::fail);
    }
}
