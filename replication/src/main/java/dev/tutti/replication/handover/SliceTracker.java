package dev.tutti.replication.handover;

import dev.tutti.replication.request.write.DeliveryTracker;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Sends one slice of a partition only to the replicas that have all earlier slices. Any other would show what remains of a write
 * without the atom that has superseded its rest. Repair brings those the whole partition. Thread-safe.
 */
final class SliceTracker implements DeliveryTracker {
    private final List<Integer> recipientIds;
    private final Set<Integer> acknowledgedIds = ConcurrentHashMap.newKeySet();

    /** @param recipientIds see {@link HandoverProtocol.Request} */
    SliceTracker(List<Integer> recipientIds) {
        this.recipientIds = recipientIds;
    }

    @Override
    public boolean isWithheldFrom(int nodeId) {
        return !recipientIds.isEmpty() && !recipientIds.contains(nodeId);
    }

    @Override
    public void recordAcknowledgement(int nodeId) {
        acknowledgedIds.add(nodeId);
    }

    List<Integer> listAcknowledgedIds() {
        return acknowledgedIds.stream().sorted().toList();
    }
}
