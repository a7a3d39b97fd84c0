package dev.tutti.replication.handover;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.runtime.RpcMethod;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The messages from a former or rolled-back member to the control loop of any member. */
final class HandoverProtocol {
    /** What has become of one partition. The names are stored. */
    enum Outcome {
        /** It is durable on a majority of its present replicas, or on one if a member has sent it. */
        WRITTEN,
        /** Its table was dropped or truncated. */
        DROPPED,
        /** The replicas may have purged a tombstone that deletes one of its atoms, or folded its counters. Its newer writes may be written. */
        BACKDATED,
        /** Some of its writes cannot be divided, and together exceed the largest write. */
        TOO_LARGE,
        /** It may succeed later. */
        FAILED
    }

    /**
     * @param epoch the sender's, so that a table which the receiver does not know is a dropped one
     * @param diskId the sender's, which selects its {@link dev.tutti.cluster.metadata.HandoverPeriod}; 0 if unknown
     * @param watermarks by the index of a partition to which all the sender's tombstones were applied, the range's watermark; may lack any
     * @param recipientIds null unless the only partition is one of several slices. Then the nodes that have the earlier ones, or none for the first
     */
    record Request(
            UUID clusterId,
            long epoch,
            List<Mutation> partitions,
            long diskId,
            Map<Integer, Long> watermarks,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            List<Integer> recipientIds) {
        Request {
            watermarks = Objects.requireNonNullElse(watermarks, Map.of());
        }
    }

    /**
     * @param failureMessage of one FAILED partition, or empty
     * @param refusedTimestamps by table id, the highest timestamp for which a partition was BACKDATED; may lack any table
     * @param acknowledgedIds the nodes that have the slice; null unless the request has recipientIds
     */
    record Response(
            List<Outcome> outcomes,
            String failureMessage,
            Map<Integer, Long> refusedTimestamps,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            List<Integer> acknowledgedIds) {
        Response {
            refusedTimestamps = Objects.requireNonNullElse(refusedTimestamps, Map.of());
        }
    }

    static final RpcMethod<Request, Response> WRITE = new RpcMethod<>("handover.write", Request.class, Response.class);

    private HandoverProtocol() {}
}
