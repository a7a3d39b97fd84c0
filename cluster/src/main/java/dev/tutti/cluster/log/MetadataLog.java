package dev.tutti.cluster.log;

import dev.tutti.cluster.change.ChangeFailedException;
import dev.tutti.cluster.change.LogEntry;
import dev.tutti.cluster.change.MetadataChange;
import dev.tutti.cluster.change.MetadataEditor;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.MetadataCheckpoint;
import dev.tutti.cluster.metadata.RangeTable;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.bytes.Cbor;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.WorkClass;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * This node's copy of the decided epochs: the latest as a snapshot on disk, and recent entries in memory for peers that
 * are slightly behind. An epoch is published only once it is durable. Confined to the control loop, but for {@link
 * #getMetadata}, {@link #getPlanningMetadata} and the methods that add listeners.
 */
public final class MetadataLog {
    private static final int MAX_RETAINED_ENTRY_COUNT = 64;

    /**
     * A decided entry, with the hash of the snapshot that applying it must produce.
     *
     * @param plannedRing the new target ring, or null if it stays. Planning is slow, and requests wait for a node that
     *     lacks the epoch, so only the node that learns the decision from Paxos plans.
     */
    public record Decision(LogEntry entry, @Nullable RangeTable<int[]> plannedRing, long snapshotHash) {}

    /** What a node that is behind lacks: the entries that follow its epoch, or else an encoded snapshot. */
    public record Delta(List<Decision> decisions, byte @Nullable [] snapshot) {}

    private record Successor(Decision decision, ClusterMetadata metadata, byte[] encodedSnapshot) {}

    private final EventLoop loop;
    private final DurableFile file;
    private final List<Consumer<ClusterMetadata>> listeners = new CopyOnWriteArrayList<>();
    private final NavigableMap<Long, Decision> decisions = new TreeMap<>();
    private final List<Consumer<ClusterMetadata>> planningListeners = new CopyOnWriteArrayList<>();
    private volatile ClusterMetadata published;

    /** The latest epoch that was given to planningListeners. It may not be durable. */
    private volatile ClusterMetadata planned;

    private BooleanSupplier hungDiskSource = () -> false;
    private LongConsumer durabilityListener = _ -> {};
    private Predicate<ClusterMetadata> isExclusion = _ -> false;
    private final CompletableFuture<ClusterMetadata> exclusion = new CompletableFuture<>();
    private ClusterMetadata head;
    private byte[] encodedHead;

    /** The latest head of this process whose schema or roles differed from those of the head before it, or 0. */
    private long lastChangeEpoch;

    private CompletableFuture<Void> headPublication = CompletableFuture.completedFuture(null);

    /** @param encodedSnapshot the content of file */
    public MetadataLog(EventLoop loop, DurableFile file, byte[] encodedSnapshot) {
        this.loop = loop;
        this.file = file;
        encodedHead = encodedSnapshot;
        head = decode(encodedSnapshot);
        published = head;
        planned = head;
    }

    public static ClusterMetadata decode(byte[] encodedSnapshot) {
        return new ClusterMetadata(Cbor.decode(encodedSnapshot, MetadataCheckpoint.class));
    }

    public ClusterMetadata getMetadata() {
        return published;
    }

    /** Returns the latest epoch known to be decided, which may not be durable yet. */
    public long getHeadEpoch() {
        return head.getEpoch();
    }

    public ClusterMetadata getHead() {
        return head;
    }

    /**
     * Returns whether the disk has the head's schema and roles, and no pending write has others. Equal roles at the
     * published epoch do not suffice, because a GRANT that has been revoked since may still be on its way to the disk.
     */
    boolean hasStoredSchemaAndRoles() {
        return lastChangeEpoch <= published.getEpoch();
    }

    /** See {@link dev.tutti.cluster.ClusterService#getPlanningView}. */
    public ClusterMetadata getPlanningMetadata() {
        ClusterMetadata stored = published;
        ClusterMetadata decided = planned;
        return decided.getEpoch() > stored.getEpoch() ? decided : stored;
    }

    public void addPlanningListener(Consumer<ClusterMetadata> listener) {
        planningListeners.add(listener);
    }

    public void setHungDiskSource(BooleanSupplier source) {
        hungDiskSource = source;
    }

    public boolean isDiskHung() {
        return hungDiskSource.getAsBoolean();
    }

    /** Lets coordinators plan by the head if they may. Call it periodically, since no event tells that the disk hangs. */
    void advancePlanningEpoch() {
        ClusterMetadata current = getPlanningMetadata();
        boolean canPlanByHead = head.getEpoch() > current.getEpoch()
                && (head.hasSameRequestRules(current) || (isDiskHung() && head.hasSameRoutes(current)));
        ClusterMetadata next = canPlanByHead ? head : current;
        if (next.getEpoch() > planned.getEpoch()) {
            planned = next;
            planningListeners.forEach(listener -> listener.accept(next));
        }
    }

    public byte[] getEncodedHead() {
        return encodedHead;
    }

    public void addListener(Consumer<ClusterMetadata> listener) {
        listeners.add(listener);
    }

    /** Sets what is told each epoch that has become durable, before any thread can see it. */
    public void setDurabilityListener(LongConsumer listener) {
        durabilityListener = listener;
    }

    /**
     * Keeps the epochs that satisfy newIsExclusion from being published, as if they could not be stored. Shards that applied
     * one would discard their ranges, with the writes that only they have.
     *
     * @return the first such epoch, once it is durable
     */
    public CompletableFuture<ClusterMetadata> withholdExclusions(Predicate<ClusterMetadata> newIsExclusion) {
        isExclusion = newIsExclusion;
        return exclusion;
    }

    /** Returns the entry decided for an epoch, or null if it is too old or was skipped by a snapshot. */
    public @Nullable LogEntry getEntry(long epoch) {
        Decision decision = decisions.get(epoch);
        return decision == null ? null : decision.entry();
    }

    /** Returns whether a retained entry has a change that satisfies the predicate. */
    public boolean hasRecentChange(Predicate<MetadataChange> predicate) {
        return decisions.values().stream()
                .flatMap(decision -> decision.entry().changes().stream())
                .anyMatch(predicate);
    }

    /** Completes once the present head is published. */
    public CompletableFuture<Void> waitUntilPublished() {
        return headPublication;
    }

    /** Completes once the head has been written again, which a full disk delays. */
    public CompletableFuture<Void> rewriteHead() {
        return file.write(encodedHead);
    }

    Delta createDelta(long knownEpoch, boolean needsSnapshot) {
        boolean hasEntries = knownEpoch >= getHeadEpoch() || (!needsSnapshot && decisions.containsKey(knownEpoch + 1));
        return hasEntries
                ? new Delta(List.copyOf(decisions.tailMap(knownEpoch, false).values()), null)
                : new Delta(List.of(), encodedHead);
    }

    /**
     * Applies an entry that Paxos has decided, unless it is known already. Planning a ring takes up to seconds, for
     * which the control loop must not stall, or {@link MetadataLease} would hold the node's statements.
     */
    public CompletableFuture<Void> append(LogEntry entry) {
        ClusterMetadata base = head;
        if (entry.epoch() != base.getEpoch() + 1) {
            return CompletableFuture.completedFuture(null);
        }
        return loop.submitBlocking(WorkClass.READ, () -> computeSuccessor(base, entry))
                .thenAccept(successor -> {
                    if (entry.epoch() == getHeadEpoch() + 1) {
                        advanceHead(successor.decision(), successor.metadata(), successor.encodedSnapshot());
                    }
                });
    }

    private static Successor computeSuccessor(ClusterMetadata base, LogEntry entry) {
        ClusterMetadata next = MetadataEditor.apply(base, entry);
        byte[] encoded = Cbor.encode(next.getCheckpoint());
        RangeTable<int[]> ring = next.getCheckpoint().topology().targetRing();
        boolean isPlanned = !ring.equals(base.getCheckpoint().topology().targetRing());
        return new Successor(new Decision(entry, isPlanned ? ring : null, Bytes.computeHash(encoded)), next, encoded);
    }

    /**
     * Applies whatever is new in a peer's delta.
     *
     * @return false if an entry gives another result here than at the peer, as it may between software versions
     */
    boolean applyDelta(Delta delta) {
        if (delta.snapshot() != null) {
            installCheckpoint(delta.snapshot());
        }
        for (Decision decision : delta.decisions()) {
            if (decision.entry().epoch() == getHeadEpoch() + 1 && !tryReplay(decision)) {
                return false;
            }
        }
        return true;
    }

    public void installCheckpoint(byte[] encodedSnapshot) {
        ClusterMetadata metadata = decode(encodedSnapshot);
        if (metadata.getEpoch() > getHeadEpoch()) {
            decisions.clear();
            setHead(metadata, encodedSnapshot);
        }
    }

    private boolean tryReplay(Decision decision) {
        ClusterMetadata next;
        try {
            next = MetadataEditor.apply(head, decision.entry(), decision.plannedRing());
        } catch (ChangeFailedException _) {
            return false;
        }
        byte[] encoded = Cbor.encode(next.getCheckpoint());
        if (Bytes.computeHash(encoded) != decision.snapshotHash()) {
            return false;
        }
        advanceHead(decision, next, encoded);
        return true;
    }

    private void advanceHead(Decision decision, ClusterMetadata next, byte[] encoded) {
        decisions.put(next.getEpoch(), decision);
        if (decisions.size() > MAX_RETAINED_ENTRY_COUNT) {
            decisions.pollFirstEntry();
        }
        setHead(next, encoded);
    }

    private void setHead(ClusterMetadata metadata, byte[] encoded) {
        if (!metadata.hasSameSchemaAndRoles(head)) {
            lastChangeEpoch = metadata.getEpoch();
        }
        head = metadata;
        encodedHead = encoded;
        advancePlanningEpoch();
        headPublication = file.write(encoded).thenCompose(_ -> {
            if (isExclusion.test(metadata)) {
                exclusion.complete(metadata);
                return new CompletableFuture<Void>();
            }
            publish(metadata);
            return CompletableFuture.completedFuture(null);
        });
        loop.requireSuccess(headPublication);
    }

    private void publish(ClusterMetadata metadata) {
        // Epochs that share a write complete in no particular order.
        if (metadata.getEpoch() > published.getEpoch()) {
            durabilityListener.accept(metadata.getEpoch());
            published = metadata;
            listeners.forEach(listener -> listener.accept(metadata));
            advancePlanningEpoch();
        }
    }
}
