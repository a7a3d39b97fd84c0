package dev.tutti.replication.convergence.state;

import dev.tutti.replication.convergence.state.ReplicaState.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Persists the pair watermarks that are far ahead of their replicas' completeHlcTime, as during a third replica's
 * outage, with both import tokens. After a restart, the pulls in both directions then scan the last seconds instead of
 * the whole outage. Confined to the shard's event loop.
 */
public final class PairWatermarkStore {
    /** @param rows one per link, encoded by {@link ColumnCodec}; see {@link #describeLink} */
    record StoredLinks(byte[] rows) {}

    private static final StateStore.Key<StoredLinks> LINKS = new StateStore.Key<>("pair-watermarks", StoredLinks.class);
    private static final int COLUMN_COUNT = 5;
    private static final int SAVE_INTERVAL_TICKS = 10;

    private final ConvergenceContext context;
    private final ReplicaTable table;
    private final StateStore store;
    private final List<ReplicaLink> storedLinks = new ArrayList<>();
    private boolean hasRecord;
    private long tickCount;

    public PairWatermarkStore(ConvergenceContext context, ReplicaTable table, StateStore store) {
        this.context = context;
        this.table = table;
        this.store = store;
    }

    /** Call this once, after the replicas' stored state has been applied. */
    public void restoreLinks() {
        store.loadRecord(LINKS).ifPresent(stored -> {
            hasRecord = true;
            long[][] columns = ColumnCodec.decode(stored.rows(), COLUMN_COUNT);
            for (int row = 0; row < columns[0].length; row++) {
                ReplicaLink link = findLink(columns[0][row], columns[1][row]);
                if (link != null && link.replica.getStep() == Step.ROUNDS) {
                    link.restore(columns[2][row], columns[3][row], columns[4][row]);
                    storedLinks.add(link);
                }
            }
            watchStoredLinks();
        });
    }

    private @Nullable ReplicaLink findLink(long replicaId, long peerDiskId) {
        RangeReplica replica = table.getReplica(replicaId);
        return replica == null
                ? null
                : replica.getLinks().stream()
                        .filter(link -> link.peer.diskId == peerDiskId)
                        .findAny()
                        .orElse(null);
    }

    /**
     * Call this at every tick, after {@link StateStore#saveObservedPositions}: those positions reveal an old disk of a
     * peer to which the pair watermarks do not apply.
     */
    public CompletableFuture<Void> saveLinksIfDue(long lagHlcTime) {
        if (tickCount++ % SAVE_INTERVAL_TICKS != 0) {
            return CompletableFuture.completedFuture(null);
        }
        storedLinks.forEach(link -> link.recordStoredCopy(null));
        storedLinks.clear();
        if (table.getMinDurableWatermark() < lagHlcTime) {
            table.getPeers()
                    .forEach(peer ->
                            peer.getLinks().stream().filter(this::isFarAhead).forEach(storedLinks::add));
        }
        if (storedLinks.isEmpty()) {
            return deleteRecord();
        }
        hasRecord = true;
        watchStoredLinks();
        return store.saveRecord(
                LINKS,
                new StoredLinks(ColumnCodec.encode(storedLinks, COLUMN_COUNT, PairWatermarkStore::describeLink)));
    }

    private boolean isFarAhead(ReplicaLink link) {
        return link.replica.getStep() == Step.ROUNDS
                && link.getSyncedHlcTime() - link.replica.getCompleteHlcTime()
                        > context.settings().getLagThresholdMicros();
    }

    /** The deletion precedes the rows of an import in the log, so no disk has those rows with the earlier token. */
    private void watchStoredLinks() {
        Runnable revoker = () -> context.requireSuccessUnlessClosed(deleteRecord());
        storedLinks.forEach(link -> link.recordStoredCopy(revoker));
    }

    private CompletableFuture<Void> deleteRecord() {
        boolean hadRecord = hasRecord;
        hasRecord = false;
        return hadRecord ? store.deleteRecord(LINKS) : CompletableFuture.completedFuture(null);
    }

    private static void describeLink(ReplicaLink link, long[] values) {
        values[0] = link.replica.getId();
        values[1] = link.peer.diskId;
        values[2] = link.getSyncedHlcTime();
        values[3] = link.getPulledImportToken();
        values[4] = link.getStorableImportToken();
    }
}
