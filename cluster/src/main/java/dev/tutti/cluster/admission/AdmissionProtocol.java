package dev.tutti.cluster.admission;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.tutti.cluster.change.RingChange.Candidate;
import dev.tutti.core.runtime.Rpc;
import dev.tutti.core.runtime.RpcMethod;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The messages between a node without metadata and its seeds. */
final class AdmissionProtocol {
    /** Exceeds the batching delay plus the proposer's timeout. */
    static final double ADMISSION_TIMEOUT_INTERVALS = 15;

    /** @param formerClusterId set if the disk was admitted once and has lost its metadata; it cannot join anew */
    record AdmissionRequest(
            String clusterName,
            String dataCenter,
            Candidate candidate,
            @Nullable String replacedAddress,
            @Nullable UUID formerClusterId,
            boolean acceptsDataLoss) {
        AdmissionRequest {
            requireNonNull(candidate, "candidate");
        }

        /** A disk that has lost its metadata replaces nobody, even if its settings still name an address. */
        boolean isReplacement() {
            return replacedAddress != null && formerClusterId == null;
        }
    }

    enum Verdict {
        ADMITTED,
        /** The seed belongs to no cluster and never has. */
        EMPTY,
        RETRY,
        REFUSED
    }

    /**
     * @param snapshot encoded metadata in which the candidate is a member, if ADMITTED
     * @param wallMicros the seed's wall time, if EMPTY
     * @param seeds the seed's own seeds, if EMPTY
     */
    record AdmissionResponse(
            Verdict verdict, String reason, byte @Nullable [] snapshot, long wallMicros, List<String> seeds) {
        AdmissionResponse {
            seeds = requireNonNullElse(seeds, List.of());
        }

        static AdmissionResponse of(Verdict verdict, String reason) {
            return new AdmissionResponse(verdict, reason, null, 0, List.of());
        }

        static AdmissionResponse ofEmptySeed(long wallMicros, List<String> seeds) {
            return new AdmissionResponse(Verdict.EMPTY, "it is empty", null, wallMicros, seeds);
        }

        static AdmissionResponse ofAdmission(byte[] snapshot) {
            return new AdmissionResponse(Verdict.ADMITTED, "", snapshot, 0, List.of());
        }
    }

    static final RpcMethod<AdmissionRequest, AdmissionResponse> ADMIT =
            new RpcMethod<>("cluster.admit", AdmissionRequest.class, AdmissionResponse.class);

    /** Has the same handler as {@link #ADMIT}. A replacement of protocol version 5 calls it. */
    static final RpcMethod<AdmissionRequest, AdmissionResponse> ADMIT_REPLACEMENT =
            new RpcMethod<>("cluster.admitReplacement", AdmissionRequest.class, AdmissionResponse.class);

    /** Asks whether the process at an address has this disk id, and still waits for its admission. */
    static final RpcMethod<Long, Boolean> CONFIRM_DISK =
            new RpcMethod<>("cluster.confirmDisk", Long.class, Boolean.class);

    private AdmissionProtocol() {}

    static void registerAdmission(Rpc rpc, Rpc.Handler<AdmissionRequest, AdmissionResponse> handler) {
        rpc.register(ADMIT, handler);
        rpc.register(ADMIT_REPLACEMENT, handler);
    }
}
