package dev.tutti.cluster.paxos;

import dev.tutti.cluster.change.LogEntry;
import dev.tutti.cluster.log.DurableFile;
import dev.tutti.cluster.marker.DiskMarker;
import dev.tutti.core.bytes.Cbor;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Keeps an acceptor's vote on the disk, and in the marker how complete it is. Confined to the control loop. */
public final class VoteStore {
    /** No epoch's votes are known to be complete. */
    static final long NO_EPOCH = Long.MAX_VALUE;

    /** @param sequence the number of writes so far */
    record StoredVote(
            long epoch,
            Ballot promised,
            Ballot accepted,
            @Nullable LogEntry entry,
            long sequence) {
        /** Returns an empty vote in epoch 0 if the file is absent or damaged. */
        static StoredVote decodeReading(DurableFile.Reading stored) {
            return stored.content() == null
                    ? new StoredVote(0, Ballot.NONE, Ballot.NONE, null, 0)
                    : Cbor.decode(stored.content(), StoredVote.class);
        }

        Vote toVote() {
            return new Vote(epoch, promised, accepted, entry);
        }
    }

    private final DurableFile file;
    private final boolean isDamaged;
    private final Vote recoveredVote;
    private final DiskMarker.Slot sequenceSlot;
    private final DiskMarker.Slot completeEpochSlot;
    private final long inheritedCompleteEpoch;
    private long sequence;
    private long savedEntryEpoch;

    /** @param stored the content of file */
    public VoteStore(DurableFile file, DurableFile.Reading stored, DiskMarker marker) {
        this.file = file;
        isDamaged = stored.isDamaged();
        StoredVote vote = StoredVote.decodeReading(stored);
        recoveredVote = vote.toVote();
        recordSavedVote(recoveredVote);
        sequence = vote.sequence();
        completeEpochSlot = marker.getSlot("vote/first-complete-epoch");
        inheritedCompleteEpoch =
                isDamaged ? NO_EPOCH : completeEpochSlot.getValue().orElse(NO_EPOCH);
        // The value is valid for the next process only once this one has confirmed the disk.
        completeEpochSlot.setValue(NO_EPOCH);
        if (isDamaged) {
            // Damage to this file alone is no reason to rebuild the node's ranges.
            marker.getSlot("vote/sequence").setValue(0);
        }
        sequenceSlot = marker.trackPosition("vote/sequence", sequence);
    }

    Vote getRecoveredVote() {
        return recoveredVote;
    }

    boolean isDamaged() {
        return isDamaged;
    }

    /** Returns the first epoch from which the last process had all its votes, or {@link #NO_EPOCH}. */
    long getInheritedCompleteEpoch() {
        return inheritedCompleteEpoch;
    }

    void recordCompleteEpoch(long firstCompleteEpoch) {
        completeEpochSlot.setValue(firstCompleteEpoch);
    }

    /** Completes once the vote is durable and the marker has it. */
    CompletableFuture<Void> saveVote(Vote vote) {
        long voteSequence = ++sequence;
        var stored = new StoredVote(vote.epoch(), vote.promised(), vote.accepted(), vote.entry(), voteSequence);
        // Votes that share a write complete in no particular order.
        return file.write(Cbor.encode(stored)).thenRun(() -> {
            sequenceSlot.setValue(Math.max(voteSequence, sequenceSlot.getValue().orElse(0)));
            recordSavedVote(vote);
        });
    }

    /** Returns whether an entry for epoch or a later one has become durable, so that a proposer may have counted it. */
    boolean hasSavedEntry(long epoch) {
        return savedEntryEpoch >= epoch;
    }

    private void recordSavedVote(Vote vote) {
        if (vote.entry() != null) {
            savedEntryEpoch = Math.max(savedEntryEpoch, vote.epoch());
        }
    }
}
