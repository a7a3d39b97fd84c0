package dev.tutti.server.admin;

import static io.netty.handler.codec.http.HttpResponseStatus.OK;
import static io.netty.handler.codec.http.HttpResponseStatus.SERVICE_UNAVAILABLE;

import dev.tutti.cluster.ClusterService;
import dev.tutti.cluster.OperatorConfirmations;
import dev.tutti.cluster.change.MetadataEditor;
import dev.tutti.cluster.change.RingChange;
import dev.tutti.cluster.metadata.AcceptedDataLoss;
import dev.tutti.cluster.metadata.MemberHistory;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.core.runtime.Futures;
import dev.tutti.replication.DataNode;
import dev.tutti.replication.DiskOverride;
import dev.tutti.replication.snapshot.RestoreService;
import dev.tutti.replication.snapshot.SnapshotBatches;
import dev.tutti.replication.snapshot.SnapshotService;
import dev.tutti.replication.verify.VerifyReport;
import dev.tutti.server.admin.HttpRoute.Access;
import dev.tutti.server.api.AdminClient;
import dev.tutti.server.api.AdminEndpoint;
import dev.tutti.server.api.AdminEndpoint.Empty;
import dev.tutti.server.api.AdminException;
import dev.tutti.server.api.Placement;
import dev.tutti.server.api.ProcessState;
import dev.tutti.server.config.NodeOptions;
import dev.tutti.server.monitoring.JvmMetrics;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Binds the admin port's paths to a node. */
final class AdminRoutes {
    private static final Logger LOGGER = LoggerFactory.getLogger(AdminRoutes.class);

    private static final int SHARD_PROBE_TIMEOUT_SECONDS = 3;

    private final AdminTarget target;

    private AdminRoutes(AdminTarget target) {
        this.target = target;
    }

    static List<HttpRoute> createRoutes(AdminTarget target) {
        var routes = new AdminRoutes(target);
        return Stream.of(
                        routes.createQueries(),
                        routes.createCommands(),
                        routes.createOverrides(),
                        routes.createSnapshotCommands(),
                        StatusPage.createRoutes())
                .flatMap(List::stream)
                .toList();
    }

    private List<HttpRoute> createQueries() {
        return List.of(
                new HttpRoute("/health/live", Access.PUBLIC, _ -> HttpReply.ofJson(Map.of("state", target.getState()))),
                new HttpRoute(AdminClient.READINESS_PATH, Access.PUBLIC, _ -> reportReadiness()),
                new HttpRoute(AdminClient.METRICS_PATH, Access.QUERY, _ -> reportMetrics()),
                HttpRoute.ofEndpoint(AdminEndpoint.STATUS, _ -> target.getClusterStatus()),
                HttpRoute.ofEndpoint(
                        AdminEndpoint.NODE, _ -> target.getMonitor().getNodeReport()),
                HttpRoute.ofEndpoint(
                        AdminEndpoint.HISTORY, _ -> target.getMonitor().getHistory()),
                HttpRoute.ofEndpoint(
                        AdminEndpoint.REQUESTS, _ -> target.getMonitor().getRequestReport()));
    }

    private List<HttpRoute> createOverrides() {
        HttpRoute trustDisk = createLoggedRoute(
                AdminEndpoint.TRUST_DISK,
                request -> target.trustDisk(DiskOverride.Mode.of(request.notRestored(), request.acceptDataLoss())));
        HttpRoute recoverMetadata = createLoggedRoute(
                AdminEndpoint.RECOVER_METADATA,
                request -> target.getClusterForRemoval().recoverMetadata(request.acceptDataLoss()));
        return List.of(
                trustDisk,
                recoverMetadata,
                new HttpRoute("/api/trust-disk", Access.COMMAND, trustDisk.handler()),
                new HttpRoute("/api/recover-metadata", Access.COMMAND, recoverMetadata.handler()));
    }

    private List<HttpRoute> createCommands() {
        return List.of(
                HttpRoute.ofEndpoint(
                        AdminEndpoint.VERIFY, _ -> target.getDataNode().verify().thenApply(AdminRoutes::convertReport)),
                HttpRoute.ofEndpoint(
                        AdminEndpoint.PLACEMENT,
                        request -> CompletableFuture.completedFuture(
                                Placement.compute(getCluster().getMetadata(), request.keyspace()))),
                HttpRoute.ofEndpoint(
                        AdminEndpoint.STALLS,
                        request -> CompletableFuture.completedFuture(
                                target.getMonitor().reportStalls(request))),
                HttpRoute.ofEndpoint(AdminEndpoint.FOUND, _ -> target.foundCluster()),
                createCommand(AdminEndpoint.REPAIR, this::startRepair),
                createCommand(AdminEndpoint.FLUSH, _ -> target.getDataNode().flush()),
                createCommand(AdminEndpoint.COMPACT, _ -> target.getDataNode().compact()),
                createCommand(
                        AdminEndpoint.DECOMMISSION,
                        _ -> getCluster()
                                .propose(
                                        new RingChange.Decommission(getCluster().getLocalNodeId()))),
                createCommand(
                        AdminEndpoint.DECOMMISSION_NODES,
                        request -> proposeForNodes(request.addresses(), RingChange.Decommission::new)),
                createLoggedRoute(AdminEndpoint.REMOVE_NODE, this::proposeRemoval),
                createCommand(
                        AdminEndpoint.CLEAR_DATA_LOSS, _ -> getCluster().propose(new RingChange.ClearDataLosses())),
                createCommand(
                        AdminEndpoint.CANCEL_MOVE,
                        request -> proposeForNodes(List.of(request.address()), RingChange.CancelMove::new)),
                createCommand(
                        AdminEndpoint.SET_RACK,
                        request -> proposeForNodes(
                                List.of(request.address()),
                                nodeId -> new RingChange.SetRack(nodeId, NodeOptions.requireRackName(request.rack())))),
                createCommand(AdminEndpoint.DRAIN, _ -> {
                    target.drain();
                    return CompletableFuture.completedFuture(null);
                }));
    }

    private List<HttpRoute> createSnapshotCommands() {
        Supplier<SnapshotService> snapshots = () -> target.getDataNode().getSnapshots();
        Supplier<SnapshotBatches> batches = () -> target.getDataNode().getSnapshotBatches();
        Supplier<RestoreService> restores = () -> target.getDataNode().getRestores();
        return List.of(
                HttpRoute.ofEndpoint(
                        AdminEndpoint.SNAPSHOT_SOURCE, _ -> snapshots.get().describeSource()),
                HttpRoute.ofEndpoint(
                        AdminEndpoint.PLAN_SNAPSHOT, request -> snapshots.get().createPlan(request)),
                HttpRoute.ofEndpoint(
                        AdminEndpoint.RETAIN_BATCHES, request -> batches.get().retainBatches(request)),
                HttpRoute.ofEndpoint(
                        AdminEndpoint.EXPORT_BATCHES, request -> batches.get().exportBatches(request)),
                createCommand(
                        AdminEndpoint.RELEASE_BATCHES, request -> batches.get().releaseBatches(request)),
                createLoggedRoute(
                        AdminEndpoint.CAPTURE_SNAPSHOT,
                        request -> snapshots.get().capture(request)),
                createCommand(
                        AdminEndpoint.RELEASE_PARTS, request -> snapshots.get().releaseParts(request)),
                HttpRoute.ofEndpoint(
                        AdminEndpoint.COPY_SNAPSHOT, request -> snapshots.get().copy(request)),
                HttpRoute.ofEndpoint(
                        AdminEndpoint.UPLOAD_SNAPSHOT,
                        request -> snapshots.get().upload(request)),
                createLoggedRoute(
                        AdminEndpoint.BEGIN_RESTORE, request -> restores.get().beginRestore(request)),
                HttpRoute.ofEndpoint(
                        AdminEndpoint.IMPORT_PART, request -> restores.get().importPart(request)),
                HttpRoute.ofEndpoint(
                        AdminEndpoint.IMPORT_PAGE,
                        request -> restores.get().importPage(request).thenApply(_ -> new Empty())),
                createCommand(
                        AdminEndpoint.RECORD_RESTORE_PROGRESS,
                        request -> restores.get().recordProgress(request)),
                createCommand(
                        AdminEndpoint.COMPLETE_RESTORE,
                        request -> restores.get().completeRestore(request)));
    }

    /** Commands change the node or the cluster, so each one is logged. */
    private static <Q> HttpRoute createCommand(
            AdminEndpoint<Q, Empty> endpoint, Function<Q, CompletableFuture<?>> operation) {
        return createLoggedRoute(endpoint, request -> operation.apply(request).thenApply(_ -> new Empty()));
    }

    private static <Q, R> HttpRoute createLoggedRoute(
            AdminEndpoint<Q, R> endpoint, Function<Q, CompletableFuture<R>> operation) {
        return HttpRoute.ofEndpoint(endpoint, request -> {
            LOGGER.info("Running the admin command {}", endpoint.path());
            return operation.apply(request);
        });
    }

    private HttpReply reportReadiness() {
        ProcessState state = target.getState();
        if (state != ProcessState.SERVING) {
            return HttpReply.ofFailure(SERVICE_UNAVAILABLE, "the node is " + state);
        }
        DataNode node = target.getDataNode();
        NodeInfo member =
                node.getCluster().getMetadata().getNode(node.getCluster().getLocalNodeId());
        if (member == null) {
            return HttpReply.ofFailure(SERVICE_UNAVAILABLE, "the node has left its cluster");
        }
        List<CompletableFuture<Boolean>> probes = IntStream.range(
                        0, node.getDataServices().size())
                .mapToObj(index -> CompletableFuture.supplyAsync(
                                () -> true, node.getShard(index).loop())
                        .completeOnTimeout(false, SHARD_PROBE_TIMEOUT_SECONDS, TimeUnit.SECONDS))
                .toList();
        return probes.stream().allMatch(CompletableFuture::join)
                ? HttpReply.ofJson(new AdminEndpoint.Readiness(state, member.hostId()))
                : HttpReply.ofFailure(
                        SERVICE_UNAVAILABLE, "a shard has not responded for " + SHARD_PROBE_TIMEOUT_SECONDS + " s");
    }

    private HttpReply reportMetrics() {
        var output = new ByteArrayOutputStream();
        PrometheusTextFormatWriter writer = PrometheusTextFormatWriter.create();
        try {
            writer.write(
                    output, JvmMetrics.appendTo(target.getMonitor().getMetrics().join()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new HttpReply(OK, writer.getContentType(), output.toByteArray());
    }

    private CompletableFuture<?> startRepair(AdminEndpoint.RepairRequest request) {
        CompletableFuture<?> repair = target.getDataNode().repair(request.isFull());
        if (request.awaitsCompletion()) {
            return repair;
        }
        var _ = repair.exceptionally(failure -> {
            LOGGER.warn("The requested repair failed: {}", failure.getMessage());
            return null;
        });
        return CompletableFuture.completedFuture(null);
    }

    private CompletableFuture<?> proposeForNodes(List<String> hosts, IntFunction<RingChange> createChange) {
        // An unknown host or a refusal must fail the request before any change is proposed.
        List<RingChange> changes = hosts.stream()
                .mapToInt(host -> findNodeId(getCluster(), host))
                .mapToObj(createChange)
                .toList();
        if (changes.size() > 1) {
            MetadataEditor.checkChanges(
                    getCluster().getMetadata(),
                    changes,
                    getCluster().getLiveness().getDownNodeIds());
        }
        CompletableFuture<?> decided =
                Futures.collect(changes.stream().map(getCluster()::propose).toList());
        return hosts.size() == 1
                ? decided
                : decided.exceptionally(failure -> {
                    throw new AdminException(
                            Futures.unwrap(failure).getMessage()
                                    + ". The other nodes may still leave; see `tutti status` and `tutti cancel-move`",
                            failure);
                });
    }

    private CompletableFuture<AdminEndpoint.DataLossResult> proposeRemoval(AdminEndpoint.RemovalRequest request) {
        ClusterService cluster = target.getClusterForRemoval();
        String address = NodeOptions.resolveAddress("address", request.address());
        int nodeId = findNodeId(cluster, address);
        if (!request.nodeIsStopped()) {
            throw new AdminException(OperatorConfirmations.describeMissingStopConfirmation(address)
                    + ", or the request with \"nodeIsStopped\": true");
        }
        return cluster.propose(new RingChange.RemoveNode(nodeId, request.acceptDataLoss()))
                .thenCompose(_ -> cluster.getStatus())
                .thenApply(status -> new AdminEndpoint.DataLossResult(Stream.concat(
                                status.pendingDataLosses().stream(),
                                MemberHistory.of(cluster.getMetadata()).dataLosses().stream())
                        .filter(loss -> loss.address().equals(address))
                        .map(AcceptedDataLoss::formatWarning)
                        .distinct()
                        .toList()));
    }

    private static int findNodeId(ClusterService cluster, String host) {
        NodeInfo node = cluster.getMetadata().getNodeByAddress(NodeOptions.resolveAddress("address", host));
        if (node == null) {
            throw new AdminException("no member has address=" + host);
        }
        return node.id();
    }

    private ClusterService getCluster() {
        return target.getDataNode().getCluster();
    }

    private static AdminEndpoint.VerifyResult convertReport(VerifyReport report) {
        return new AdminEndpoint.VerifyResult(
                report.isIdentical(),
                report.rowCount(),
                report.differenceCount(),
                report.differences(),
                report.failures());
    }
}
