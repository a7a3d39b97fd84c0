package dev.tutti.cql;

import dev.tutti.cluster.ClusterService;
import dev.tutti.cluster.ClusterSettings;
import dev.tutti.cluster.EpochConfirmation;
import dev.tutti.cluster.Liveness;
import dev.tutti.cluster.MembershipStatus;
import dev.tutti.cluster.NodeStatus;
import dev.tutti.cluster.OverrideReport;
import dev.tutti.cluster.StartKind;
import dev.tutti.cluster.change.ChangeFailedException;
import dev.tutti.cluster.change.MetadataChange;
import dev.tutti.cluster.change.MetadataEditor;
import dev.tutti.cluster.change.RingChange;
import dev.tutti.cluster.metadata.ClusterIdentity;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.schema.CoordinatorTimestamps;
import dev.tutti.cluster.schema.SchemaChangeOutcome;
import dev.tutti.cluster.schema.SchemaChangeService;
import dev.tutti.cluster.schema.SchemaChangeSettings;
import dev.tutti.cluster.schema.SchemaStatement;
import dev.tutti.cluster.schema.StatementClock;
import dev.tutti.cluster.schema.WriteGate;
import dev.tutti.cluster.time.TimeService;
import dev.tutti.core.runtime.Clock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Cluster metadata without a network: every valid change is decided at once. */
final class InMemoryCluster implements ClusterService, Liveness, SchemaChangeService {
    private static final int RANGE_COUNT = 4096;

    private final Map<Integer, NodeStatus> statuses = new HashMap<>();
    private final List<Consumer<ClusterMetadata>> metadataListeners = new ArrayList<>();
    private final List<StatusListener> statusListeners = new ArrayList<>();
    private final TimeService time;
    private ClusterMetadata metadata;
    private long wallMicros;

    private boolean isInMinority;

    InMemoryCluster(String address, int protocolVersion, Clock clock) {
        time = new TimeService(clock, ClusterSettings.DEFAULT.maxClockOffset());
        time.setOnlyMember(true);
        metadata = MetadataEditor.found(
                new ClusterIdentity(new UUID(1, 1), "test", "dc1", RANGE_COUNT, 30, 0),
                new RingChange.Candidate(address, "rack1", 1, 1, protocolVersion));
    }

    /** Sets the time of later changes. */
    void setWallMicros(long newWallMicros) {
        wallMicros = newWallMicros;
    }

    void setInMinority(boolean newIsInMinority) {
        isInMinority = newIsInMinority;
    }

    void announceStatus(int nodeId, NodeStatus status) {
        statuses.put(nodeId, status);
        statusListeners.forEach(listener -> listener.handleStatusChange(nodeId, status));
    }

    @Override
    public ClusterMetadata getMetadata() {
        return metadata;
    }

    @Override
    public ClusterService getPlanningView() {
        return this;
    }

    @Override
    public Liveness getLiveness() {
        return this;
    }

    @Override
    public TimeService getTimeService() {
        return time;
    }

    @Override
    public List<Integer> getDownNodeIds() {
        throw new UnsupportedOperationException();
    }

    @Override
    public int getLocalNodeId() {
        return metadata.getNodes().getFirst().id();
    }

    @Override
    public void addMetadataListener(Consumer<ClusterMetadata> listener) {
        metadataListeners.add(listener);
    }

    @Override
    public void addStatusListener(StatusListener listener) {
        statusListeners.add(listener);
    }

    @Override
    public CompletableFuture<ClusterMetadata> propose(MetadataChange change, Consumer<ClusterMetadata> precondition) {
        try {
            precondition.accept(metadata);
            metadata = MetadataEditor.apply(metadata, change, wallMicros);
        } catch (ChangeFailedException rejection) {
            return CompletableFuture.failedFuture(rejection);
        }
        metadataListeners.forEach(listener -> listener.accept(metadata));
        return CompletableFuture.completedFuture(metadata);
    }

    @Override
    public SchemaChangeService getSchemaChanges() {
        return this;
    }

    @Override
    public CompletableFuture<SchemaChangeOutcome> execute(SchemaStatement statement) {
        return propose(statement.change()).handle((decided, failure) -> {
            if (!(failure instanceof ChangeFailedException rejection)) {
                return new SchemaChangeOutcome.Applied(List.of());
            }
            return rejection.getReason() == statement.ignoredReason()
                    ? new SchemaChangeOutcome.Unchanged(List.of())
                    : new SchemaChangeOutcome.Rejected(rejection.getReason(), rejection.getMessage());
        });
    }

    @Override
    public CoordinatorTimestamps createCoordinatorTimestamps() {
        return new CoordinatorTimestamps(this::getMetadata);
    }

    @Override
    public WriteGate createWriteGate(SchemaChangeSettings settings) {
        return new WriteGate(
                this::getMetadata,
                new StatementClock(() -> 0, () -> wallMicros, 0),
                settings,
                _ -> CompletableFuture.completedFuture(true));
    }

    @Override
    public CompletableFuture<List<String>> waitUntilQuorumsApplyEpoch(List<List<Integer>> replicaGroups, long epoch) {
        return CompletableFuture.completedFuture(List.of());
    }

    @Override
    public CompletableFuture<List<String>> waitUntilMembersApplyEpoch(long epoch) {
        return CompletableFuture.completedFuture(List.of());
    }

    @Override
    public long getEarliestArrivalNanos(long readNanos) {
        return readNanos;
    }

    @Override
    public boolean hasMetadataLease(long nowNanos) {
        return true;
    }

    @Override
    public CompletableFuture<Boolean> waitForMetadataLease() {
        return CompletableFuture.completedFuture(true);
    }

    @Override
    public long getRefusedEpoch() {
        return 0;
    }

    @Override
    public boolean isInMinority() {
        return isInMinority;
    }

    @Override
    public CompletableFuture<EpochConfirmation> confirmExclusions(long epoch) {
        return confirmLatestEpoch(epoch).thenApply(isLatest -> _ -> isLatest);
    }

    @Override
    public CompletableFuture<Boolean> confirmLatestEpoch(long epoch) {
        return CompletableFuture.completedFuture(epoch == getMetadata().getEpoch());
    }

    @Override
    public NodeStatus getNodeStatus(int nodeId) {
        return statuses.getOrDefault(nodeId, NodeStatus.SERVING);
    }

    @Override
    public boolean hasAcceptedDataLoss() {
        return false;
    }

    @Override
    public boolean isNewDisk() {
        throw new UnsupportedOperationException();
    }

    @Override
    public StartKind getStartKind() {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<ClusterMetadata> fetchEpoch(long epoch, String sourceAddress) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Long> fetchBootId(int nodeId) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void setLocalStatus(NodeStatus status) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<MembershipStatus> getStatus() {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<OverrideReport> recoverMetadata(boolean acceptsDataLoss) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Void> getTermination() {
        return new CompletableFuture<>();
    }
}
