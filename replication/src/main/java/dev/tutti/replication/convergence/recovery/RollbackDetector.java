package dev.tutti.replication.convergence.recovery;

import dev.tutti.cluster.marker.DiskMarker;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.replication.convergence.recovery.NodeDisk.MarkerVerdict;
import dev.tutti.replication.convergence.state.ConvergenceContext;
import dev.tutti.replication.convergence.state.ObservedLogPosition;
import dev.tutti.replication.convergence.state.PeerShard;
import dev.tutti.replication.convergence.state.RangeReplica;
import dev.tutti.replication.convergence.state.ReplicaState;
import dev.tutti.replication.convergence.state.ReplicaState.Phase;
import dev.tutti.replication.convergence.state.ReplicaTable;
import dev.tutti.replication.convergence.state.ReshardedState;
import dev.tutti.replication.convergence.state.StateStore;
import dev.tutti.storage.StorageHealth;
import java.util.Collection;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;

/**
 * Owns a shard's {@link BootHistory}: gives the marker and peers the positions to observe, keeps their evidence for the
 * disk, and rebuilds the node if the disk lacks one of them. Confined to the shard's event loop.
 */
public final class RollbackDetector {
    /** For how long a start had run at its last tick. */
    public record Uptime(long bootId, long millis) {}

    private static final StateStore.Key<BootHistory> BOOTS = new StateStore.Key<>("boots", BootHistory.class);
    private static final StateStore.Key<Uptime> UPTIME = new StateStore.Key<>("uptime", Uptime.class);

    private final ConvergenceContext context;
    private final ReplicaTable table;
    private final StateStore store;
    private final NodeDisk disk;
    private final RestoredWrites restoredWrites;
    /** As the last start left it. */
    private final BootHistory recoveredHistory;

    private final long bootId;
    private final DiskCheckWait checkWait;
    private BootHistory history = BootHistory.EMPTY;
    /** Completes when history is durable. */
    private CompletableFuture<Void> historyWrite = CompletableFuture.completedFuture(null);

    private boolean isConfirmingEpoch;
    private boolean lacksEpochProof;

    /** Whether a keyspace that the shard has yet to learn may be older than this start. No proof of the disk ends that. */
    private boolean mayLackOlderKeyspace;

    private boolean hasUnconfirmedRollback;
    private boolean isMarked;
    private boolean isUnconfirmedCopy;

    /** Whether every range has pulled all its peers since this start, and the confirmation still stands. */
    private boolean hasPulledAllPeers;

    public RollbackDetector(
            ConvergenceContext context,
            ReplicaTable table,
            StateStore store,
            NodeDisk disk,
            RestoredWrites restoredWrites) {
        this.context = context;
        this.table = table;
        this.store = store;
        this.disk = disk;
        this.restoredWrites = restoredWrites;
        recoveredHistory = store.loadRecord(BOOTS).orElse(BootHistory.EMPTY);
        bootId = context.getRandom().nextLong();
        checkWait = new DiskCheckWait(context, disk.getMarkerChecks()::mayServe);
        lacksEpochProof = !context.cluster().isNewDisk();
        mayLackOlderKeyspace = lacksEpochProof;
        // The start that detected the rollback may have ended before the confirmation.
        hasUnconfirmedRollback = recoveredHistory.hasUnconfirmedRollback();
        table.setEpochUnconfirmed(!recoveredHistory.boots().isEmpty() && recoveredHistory.hasRecordedRollback());
        table.setFounderStateSource(this::chooseFounderState);
    }

    /** Gives the new shard with that index a history; logPosition is where the old shards' last start ended. */
    public static void importHistory(ReshardedState state, int shard, long logPosition) {
        state.listRecords(BOOTS).stream()
                .max(Comparator.comparingLong(old -> old.boots().getLast().bootNumber()))
                .ifPresent(latest -> state.putRecord(
                        BOOTS,
                        state.loadRecord(BOOTS, shard)
                                .orElse(BootHistory.createEmpty(latest.fileIdentity()))
                                .addResharding(latest.boots().getLast().bootNumber() + 1, logPosition)
                                .withUnconfirmedRollback(state.listRecords(BOOTS).stream()
                                        .anyMatch(BootHistory::hasUnconfirmedRollback))));
    }

    /**
     * Checks the disk against the marker and makes the current start durable. Call it before the shard writes. No peer
     * may observe the start before the future completes.
     */
    public CompletableFuture<Void> recordStart() {
        String prefix = "shard" + context.rpc().getLocalEndpoint().shard();
        trackPositions(prefix);
        // The second slot covers a process that ended between logging its start and marking it.
        DiskMarker.Slot markedStart = disk.getMarker().getSlot(prefix + "/start");
        DiskMarker.Slot loggedStart = disk.getMarker().getSlot(prefix + "/next-start");
        Boot last = recoveredHistory.boots().isEmpty()
                ? null
                : recoveredHistory.boots().getLast();
        boolean isLastStartMarked =
                last != null && (markedStart.hasValue(last.bootId()) || loggedStart.hasValue(last.bootId()));
        long uptimeMillis = store.loadRecord(UPTIME)
                .filter(uptime -> last != null && uptime.bootId() == last.bootId())
                .map(Uptime::millis)
                .orElse(0L);
        return disk.registerShard(this, isLastStartMarked)
                .thenComposeAsync(
                        verdict -> {
                            loggedStart.setValue(bootId);
                            return logStart(verdict, uptimeMillis);
                        },
                        getLoop())
                .thenCompose(_ -> {
                    markedStart.setValue(bootId);
                    return disk.awaitRecordedStarts();
                })
                .thenRunAsync(() -> {}, getLoop());
    }

    private void trackPositions(String prefix) {
        StorageHealth storage = context.storageHealth();
        DiskMarker.Slot log = disk.getMarker().trackPosition(prefix + "/log", storage.getRecoveredPosition());
        DiskMarker.Slot manifest =
                disk.getMarker().trackPosition(prefix + "/manifest", storage.getManifestGeneration());
        storage.setPositionListener(() -> {
            log.setValue(storage.getDurablePosition());
            manifest.setValue(storage.getManifestGeneration());
        });
    }

    private CompletableFuture<Void> logStart(MarkerVerdict verdict, long uptimeMillis) {
        history = recoveredHistory.startBoot(
                bootId,
                new BootHistory.Recovery(
                        context.storageHealth().getRecoveredPosition(),
                        uptimeMillis,
                        verdict == MarkerVerdict.INTACT,
                        disk.getFileIdentity()));
        if (verdict != MarkerVerdict.ROLLED_BACK) {
            return saveHistory(history);
        }
        // The log keeps this order, so no disk has the new history without the rebuild.
        return CompletableFuture.allOf(
                startRebuild("the disk was rolled back: it lacks a position that the marker has"), restartHistory(0));
    }

    DiskCheckWait getCheckWait() {
        return checkWait;
    }

    EventLoop getLoop() {
        return context.loop();
    }

    public ObservedLogPosition getDurablePosition() {
        return history.createObservedPosition(context.storageHealth().getDurablePosition(), getUptimeMillis());
    }

    /** Logs for how long this start has run, which tells the next one how old a peer's observed log position is. */
    public CompletableFuture<Void> recordUptime() {
        return store.saveRecord(UPTIME, new Uptime(bootId, getUptimeMillis()));
    }

    /** Completes once what the peer's observed log position proves, for the disk or against it, is durably recorded. */
    public CompletableFuture<Void> checkObservedPosition(PeerShard peer, ObservedLogPosition observedPosition) {
        if (!history.contains(observedPosition)) {
            return recordRollback(peer.endpoint.toString(), observedPosition);
        }
        return disk.trustsTimedProofs()
                ? saveHistory(history.addAttester(
                        peer.diskId, observedPosition, context.settings().getAttesterWindowMillis()))
                : historyWrite;
    }

    /**
     * Completes once a rollback that the observed log position of a node without shared ranges proves is durably
     * recorded. A confirmation does not wait for such a node, and has recovered whatever was lost before it.
     *
     * @param closedTimestamp this shard's closed timestamp when it reported the position
     */
    CompletableFuture<Void> checkRackObservation(
            String address, ObservedLogPosition observedPosition, long closedTimestamp) {
        return closedTimestamp <= history.confirmedClosedTimestamp() || history.contains(observedPosition)
                ? historyWrite
                : recordRollback(address, observedPosition);
    }

    private CompletableFuture<Void> recordRollback(String observerName, ObservedLogPosition observedPosition) {
        String cause = "the disk was rolled back: it lacks a log position that " + observerName + " witnessed";
        return disk.recordRollback(cause, observedPosition.bootNumber())
                .whenCompleteAsync((_, _) -> {}, getLoop())
                .thenRun(() -> {});
    }

    /**
     * Call it before a rollback starts the rebuild of replicas. Any whole one may have served since the rollback: a machine that
     * has resumed with its memory and then rebooted has the disk of an image that never ran.
     */
    public void retainRestoredWrites(Collection<RangeReplica> replicas) {
        restoredWrites.retainWrites(replicas.stream()
                .filter(replica -> replica.getPhase() == Phase.WHOLE)
                .toList());
    }

    /** Returns whether the replica's rebuild waits until another replica has stored its restored writes. */
    public boolean hasPendingHandover(RangeReplica replica) {
        return restoredWrites.isPending(replica.keyspace.keyspaceId, replica.range);
    }

    CompletableFuture<Void> startRebuild(String cause) {
        retainRestoredWrites(table.getReplicas());
        table.startRebuild(replica -> replica.getPhase() != Phase.REBUILDING, cause);
        table.setEpochUnconfirmed(true);
        hasUnconfirmedRollback = true;
        return store.saveReplicas(table);
    }

    CompletableFuture<Void> restartHistory(long lostBootNumber) {
        return saveHistory(history.restartAfterRollback(lostBootNumber));
    }

    /**
     * Returns whether the marker alone proves that the disk lost nothing. {@link DiskMarkerChecks} may withdraw that.
     */
    boolean isProvenByMarker() {
        return isMarked && disk.getMarkerChecks().mayServe();
    }

    /**
     * Returns whether timed proofs are trusted, and the attesters that satisfy isAttesterPulled prove the starts that
     * the marker does not. False if the marker needs no attester.
     */
    boolean isProvenByAttesters(LongPredicate isAttesterPulled) {
        return disk.trustsTimedProofs()
                && !isMarked
                && history.isProvenSince(recoveredHistory.confirmedBootNumber(), isAttesterPulled);
    }

    boolean trustsTimedProofs() {
        return disk.trustsTimedProofs();
    }

    /** See {@link DiskMarkerChecks#recordContact}. */
    public void recordContact(String address) {
        disk.getMarkerChecks().recordContact(address);
    }

    /** Returns whether observedPosition is a position of the current start. */
    public boolean isCurrentStart(ObservedLogPosition observedPosition) {
        return observedPosition.bootId() == bootId;
    }

    /**
     * Returns whether the directory has been copied since its last confirmation. The original may still run at another
     * address, and forms quorums with the peers that have not applied this one's.
     */
    boolean isUnconfirmedCopy() {
        return isUnconfirmedCopy && !hasPulledAllPeers;
    }

    /**
     * Returns whether the disk may lack a schema or role change for which it was counted. True after a restart until
     * the acceptors confirm the shard's epoch, unless the marker or a trusted attester proves the disk.
     */
    public boolean mayHaveLostEpoch() {
        return hasUnconfirmedRollback || (lacksEpochProof && !isProvenByMarker());
    }

    /** The operator's override. It does not outweigh a rollback that was detected. */
    void trustEpoch() {
        lacksEpochProof = false;
        mayLackOlderKeyspace = false;
    }

    /** A keyspace of which the log has no state may have been created, and written, in a part that the disk has lost. */
    private ReplicaState chooseFounderState() {
        if (hasUnconfirmedRollback) {
            return ReplicaState.REBUILD_DISCARDING;
        }
        return mayLackOlderKeyspace ? ReplicaState.UNCONFIRMED : ReplicaState.READY;
    }

    /**
     * Records whether earlier starts still need proofs. They may do so again, once the shard learns of a keyspace from
     * before this start. A restarted shard has confirmed nothing without ranges, or while it may lack a keyspace.
     */
    public CompletableFuture<Void> recordConfirmation(long closedTimestamp) {
        boolean isConfirmed =
                table.countReplicas(state -> state == ReplicaState.UNCONFIRMED || state == ReplicaState.PROVISIONAL)
                                == 0
                        && !mayHaveLostEpoch()
                        && !(table.getReplicas().isEmpty() && !context.cluster().isNewDisk());
        hasPulledAllPeers = isConfirmed
                && (hasPulledAllPeers || table.countReplicas(state -> state.getPhase() == Phase.REBUILDING) == 0);
        long bootNumber = isConfirmed ? history.boots().getLast().bootNumber() : recoveredHistory.confirmedBootNumber();
        return bootNumber == history.confirmedBootNumber() && hasUnconfirmedRollback == history.hasUnconfirmedRollback()
                ? historyWrite
                : saveHistory(history.withConfirmation(
                                bootNumber, isConfirmed ? closedTimestamp : history.confirmedClosedTimestamp())
                        .withUnconfirmedRollback(hasUnconfirmedRollback));
    }

    /**
     * Asks the acceptors whether the shard's epoch is the latest, if a rollback may have taken a later one. Replicas
     * that never applied that one would otherwise complete the rebuild in an obsolete replica set.
     */
    public void startEpochConfirmationIfNeeded() {
        if (!(table.isEpochUnconfirmed() || mayHaveLostEpoch() || mayLackOlderKeyspace) || isConfirmingEpoch) {
            return;
        }
        isConfirmingEpoch = true;
        var confirmation = context.cluster()
                .confirmLatestEpoch(context.getMetadata().getEpoch())
                .thenAcceptAsync(
                        isLatest -> {
                            isConfirmingEpoch = false;
                            if (isLatest) {
                                table.setEpochUnconfirmed(false);
                                trustEpoch();
                                hasUnconfirmedRollback = false;
                            }
                        },
                        context.loop());
        context.loop().requireSuccess(confirmation);
    }

    private CompletableFuture<Void> saveHistory(BootHistory newHistory) {
        history = newHistory;
        isUnconfirmedCopy = history.isCopiedSince(recoveredHistory.confirmedBootNumber());
        isMarked = history.isProvenSince(recoveredHistory.confirmedBootNumber(), _ -> false);
        lacksEpochProof = lacksEpochProof && !isProvenByAttesters(_ -> true);
        historyWrite = store.saveRecord(BOOTS, history);
        return historyWrite;
    }

    private long getUptimeMillis() {
        return TimeUnit.NANOSECONDS.toMillis(context.getNowNanos() - table.getBootNanos());
    }
}
