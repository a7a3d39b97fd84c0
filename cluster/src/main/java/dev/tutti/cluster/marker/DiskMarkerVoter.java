package dev.tutti.cluster.marker;

import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** An acceptor that may vote on the proof of a {@link DiskMarker}. Thread-safe. */
public interface DiskMarkerVoter {
    /** Lets it vote as the last process did, whenever isProofValid returns true. That is called on the control loop. */
    void confirmVotes(BooleanSupplier isProofValid);

    /**
     * Completes once neither this process nor the next one votes on the marker's proof, which an observer has refuted.
     */
    CompletableFuture<Void> revokeVotes();
}
