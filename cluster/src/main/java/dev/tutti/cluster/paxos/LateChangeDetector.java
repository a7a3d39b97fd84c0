package dev.tutti.cluster.paxos;

import dev.tutti.cluster.change.ChangeFailedException;
import dev.tutti.cluster.change.MetadataChange;
import dev.tutti.cluster.change.MetadataEditor;
import dev.tutti.cluster.change.PropertyDifference;
import dev.tutti.cluster.log.MemberContext;
import dev.tutti.cluster.log.MetadataLease;
import dev.tutti.cluster.metadata.ClusterMetadata;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;

/**
 * Detects whether a delayed schema or role change would undo one that was made after its client may have stopped waiting,
 * as when a driver has completed the statement through another node. Confined to the control loop.
 */
public final class LateChangeDetector {
    private static final int MAX_PROPERTY_COUNT = 4096;

    private final MemberContext context;
    private final MetadataLease lease;

    /** When this node published the last change of each property; the oldest first. */
    private final SequencedMap<String, Long> changeNanosByProperty = new LinkedHashMap<>();

    /** No other property has changed since. */
    private long historyStartNanos;

    private ClusterMetadata recordedMetadata;

    public LateChangeDetector(MemberContext context, MetadataLease lease) {
        this.lease = lease;
        this.context = context;
        historyStartNanos = context.getNowNanos();
        recordedMetadata = context.getMetadata();
    }

    public void start() {
        context.log().addListener(this::recordChanges);
    }

    /** The epochs that a node skips after a long pause may have changed a property and restored it. */
    private void clearHistoryAfterPause(ClusterMetadata metadata) {
        long nowNanos = context.getNowNanos();
        if (metadata.getEpoch() > recordedMetadata.getEpoch() + 1
                && nowNanos - lease.getEarliestArrivalNanos(nowNanos)
                        >= context.toNanos(IntentCoordinator.MAX_DELAY_INTERVALS)) {
            changeNanosByProperty.clear();
            historyStartNanos = nowNanos;
        }
    }

    private void recordChanges(ClusterMetadata metadata) {
        clearHistoryAfterPause(metadata);
        if (!metadata.hasSameSchemaAndRoles(recordedMetadata)) {
            for (String property : PropertyDifference.listChangedProperties(recordedMetadata, metadata)) {
                changeNanosByProperty.putLast(property, context.getNowNanos());
                if (changeNanosByProperty.size() > MAX_PROPERTY_COUNT) {
                    historyStartNanos = changeNanosByProperty.pollFirstEntry().getValue();
                }
            }
        }
        recordedMetadata = metadata;
    }

    /** See {@link dev.tutti.cluster.ClusterService#requireNoLaterChange}. */
    public void requireNoLaterChange(MetadataChange change, ClusterMetadata latest, long sendNanos) {
        long deadlineNanos = sendNanos + context.toNanos(IntentCoordinator.MAX_DELAY_INTERVALS);
        if (context.getNowNanos() - deadlineNanos < 0) {
            return;
        }
        clearHistoryAfterPause(latest);
        Set<String> unpublishedProperties =
                Set.copyOf(PropertyDifference.listChangedProperties(recordedMetadata, latest));
        ClusterMetadata preview = MetadataEditor.previewChange(
                latest, change, context.loop().getClock().getWallMicros());
        for (String property : PropertyDifference.listChangedProperties(latest, preview)) {
            if (unpublishedProperties.contains(property)
                    || changeNanosByProperty.getOrDefault(property, historyStartNanos) - deadlineNanos >= 0) {
                throw new ChangeFailedException(
                        ChangeFailedException.Reason.UNSAFE,
                        "the change was not applied: it was delayed, and could undo a later change of " + property
                                + "; repeat the statement");
            }
        }
    }
}
