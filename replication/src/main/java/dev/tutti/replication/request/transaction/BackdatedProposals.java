package dev.tutti.replication.request.transaction;

import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Decides what becomes of an unfinished proposal that replicas refuse as backdated. Some replica may have its commit from
 * before. Until the range watermark has passed the refusal, replicas may still admit a late commit. Once it has also passed
 * the moment at which that ended, either all have the commit or none ever will.
 */
final class BackdatedProposals {
    /** A refusal that is forgotten is only recorded again, at a later time. */
    private static final int MAX_COUNT = 16_384;

    enum Verdict {
        MAY_COMMIT,
        UNDECIDED,
        VOID
    }

    /** @param refusesLateCommits whether no late commit has a higher HLC time than hlcTime either */
    private record Refusal(long proposalHash, long hlcTime, boolean refusesLateCommits) {}

    private final SequencedMap<PartitionKey, Refusal> refusalsByKey = new LinkedHashMap<>();

    /** @param maxHlcTime at least the HLC time of any write so far, and a time at which the proposal is refused */
    Verdict judgeProposal(Mutation proposal, long maxHlcTime, long watermark) {
        long hash = proposal.computeHash();
        Refusal refusal = refusalsByKey.get(proposal.key());
        if (refusal == null || refusal.proposalHash != hash) {
            refusal = new Refusal(hash, maxHlcTime, false);
        } else if (!refusal.refusesLateCommits && watermark >= refusal.hlcTime) {
            refusal = new Refusal(hash, maxHlcTime, true);
        }
        refusalsByKey.put(proposal.key(), refusal);
        if (refusalsByKey.size() > MAX_COUNT) {
            refusalsByKey.pollFirstEntry();
        }
        if (!refusal.refusesLateCommits) {
            return Verdict.MAY_COMMIT;
        }
        return watermark >= refusal.hlcTime ? Verdict.VOID : Verdict.UNDECIDED;
    }

    /** Returns whether the partition's last round has found such a proposal. */
    boolean hasRefusal(PartitionKey key) {
        return refusalsByKey.containsKey(key);
    }

    void removeRefusal(PartitionKey key) {
        refusalsByKey.remove(key);
    }
}
