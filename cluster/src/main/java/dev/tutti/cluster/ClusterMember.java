package dev.tutti.cluster;

import dev.tutti.cluster.absence.ExclusionProposer;
import dev.tutti.cluster.absence.InclusionProposer;
import dev.tutti.cluster.absence.MovePhaseProposer;
import dev.tutti.cluster.admission.Activator;
import dev.tutti.cluster.admission.AdmissionService;
import dev.tutti.cluster.admission.DepartureCompleter;
import dev.tutti.cluster.admission.DirectoryCopyCheck;
import dev.tutti.cluster.admission.MemberReporter;
import dev.tutti.cluster.admission.NodeStartup;
import dev.tutti.cluster.admission.RackCheck;
import dev.tutti.cluster.admission.Relocator;
import dev.tutti.cluster.admission.RemovalGuard;
import dev.tutti.cluster.admission.ReportBatcher;
import dev.tutti.cluster.change.MetadataChange;
import dev.tutti.cluster.change.RingChange;
import dev.tutti.cluster.gossip.Gossiper;
import dev.tutti.cluster.gossip.LivenessTable;
import dev.tutti.cluster.log.AddressBook;
import dev.tutti.cluster.log.DataLossRecorder;
import dev.tutti.cluster.log.DurableFile;
import dev.tutti.cluster.log.EpochBroadcaster;
import dev.tutti.cluster.log.EpochFetcher;
import dev.tutti.cluster.log.MemberContext;
import dev.tutti.cluster.log.MetadataLease;
import dev.tutti.cluster.marker.DiskMarker;
import dev.tutti.cluster.marker.DiskMarkerVoter;
import dev.tutti.cluster.metadata.AcceptedDataLoss;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.MemberHistory;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.metadata.NodeState;
import dev.tutti.cluster.paxos.Acceptor;
import dev.tutti.cluster.paxos.AcceptorMaintenance;
import dev.tutti.cluster.paxos.MetadataRecovery;
import dev.tutti.cluster.paxos.Proposer;
import dev.tutti.cluster.paxos.SoleAcceptorGuard;
import dev.tutti.cluster.paxos.VoteStore;
import dev.tutti.cluster.schema.SchemaChangeCoordinator;
import dev.tutti.cluster.schema.SchemaChangeService;
import dev.tutti.cluster.time.TimeService;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.FileSystem;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.Rpc;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Wires the metadata log, Paxos and gossip together on the control loop, and lets other threads use them. */
public final class ClusterMember implements ClusterService, DiskMarkerVoter {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClusterMember.class);
    private static final double SEED_CHECK_INTERVALS = 10;
    /** Lets the other nodes learn that this one has left, and so stop sending to it, before it stops. */
    private static final double DEPARTURE_DELAY_INTERVALS = 2;

    private final MemberContext context;
    private final StartKind startKind;
    private final boolean isNewDisk;
    private final LivenessTable livenessTable = new LivenessTable();
    private final EpochFetcher fetcher;
    private final EpochBroadcaster broadcaster;
    private final SchemaChangeCoordinator schemaChanges;
    private final MetadataLease lease;
    private final Gossiper gossiper;
    private final SoleAcceptorGuard soleAcceptorGuard;
    private final Acceptor acceptor;
    private final Relocator relocator;
    private final Proposer proposer;
    private final AcceptorMaintenance maintenance;
    private final MetadataRecovery recovery;
    private final ReportBatcher reports;
    private final DataLossRecorder dataLosses;
    private final RemovalGuard removals;
    private final CompletableFuture<Void> termination = new CompletableFuture<>();
    /** Only ever fails, once the node is removed or replaced. */
    private final CompletableFuture<ClusterMember> exclusion;
    /** This node in the last epoch that contained it. */
    private NodeInfo localNode;

    private volatile boolean isInMinority;

    private ClusterMember(
            EventLoop loop,
            Rpc rpc,
            ClusterSettings settings,
            NodeStartup.Result startup,
            DiskMarker marker,
            DurableFile dataLossFile) {
        localNode = startup.localNode();
        startKind = startup.startKind();
        isNewDisk = startup.isNewDisk();
        var time = new TimeService(loop.getClock(), settings.maxClockOffset());
        context = new MemberContext(
                loop,
                rpc,
                startup.log(),
                new AddressBook(loop.getClock()),
                livenessTable,
                time,
                localNode.id(),
                settings.probeInterval().toNanos());
        fetcher = new EpochFetcher(context);
        lease = new MetadataLease(context, fetcher, startup.refusal());
        broadcaster = new EpochBroadcaster(context, fetcher, lease);
        gossiper = new Gossiper(context, fetcher, lease, livenessTable);
        time.getClusterClock()
                .setPauseListener(() -> loop.execute(() -> {
                    lease.expire();
                    gossiper.pingNeighbours();
                }));
        proposer = new Proposer(context, fetcher, broadcaster);
        soleAcceptorGuard = new SoleAcceptorGuard(
                context,
                fetcher,
                startup.evidence(),
                settings,
                startup.storedVote().isDamaged());
        acceptor = new Acceptor(
                context,
                fetcher,
                proposer,
                new VoteStore(startup.voteFile(), startup.storedVote(), marker),
                soleAcceptorGuard,
                startup.isNewDisk(),
                settings.trustsTimedDiskProofs());
        isInMinority = soleAcceptorGuard.mayLackLaterEpoch();
        relocator = new Relocator(context, fetcher, proposer, startup.candidate(), settings.seeds());
        schemaChanges = new SchemaChangeCoordinator(context, proposer, fetcher, broadcaster, lease);
        reports = new ReportBatcher(context, proposer, fetcher);
        dataLosses = new DataLossRecorder(context, dataLossFile);
        removals = new RemovalGuard(context, proposer, dataLosses, localNode.diskId());
        maintenance = new AcceptorMaintenance(context, proposer);
        recovery = new MetadataRecovery(context, broadcaster, soleAcceptorGuard);
        Consumer<ClusterMetadata> addressCheck = metadata -> {
            NodeInfo recorded = metadata.getNodeByDiskId(startup.candidate().diskId());
            if (recorded != null
                    && !recorded.address().equals(startup.candidate().address())) {
                marker.recordStartElsewhere();
            }
        };
        exclusion = context.log().withholdExclusions(this::isDeclaredDead).thenCompose(metadata -> {
            var failure = new ExclusionException(metadata, localNode.diskId(), true);
            termination.completeExceptionally(failure);
            return CompletableFuture.failedFuture(failure);
        });
        addressCheck.accept(getMetadata());
        context.log().addListener(addressCheck);
        loop.scheduleRepeatedly(context.intervalNanos(), this::updateMinority);
        loop.scheduleRepeatedly(
                context.toNanos(SEED_CHECK_INTERVALS), () -> fetchFromSeedsIfIsolated(settings.seeds()));
    }

    /**
     * Every member that this node knows may have left while it was away, in which case no gossip reaches it. The nodes
     * that it still sees may have been removed without knowing it, too.
     */
    private void fetchFromSeedsIfIsolated(List<String> seeds) {
        List<NodeInfo> nodes = getMetadata().getNodes();
        boolean isAlone = nodes.size() > 1
                && nodes.stream().noneMatch(node -> node.id() != localNode.id() && livenessTable.isAlive(node.id()));
        if (isAlone || !proposer.hasLiveMajority(getMetadata())) {
            seeds.forEach(seed -> fetcher.noticeEpoch(context.log().getHeadEpoch() + 1, seed));
        }
    }

    /**
     * Founds, joins or rejoins a cluster, keeping its files in directory. Call it on the control loop.
     * Fails with {@link MembershipException} if it may not be a member, or if it needs a seed and none answers.
     */
    public static CompletableFuture<ClusterMember> start(
            EventLoop controlLoop,
            Rpc rpc,
            FileSystem fileSystem,
            Path directory,
            DiskMarker marker,
            ClusterSettings settings,
            int shardCount,
            StartupListener listener) {
        return new NodeStartup(controlLoop, rpc, fileSystem, directory, settings, shardCount)
                .run(marker, listener)
                .thenCompose(startup -> {
                    var dataLossFile = new DurableFile(controlLoop, fileSystem, directory.resolve("data-loss"));
                    return DirectoryCopyCheck.requireStoppedOriginal(
                                    controlLoop, fileSystem, directory, startup, settings.confirmations())
                            .thenCompose(
                                    _ -> new ClusterMember(controlLoop, rpc, settings, startup, marker, dataLossFile)
                                            .startMember(settings, listener));
                });
    }

    @Override
    public void confirmVotes(BooleanSupplier isProofValid) {
        context.loop().execute(() -> acceptor.confirmVotes(isProofValid));
    }

    @Override
    public CompletableFuture<Void> revokeVotes() {
        return CompletableFuture.runAsync(acceptor::revokeVotes, context.loop());
    }

    /** Returns what {@link #trustVotes} would override. */
    public CompletableFuture<MetadataTrust> inspectMetadata() {
        return CompletableFuture.supplyAsync(
                () -> lease.lacksKnownEpoch() ? MetadataTrust.INCOMPLETE : acceptor.inspectVotes(), context.loop());
    }

    /**
     * The operator's override: lets the node vote and plan although nothing confirms its disk.
     *
     * @param acceptsDataLoss whether that also holds if the disk is known to lack a vote or an epoch
     */
    public CompletableFuture<Void> trustVotes(boolean acceptsDataLoss) {
        return CompletableFuture.runAsync(
                () -> {
                    acceptor.trustVotes(acceptsDataLoss);
                    if (acceptsDataLoss) {
                        lease.trustHead();
                    }
                },
                context.loop());
    }

    /**
     * Makes {@code tutti status} warn of an override until {@code tutti clear-data-loss}, also across restarts and without a
     * majority of the acceptors. Call it before the override takes effect. See {@link AcceptedDataLoss} for the parameters.
     */
    public CompletableFuture<AcceptedDataLoss> recordDataLoss(String command, String address, String affectedData) {
        return Futures.callOn(context.loop(), () -> dataLosses.recordLoss(command, address, affectedData));
    }

    @Override
    public boolean hasAcceptedDataLoss() {
        return dataLosses.mayHaveLoss();
    }

    /** Use it on the control loop. */
    public Rpc getControlRpc() {
        return context.rpc();
    }

    /** Sets what tells whether this node's disk hangs. Call it on the control loop. */
    public void setHungDiskSource(BooleanSupplier source) {
        context.log().setHungDiskSource(source);
    }

    /** See {@link RemovalGuard#setHeldRangeSource}. Call it on the control loop. */
    public void setHeldRangeSource(Supplier<CompletableFuture<List<RemovalGuard.HeldRanges>>> source) {
        removals.setHeldRangeSource(source);
    }

    private CompletableFuture<ClusterMember> startMember(ClusterSettings settings, StartupListener listener) {
        return RackCheck.requireRack(context, fetcher, localNode, settings)
                .thenCompose(_ -> relocator.requireNoRunningCopy())
                .thenCompose(_ -> startProtocols(listener))
                .applyToEither(exclusion, member -> member);
    }

    private CompletableFuture<ClusterMember> startProtocols(StartupListener listener) {
        new AdmissionService(context, proposer, acceptor, soleAcceptorGuard, removals, broadcaster).start();
        new MemberReporter(context, proposer, removals, dataLosses).runCheck();
        new Activator(context, proposer).start();
        new DepartureCompleter(context, proposer).start();
        new ExclusionProposer(context, proposer, removals).start();
        new MovePhaseProposer(context, proposer).start();
        new InclusionProposer(context, reports, removals).start();
        schemaChanges.start(!isNewDisk || localNode.isReplacement());
        context.log().addListener(this::handleMetadata);
        livenessTable.addStatusListener((nodeId, status) -> {
            LOGGER.debug("node {} is {}", nodeId, status);
            maintenance.scheduleCheck();
        });
        return gossiper.start().thenCompose(_ -> relocate(listener)).thenApply(_ -> {
            if (getMetadata().getNode(localNode.id()) == null) {
                throw new ExclusionException(getMetadata(), localNode.diskId(), true);
            }
            context.log().addListener(this::stopIfRelocated);
            return this;
        });
    }

    private CompletableFuture<Void> relocate(StartupListener listener) {
        if (relocator.isOutdated(getMetadata())) {
            listener.handleRelocation(this);
        }
        return relocator.relocate();
    }

    private void stopIfRelocated(ClusterMetadata metadata) {
        if (relocator.isOutdated(metadata)) {
            NodeInfo recorded = metadata.requireNode(localNode.id());
            // No copy can run at this address, so an earlier start of this directory proposed the epoch.
            boolean isResolvedByRestart =
                    recorded.address().equals(context.rpc().getLocalEndpoint().address());
            termination.completeExceptionally(new MembershipException(
                    "epoch=" + metadata.getEpoch()
                            + " records that this node's data directory has started at address="
                            + recorded.address()
                            + " with shards="
                            + recorded.shardCount()
                            + " and protocol version "
                            + recorded.protocolVersion()
                            + " in another process"
                            + (isResolvedByRestart
                                    ? ""
                                    : "; run only one copy of it, and no older release. Writes that this process alone acknowledged at ONE exist only in this data directory"),
                    isResolvedByRestart));
        }
    }

    /** A leaving node that is removed while it is cut off may learn only of an epoch after the end of that removal. */
    private boolean isDeclaredDead(ClusterMetadata metadata) {
        NodeInfo node = metadata.getNode(localNode.id());
        return node != null
                ? node.diskId() != localNode.diskId() || node.state() == NodeState.REMOVING
                : !hasLeftVoluntarily()
                        || MemberHistory.of(metadata).deadDiskIds().contains(localNode.diskId());
    }

    private void handleMetadata(ClusterMetadata metadata) {
        NodeInfo node = metadata.getNode(localNode.id());
        if (node != null) {
            localNode = node;
            maintenance.scheduleCheck();
        } else {
            LOGGER.info("decommissioned at epoch {}", metadata.getEpoch());
            context.loop()
                    .requireSuccess(CompletableFuture.allOf(
                                    context.loop().delay(context.toNanos(DEPARTURE_DELAY_INTERVALS)),
                                    broadcaster.announceDeparture(metadata))
                            .thenRun(() -> termination.complete(null)));
        }
    }

    /** A node without ranges may leave in the epoch that decommissions it, and is then never seen as LEAVING. */
    private boolean hasLeftVoluntarily() {
        List<MetadataChange> requests =
                List.of(new RingChange.Decommission(localNode.id()), new RingChange.CancelMove(localNode.id()));
        return localNode.state() == NodeState.LEAVING || context.log().hasRecentChange(requests::contains);
    }

    @Override
    public ClusterMetadata getMetadata() {
        return context.getMetadata();
    }

    @Override
    public ClusterService getPlanningView() {
        return new PlanningView(this, context, fetcher);
    }

    @Override
    public Liveness getLiveness() {
        return livenessTable;
    }

    @Override
    public TimeService getTimeService() {
        return context.time();
    }

    @Override
    public int getLocalNodeId() {
        return context.localNodeId();
    }

    @Override
    public StartKind getStartKind() {
        return startKind;
    }

    @Override
    public boolean isNewDisk() {
        return isNewDisk;
    }

    @Override
    public void addMetadataListener(Consumer<ClusterMetadata> listener) {
        context.log().addListener(listener);
    }

    @Override
    public CompletableFuture<ClusterMetadata> propose(MetadataChange change, Consumer<ClusterMetadata> precondition) {
        if (change instanceof RingChange.ReportBootstrapped report) {
            return Futures.callOn(context.loop(), () -> reports.submitReport(report));
        }
        return Futures.callOn(
                context.loop(),
                () -> proposeGuarded(change, precondition)
                        .thenCompose(metadata ->
                                broadcaster.waitForMembers(metadata.getEpoch()).thenApply(_ -> metadata)));
    }

    @Override
    public SchemaChangeService getSchemaChanges() {
        return schemaChanges;
    }

    private CompletableFuture<ClusterMetadata> proposeGuarded(
            MetadataChange change, Consumer<ClusterMetadata> precondition) {
        return change instanceof RingChange.RemoveNode removal
                ? removals.proposeRemoval(removal, precondition)
                : proposer.propose(change, precondition);
    }

    @Override
    public CompletableFuture<ClusterMetadata> fetchEpoch(long epoch, String sourceAddress) {
        return Futures.callOn(context.loop(), () -> fetcher.fetchEpoch(epoch, sourceAddress));
    }

    @Override
    public long getEarliestArrivalNanos(long readNanos) {
        return lease.extendToStallStart(readNanos);
    }

    @Override
    public boolean hasMetadataLease(long nowNanos) {
        return lease.isValid(nowNanos);
    }

    @Override
    public CompletableFuture<Boolean> waitForMetadataLease() {
        return Futures.callOn(context.loop(), lease::waitUntilValid);
    }

    @Override
    public long getRefusedEpoch() {
        return lease.getRefusedEpoch();
    }

    @Override
    public boolean isInMinority() {
        return isInMinority;
    }

    private void updateMinority() {
        ClusterMetadata metadata = getMetadata();
        isInMinority = soleAcceptorGuard.mayLackLaterEpoch()
                || (!proposer.hasLiveMajority(metadata)
                        && 2 * livenessTable.getDownNodeIds().size()
                                >= metadata.getNodes().size());
    }

    @Override
    public CompletableFuture<Boolean> confirmLatestEpoch(long epoch) {
        return Futures.callOn(context.loop(), () -> acceptor.confirmLatestEpoch(epoch));
    }

    @Override
    public CompletableFuture<EpochConfirmation> confirmExclusions(long epoch) {
        return Futures.callOn(context.loop(), () -> acceptor.confirmExclusions(epoch));
    }

    @Override
    public CompletableFuture<Long> fetchBootId(int nodeId) {
        return Futures.callOn(context.loop(), () -> gossiper.fetchBootId(nodeId));
    }

    @Override
    public void setLocalStatus(NodeStatus status) {
        context.loop().execute(() -> gossiper.announceStatus(status));
    }

    @Override
    public CompletableFuture<MembershipStatus> getStatus() {
        return CompletableFuture.supplyAsync(
                () -> MembershipStatus.collect(this, acceptor.isFenced(), dataLosses.listPendingLosses()),
                context.loop());
    }

    @Override
    public CompletableFuture<OverrideReport> recoverMetadata(boolean acceptsDataLoss) {
        return Futures.callOn(context.loop(), () -> recovery.recoverMetadata(acceptsDataLoss));
    }

    @Override
    public CompletableFuture<Void> getTermination() {
        return termination.copy();
    }
}
