package dev.tutti.cluster.paxos;

import dev.tutti.cluster.change.LogEntry;
import dev.tutti.cluster.change.MetadataEditor;
import dev.tutti.cluster.log.DurableFile;
import dev.tutti.cluster.log.MetadataLog;
import dev.tutti.cluster.marker.DiskMarker;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.core.bytes.Cbor;
import dev.tutti.core.runtime.RpcMethod;
import java.util.List;
import java.util.Optional;

/** What the marker and the vote file show of the epochs that a disk has held. Confined to the control loop. */
public final class EpochEvidence {
    /** Asks the process that waits for the lost metadata of this disk id for its {@link #getLatestEpoch}; others answer 0. */
    public static final RpcMethod<Long, Long> GET_LATEST_EPOCH =
            new RpcMethod<>("cluster.latestEpoch", Long.class, Long.class);

    private static final String EPOCH_SLOT = "epoch";

    private final DiskMarker marker;
    private final Vote vote;

    /** Unlike EPOCH_SLOT, a start from an old disk does not lower it. */
    private final DiskMarker.Slot maxEpochSlot;

    private final DiskMarker.Slot unconfirmedRebootSlot;

    /** @param marker must be bound to the disk */
    public EpochEvidence(DiskMarker marker, DurableFile.Reading storedVote) {
        this.marker = marker;
        vote = VoteStore.StoredVote.decodeReading(storedVote).toVote();
        long lastEpoch = marker.getSlot(EPOCH_SLOT).getValue().orElse(0);
        maxEpochSlot = marker.getSlot("max-epoch");
        maxEpochSlot.setValue(Math.max(lastEpoch, getMarkedEpoch()));
        unconfirmedRebootSlot = marker.getSlot("unconfirmed-reboot");
        if (lastEpoch == 0) {
            unconfirmedRebootSlot.setValue(1);
        }
    }

    /** Records each durable epoch of log in the marker. */
    public void trackEpochs(MetadataLog log) {
        log.setDurabilityListener(marker.trackPosition(EPOCH_SLOT, log.getHeadEpoch())::setValue);
    }

    /** Returns the latest epoch that an earlier process has published or may have helped to decide; 0 if unknown. */
    public long getLatestEpoch() {
        return Math.max(getMarkedEpoch(), vote.entry() == null ? vote.epoch() - 1 : vote.epoch());
    }

    /**
     * Returns the snapshot with which the disk may restart after losing its metadata, or nothing if seedSnapshot may be
     * stale. No other node has confirmed an epoch whose only acceptor is the node with diskId.
     */
    public Optional<byte[]> recoverSnapshot(byte[] seedSnapshot, long diskId) {
        ClusterMetadata metadata = MetadataLog.decode(seedSnapshot);
        NodeInfo node = metadata.getNodeByDiskId(diskId);
        if (node == null || !metadata.getAcceptorIds().equals(List.of(node.id()))) {
            return Optional.of(seedSnapshot);
        }
        // An entry that the only acceptor has accepted is decided.
        LogEntry entry = vote.epoch() == metadata.getEpoch() + 1 ? vote.entry() : null;
        long epoch = entry == null ? metadata.getEpoch() : entry.epoch();
        if (getLatestEpoch() == 0 || getLatestEpoch() > epoch) {
            return Optional.empty();
        }
        return Optional.of(
                entry == null
                        ? seedSnapshot
                        : Cbor.encode(MetadataEditor.apply(metadata, entry).getCheckpoint()));
    }

    /** Returns the latest epoch that an earlier process has published since the machine's boot, or 0. */
    long getMarkedEpoch() {
        return maxEpochSlot.getValue().orElse(0);
    }

    void clearMarkedEpoch() {
        maxEpochSlot.setValue(0);
    }

    /** Returns whether no process has confirmed the disk's epoch since the machine's boot. */
    boolean isRebootUnconfirmed() {
        return unconfirmedRebootSlot.hasValue(1);
    }

    void confirmReboot() {
        unconfirmedRebootSlot.setValue(0);
    }
}
