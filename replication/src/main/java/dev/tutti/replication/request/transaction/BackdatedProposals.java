package dev.tutti.replication.request.transaction;

import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Decides when an unfinished proposal that replicas refuse as backdated is void. Some replica may have its commit from
 * before. Once the range watermark has passed the refusal, either all have it or none ever will.
 */
final class BackdatedProposals {
    /** A refusal that is forgotten is only recorded again, at a later time. */
    private static final int MAX_COUNT = 16_384;

    private record Refusal(long proposalHash, long hlcTime) {}

    private final SequencedMap<PartitionKey, Refusal> refusalsByKey = new LinkedHashMap<>();

    /** @param hlcTime a time at which the proposal is refused */
    boolean isVoid(Mutation proposal, long hlcTime, long watermark) {
        long hash = proposal.computeHash();
        long refusalHlcTime = refusalsByKey.merge(
                        proposal.key(),
                        new Refusal(hash, hlcTime),
                        (earlier, later) -> earlier.proposalHash == hash ? earlier : later)
                .hlcTime;
        if (refusalsByKey.size() > MAX_COUNT) {
            refusalsByKey.pollFirstEntry();
        }
        return watermark >= refusalHlcTime;
    }

    /** Returns whether the partition's last round has found such a proposal. */
    boolean hasRefusal(PartitionKey key) {
        return refusalsByKey.containsKey(key);
    }

    void removeRefusal(PartitionKey key) {
        refusalsByKey.remove(key);
    }
}
