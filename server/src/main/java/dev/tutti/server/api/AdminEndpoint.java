package dev.tutti.server.api;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tutti.cluster.OverrideReport;
import dev.tutti.replication.snapshot.SnapshotBatches.ExportRequest;
import dev.tutti.replication.snapshot.SnapshotBatches.ExportedPage;
import dev.tutti.replication.snapshot.SnapshotBatches.Retention;
import dev.tutti.replication.snapshot.SnapshotBatches.RetentionRequest;
import dev.tutti.replication.snapshot.SnapshotProtocol.Capture;
import dev.tutti.replication.snapshot.SnapshotProtocol.CaptureRequest;
import dev.tutti.replication.snapshot.SnapshotProtocol.CompletionRequest;
import dev.tutti.replication.snapshot.SnapshotProtocol.CopyProgress;
import dev.tutti.replication.snapshot.SnapshotProtocol.CopyRequest;
import dev.tutti.replication.snapshot.SnapshotProtocol.ImportProgress;
import dev.tutti.replication.snapshot.SnapshotProtocol.PageImportRequest;
import dev.tutti.replication.snapshot.SnapshotProtocol.PartImportRequest;
import dev.tutti.replication.snapshot.SnapshotProtocol.Plan;
import dev.tutti.replication.snapshot.SnapshotProtocol.PlanRequest;
import dev.tutti.replication.snapshot.SnapshotProtocol.ProgressRequest;
import dev.tutti.replication.snapshot.SnapshotProtocol.ReleaseRequest;
import dev.tutti.replication.snapshot.SnapshotProtocol.RestoreProgress;
import dev.tutti.replication.snapshot.SnapshotProtocol.RestoreRequest;
import dev.tutti.replication.snapshot.SnapshotProtocol.Source;
import dev.tutti.replication.snapshot.SnapshotProtocol.UploadProgress;
import dev.tutti.replication.snapshot.SnapshotProtocol.UploadRequest;
import dev.tutti.server.stall.Stall;
import java.util.List;
import java.util.Objects;
import java.util.UUID;

/**
 * An operation of the admin API. A query is a GET without a body; a command is a POST with a JSON body.
 *
 * @param <Q> the request body
 * @param <R> the response body
 */
public record AdminEndpoint<Q, R>(String path, boolean isCommand, Class<Q> requestType, Class<R> responseType) {
    /** The body of a request or response that has no fields. */
    public record Empty() {}

    /** The body of a successful response to {@link AdminClient#READINESS_PATH}. */
    public record Readiness(ProcessState state, UUID hostId) {}

    /** The body of a response whose status is not 200. */
    public record Failure(String error) {}

    /**
     * @param isFull whether to compare all data instead of the writes above the watermarks
     * @param awaitsCompletion whether the response waits for the repair to finish
     */
    public record RepairRequest(boolean isFull, boolean awaitsCompletion) {}

    /**
     * @param differences a bounded sample of the rows that differ
     * @param failures the replicas that could not be compared
     */
    public record VerifyResult(
            boolean isIdentical,
            long rowCount,
            long differenceCount,
            List<String> differences,
            List<String> failures) {}

    /**
     * @param isMember whether the node has started as a member of a cluster
     * @param isFounder whether the node's present process founded that cluster
     * @param waitCause why the node is not a member yet
     */
    public record FoundingResult(boolean isMember, boolean isFounder, String waitCause) {}

    public record AddressRequest(String address) {}

    /**
     * @param nodeIsStopped the operator's confirmation, without which the request is refused
     * @param acceptDataLoss whether to proceed although writes acknowledged at QUORUM may be lost
     */
    public record RemovalRequest(
            String address,
            @JsonProperty(required = false) boolean nodeIsStopped,
            @JsonProperty(required = false) boolean acceptDataLoss) {}

    /** @param dataLossWarnings what {@link #STATUS} warns of for the command's node, with the affected ranges */
    public record DataLossResult(
            @JsonProperty(required = false) List<String> dataLossWarnings) {
        public DataLossResult {
            dataLossWarnings = Objects.requireNonNullElse(dataLossWarnings, List.of());
        }
    }

    /**
     * @param notRestored the operator's statement that the disk was not restored from an image or a copy
     * @param acceptDataLoss whether to give up data that the disk or the lost acceptors held
     */
    public record OverrideRequest(
            @JsonProperty(required = false) boolean notRestored,
            @JsonProperty(required = false) boolean acceptDataLoss) {}

    public record RackRequest(String address, String rack) {}

    public record AddressesRequest(List<String> addresses) {}

    public static final AdminEndpoint<Empty, ClusterStatus> STATUS = createQuery("status", ClusterStatus.class);
    public static final AdminEndpoint<Empty, NodeReport> NODE = createQuery("node", NodeReport.class);
    public static final AdminEndpoint<Empty, NodeHistory> HISTORY = createQuery("history", NodeHistory.class);
    public static final AdminEndpoint<Empty, RequestReport> REQUESTS = createQuery("requests", RequestReport.class);
    public static final AdminEndpoint<Stall.Request, Stall.Report> STALLS =
            new AdminEndpoint<>("/api/stalls", true, Stall.Request.class, Stall.Report.class);
    public static final AdminEndpoint<Placement.Request, Placement> PLACEMENT =
            new AdminEndpoint<>("/api/placement", true, Placement.Request.class, Placement.class);

    public static final AdminEndpoint<RepairRequest, Empty> REPAIR = createCommand("repair", RepairRequest.class);
    public static final AdminEndpoint<Empty, Empty> FLUSH = createCommand("flush", Empty.class);
    public static final AdminEndpoint<Empty, Empty> COMPACT = createCommand("compact", Empty.class);
    public static final AdminEndpoint<Empty, VerifyResult> VERIFY =
            new AdminEndpoint<>("/api/verify", true, Empty.class, VerifyResult.class);

    /** Founds a cluster if this node and all its seeds are empty. Repeat it until the node is a member. */
    public static final AdminEndpoint<Empty, FoundingResult> FOUND =
            new AdminEndpoint<>("/api/found", true, Empty.class, FoundingResult.class);

    /** Starts moving this node's ranges to others; {@link #STATUS} shows the progress. */
    public static final AdminEndpoint<Empty, Empty> DECOMMISSION = createCommand("decommission", Empty.class);

    /** Decommissions the nodes at several addresses, normally in one epoch. If one is refused, the others still leave. */
    public static final AdminEndpoint<AddressesRequest, Empty> DECOMMISSION_NODES =
            createCommand("decommission-nodes", AddressesRequest.class);

    /** Declares the node at an address dead and starts to rebuild its ranges elsewhere. */
    public static final AdminEndpoint<RemovalRequest, DataLossResult> REMOVE_NODE =
            new AdminEndpoint<>("/api/remove-node", true, RemovalRequest.class, DataLossResult.class);

    /** Ends the warnings of accepted data loss in {@link #STATUS}. */
    public static final AdminEndpoint<Empty, Empty> CLEAR_DATA_LOSS = createCommand("clear-data-loss", Empty.class);

    /** Cancels the join or decommission of the node at an address. */
    public static final AdminEndpoint<AddressRequest, Empty> CANCEL_MOVE =
            createCommand("cancel-move", AddressRequest.class);

    /** Changes the rack of the node at an address. */
    public static final AdminEndpoint<RackRequest, Empty> SET_RACK = createCommand("set-rack", RackRequest.class);

    /** Responds once the node has no clients. The process keeps running as a replica. */
    public static final AdminEndpoint<Empty, Empty> DRAIN = createCommand("drain", Empty.class);

    public static final AdminEndpoint<Empty, Source> SNAPSHOT_SOURCE =
            new AdminEndpoint<>("/api/snapshot/source", true, Empty.class, Source.class);
    public static final AdminEndpoint<PlanRequest, Plan> PLAN_SNAPSHOT =
            new AdminEndpoint<>("/api/snapshot/plan", true, PlanRequest.class, Plan.class);
    public static final AdminEndpoint<RetentionRequest, Retention> RETAIN_BATCHES =
            new AdminEndpoint<>("/api/snapshot/retain-batches", true, RetentionRequest.class, Retention.class);
    public static final AdminEndpoint<ExportRequest, ExportedPage> EXPORT_BATCHES =
            new AdminEndpoint<>("/api/snapshot/export-batches", true, ExportRequest.class, ExportedPage.class);
    public static final AdminEndpoint<RetentionRequest, Empty> RELEASE_BATCHES =
            new AdminEndpoint<>("/api/snapshot/release-batches", true, RetentionRequest.class, Empty.class);
    public static final AdminEndpoint<CaptureRequest, Capture> CAPTURE_SNAPSHOT =
            new AdminEndpoint<>("/api/snapshot/capture", true, CaptureRequest.class, Capture.class);
    public static final AdminEndpoint<ReleaseRequest, Empty> RELEASE_PARTS =
            new AdminEndpoint<>("/api/snapshot/release-parts", true, ReleaseRequest.class, Empty.class);
    public static final AdminEndpoint<CopyRequest, CopyProgress> COPY_SNAPSHOT =
            new AdminEndpoint<>("/api/snapshot/copy", true, CopyRequest.class, CopyProgress.class);
    public static final AdminEndpoint<UploadRequest, UploadProgress> UPLOAD_SNAPSHOT =
            new AdminEndpoint<>("/api/snapshot/upload", true, UploadRequest.class, UploadProgress.class);
    public static final AdminEndpoint<RestoreRequest, RestoreProgress> BEGIN_RESTORE =
            new AdminEndpoint<>("/api/restore/begin", true, RestoreRequest.class, RestoreProgress.class);
    public static final AdminEndpoint<PartImportRequest, ImportProgress> IMPORT_PART =
            new AdminEndpoint<>("/api/restore/part", true, PartImportRequest.class, ImportProgress.class);
    public static final AdminEndpoint<PageImportRequest, Empty> IMPORT_PAGE =
            createCommand("restore/page", PageImportRequest.class);
    public static final AdminEndpoint<ProgressRequest, Empty> RECORD_RESTORE_PROGRESS =
            createCommand("restore/progress", ProgressRequest.class);
    public static final AdminEndpoint<CompletionRequest, Empty> COMPLETE_RESTORE =
            createCommand("restore/complete", CompletionRequest.class);

    /**
     * The operator's override: this node's disk counts as current although no peer can confirm that. Nodes serve the
     * overrides without the path segment "override" too, but an earlier release ignores the request's fields there.
     */
    public static final AdminEndpoint<OverrideRequest, OverrideReport> TRUST_DISK =
            new AdminEndpoint<>("/api/override/trust-disk", true, OverrideRequest.class, OverrideReport.class);

    /** The operator's override for the permanent loss of a majority of the metadata acceptors. */
    public static final AdminEndpoint<OverrideRequest, OverrideReport> RECOVER_METADATA =
            new AdminEndpoint<>("/api/override/recover-metadata", true, OverrideRequest.class, OverrideReport.class);

    private static <R> AdminEndpoint<Empty, R> createQuery(String name, Class<R> responseType) {
        return new AdminEndpoint<>("/api/" + name, false, Empty.class, responseType);
    }

    private static <Q> AdminEndpoint<Q, Empty> createCommand(String name, Class<Q> requestType) {
        return new AdminEndpoint<>("/api/" + name, true, requestType, Empty.class);
    }
}
