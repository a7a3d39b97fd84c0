package dev.tutti.cluster.paxos;

import static dev.tutti.cluster.metadata.QuorumPolicy.isMajority;

import dev.tutti.cluster.paxos.PaxosProtocol.VoteResponse;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/**
 * Decides when a restarted acceptor may vote again. Unless the marker shows that its disk is no old copy, it first
 * recovers from its peers whatever it may have forgotten. It asks them only after every phase that could count one of
 * its earlier responses has timed out. Confined to the control loop.
 */
final class AcceptorFence {
    private static final long NONE = -1;

    /** Votes in this epoch are complete. */
    private long recoveredEpoch = NONE;
    /** Votes in this epoch and all later ones are complete. */
    private long firstCompleteEpoch = VoteStore.NO_EPOCH;

    /** The same according to the marker, which counts only while isMarkerProofValid. */
    private long firstMarkedEpoch = VoteStore.NO_EPOCH;

    private BooleanSupplier isMarkerProofValid = () -> false;
    private final LongConsumer completeEpochListener;

    AcceptorFence(LongConsumer completeEpochListener) {
        this.completeEpochListener = completeEpochListener;
    }

    boolean isFenced(long epoch) {
        return epoch != recoveredEpoch
                && epoch < firstCompleteEpoch
                && (epoch < firstMarkedEpoch || !isMarkerProofValid.getAsBoolean());
    }

    /**
     * Returns whether the responses of other acceptors include a member of every majority that this one was part of.
     * When all of them respond, that holds unless the whole majority has lost its votes.
     *
     * @param lostCount the absent acceptors whose disks are gone, which is as if they had responded with nothing
     */
    static boolean coversEveryMajority(int acceptorCount, long lostCount, List<VoteResponse> peerResponses) {
        boolean haveAllResponded = peerResponses.size() + lostCount == acceptorCount - 1;
        return (haveAllResponded && !isMajority(lostCount, acceptorCount))
                || isMajority(countUnfenced(peerResponses), acceptorCount);
    }

    /** Returns whether a peer that has its votes can attest to this acceptor, and a majority would then be up. */
    static boolean canBeAttested(int acceptorCount, List<VoteResponse> peerResponses) {
        return countUnfenced(peerResponses) > 0 && isMajority(peerResponses.size() + 1L, acceptorCount);
    }

    /**
     * Returns whether an acceptor may vote before an epoch records its address. It may be a copy whose original still
     * votes, so it does only if all others have responded, and those at their recorded addresses are no majority. It does
     * not matter whether they are fenced, since they recover their votes without a vote of this one.
     *
     * @param unmovedCount how many of peerResponses are from recorded addresses
     */
    static boolean mayVoteAtNewAddress(
            int acceptorCount, long lostCount, long unmovedCount, List<VoteResponse> peerResponses) {
        return coversEveryMajority(acceptorCount, lostCount, peerResponses)
                && !isMajority(unmovedCount, acceptorCount)
                && !isMajority(countUnfenced(peerResponses), acceptorCount);
    }

    /** @param recovered this acceptor's vote, merged with those of its peers */
    void lift(Vote recovered) {
        recoveredEpoch = recovered.epoch();
        // An accepted entry may be decided, in which case earlier starts may have voted in later epochs too.
        if (recovered.entry() == null) {
            liftFrom(recovered.epoch());
        }
    }

    void liftFrom(long epoch) {
        firstCompleteEpoch = Math.min(firstCompleteEpoch, epoch);
        publishCompleteEpoch();
    }

    /** Withdraws every proof, because the disk has turned out to lack a vote. */
    void revokeProofs() {
        recoveredEpoch = NONE;
        firstCompleteEpoch = VoteStore.NO_EPOCH;
        setMarkerProof(VoteStore.NO_EPOCH, () -> false);
    }

    /** Replaces the marker's proof, which covers the votes from epoch on whenever isValid returns true. */
    void setMarkerProof(long epoch, BooleanSupplier isValid) {
        firstMarkedEpoch = epoch;
        isMarkerProofValid = isValid;
        publishCompleteEpoch();
    }

    /** The next process has its observers check the marker again. */
    private void publishCompleteEpoch() {
        completeEpochListener.accept(Math.min(firstCompleteEpoch, firstMarkedEpoch));
    }

    private static long countUnfenced(List<VoteResponse> responses) {
        return responses.stream().filter(response -> !response.isFenced()).count();
    }
}
