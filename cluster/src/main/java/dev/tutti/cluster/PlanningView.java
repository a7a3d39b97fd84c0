package dev.tutti.cluster;

import dev.tutti.cluster.change.MetadataChange;
import dev.tutti.cluster.log.EpochFetcher;
import dev.tutti.cluster.log.MemberContext;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.schema.SchemaChangeService;
import dev.tutti.cluster.time.TimeService;
import dev.tutti.core.runtime.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** See {@link ClusterService#getPlanningView}. Only the first three methods differ from those of member. */
record PlanningView(ClusterService member, MemberContext context, EpochFetcher fetcher) implements ClusterService {
    @Override
    public ClusterMetadata getMetadata() {
        return context.log().getPlanningMetadata();
    }

    @Override
    public void addMetadataListener(Consumer<ClusterMetadata> listener) {
        context.log().addPlanningListener(listener);
    }

    @Override
    public CompletableFuture<ClusterMetadata> fetchEpoch(long epoch, String sourceAddress) {
        return Futures.callOn(context.loop(), () -> fetcher.fetchPlanningEpoch(epoch, sourceAddress));
    }

    @Override
    public ClusterService getPlanningView() {
        return this;
    }

    @Override
    public int getLocalNodeId() {
        return member.getLocalNodeId();
    }

    @Override
    public boolean hasMetadataLease(long nowNanos) {
        return member.hasMetadataLease(nowNanos);
    }

    @Override
    public long getEarliestArrivalNanos(long readNanos) {
        return member.getEarliestArrivalNanos(readNanos);
    }

    @Override
    public CompletableFuture<Boolean> waitForMetadataLease() {
        return member.waitForMetadataLease();
    }

    @Override
    public long getRefusedEpoch() {
        return member.getRefusedEpoch();
    }

    @Override
    public boolean isInMinority() {
        return member.isInMinority();
    }

    @Override
    public CompletableFuture<Boolean> confirmLatestEpoch(long epoch) {
        return member.confirmLatestEpoch(epoch);
    }

    @Override
    public Liveness getLiveness() {
        return member.getLiveness();
    }

    @Override
    public TimeService getTimeService() {
        return member.getTimeService();
    }

    @Override
    public StartKind getStartKind() {
        return member.getStartKind();
    }

    @Override
    public boolean isNewDisk() {
        return member.isNewDisk();
    }

    @Override
    public boolean hasAcceptedDataLoss() {
        return member.hasAcceptedDataLoss();
    }

    @Override
    public CompletableFuture<ClusterMetadata> propose(MetadataChange change, Consumer<ClusterMetadata> precondition) {
        return member.propose(change, precondition);
    }

    @Override
    public SchemaChangeService getSchemaChanges() {
        return member.getSchemaChanges();
    }

    @Override
    public CompletableFuture<EpochConfirmation> confirmExclusions(long epoch) {
        return member.confirmExclusions(epoch);
    }

    @Override
    public CompletableFuture<Long> fetchBootId(int nodeId) {
        return member.fetchBootId(nodeId);
    }

    @Override
    public void setLocalStatus(NodeStatus status) {
        member.setLocalStatus(status);
    }

    @Override
    public CompletableFuture<MembershipStatus> getStatus() {
        return member.getStatus();
    }

    @Override
    public CompletableFuture<OverrideReport> recoverMetadata(boolean acceptsDataLoss) {
        return member.recoverMetadata(acceptsDataLoss);
    }

    @Override
    public CompletableFuture<Void> getTermination() {
        return member.getTermination();
    }
}
