package dev.tutti.cql.execution;

import dev.tutti.cluster.metadata.ClusterMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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
    private @Nullable TableAccess firstAccess;

    /** Null except in a batch, so that a single statement allocates no list. */
    private @Nullable List<TableAccess> laterAccesses;

    /** @param plannedMetadata the node's metadata before the statement was compiled and authorized */
    PlanFence(ClusterMetadata plannedMetadata) {
        this.plannedMetadata = plannedMetadata;
    }

    ClusterMetadata getPlannedMetadata() {
        return plannedMetadata;
    }

    void add(TableAccess access) {
        if (firstAccess == null) {
            firstAccess = access;
            return;
        }
        if (laterAccesses == null) {
            laterAccesses = new ArrayList<>();
        }
        laterAccesses.add(access);
    }

    private Stream<TableAccess> streamAccesses() {
        return Stream.concat(
                Stream.ofNullable(firstAccess), Stream.ofNullable(laterAccesses).flatMap(List::stream));
    }

    Verdict evaluate(ClusterMetadata latest, Session session) {
        if (latest.getEpoch() == plannedMetadata.getEpoch()
                || streamAccesses()
                        .allMatch(access -> access.isValidAt(latest)
                                && session.hasPermission(access.table().getKeyspaceName(), access.permission()))) {
            return Verdict.VALID;
        }
        return streamAccesses().allMatch(access -> access.isRepeatableAt(latest))
                ? Verdict.PLAN_AGAIN
                : Verdict.OUTCOME_UNKNOWN;
    }
}
