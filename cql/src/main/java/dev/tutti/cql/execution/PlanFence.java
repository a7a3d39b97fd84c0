package dev.tutti.cql.execution;

import dev.tutti.cluster.metadata.ClusterMetadata;
import java.util.ArrayList;
import java.util.List;

/**
 * Judges a finished execution by the node's latest metadata. Replicas refuse a request that predates their version of
 * its table or of the roles, and its coordinator then applies their epoch. So a quorum that knew of a change has made
 * it known here. Confined to the shard's loop.
 */
final class PlanFence {
    enum Verdict {
        VALID,
        /** The plan is outdated, and nothing that it wrote remains. */
        PLAN_AGAIN,
        /** The plan is outdated, and replicas may keep what it wrote. */
        OUTCOME_UNKNOWN
    }

    private final ClusterMetadata plannedMetadata;
    private final List<TableAccess> accesses = new ArrayList<>(1);

    /** @param plannedMetadata the node's metadata before the statement was compiled and authorized */
    PlanFence(ClusterMetadata plannedMetadata) {
        this.plannedMetadata = plannedMetadata;
    }

    ClusterMetadata getPlannedMetadata() {
        return plannedMetadata;
    }

    void add(TableAccess access) {
        accesses.add(access);
    }

    Verdict evaluate(ClusterMetadata latest, Session session) {
        if (latest.getEpoch() == plannedMetadata.getEpoch()
                || accesses.stream()
                        .allMatch(access -> access.isValidAt(latest)
                                && session.hasPermission(access.table().getKeyspaceName(), access.permission()))) {
            return Verdict.VALID;
        }
        return accesses.stream().allMatch(access -> access.isRepeatableAt(latest))
                ? Verdict.PLAN_AGAIN
                : Verdict.OUTCOME_UNKNOWN;
    }
}
