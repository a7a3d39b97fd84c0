package dev.tutti.replication.request.transaction;

import dev.tutti.core.data.Mutation;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Decides when an unfinished proposal that replicas refuse as backdated is void. Some replica may have its commit from
 * before. Once the range watermark has passed the refusal, either all have it or none ever will.
 */
final class BackdatedProposals {
    /** A refusal that is forgotten is only recorded again, at a later time. */
    private static final int MAX_COUNT = 16_384;

    private final SequencedMap<Long, Long> refusalHlcTimesByHash = new LinkedHashMap<>();

    /** @param hlcTime a time at which the proposal is refused */
    boolean isVoid(Mutation proposal, long hlcTime, long watermark) {
        long refusalHlcTime = refusalHlcTimesByHash.computeIfAbsent(proposal.computeHash(), _ -> hlcTime);
        if (refusalHlcTimesByHash.size() > MAX_COUNT) {
            refusalHlcTimesByHash.pollFirstEntry();
        }
        return watermark >= refusalHlcTime;
    }
}
