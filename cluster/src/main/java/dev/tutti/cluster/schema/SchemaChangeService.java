package dev.tutti.cluster.schema;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What other modules use of the {@link SchemaChangeCoordinator}. Thread-safe. Futures complete on the control loop. */
public interface SchemaChangeService {
    CompletableFuture<SchemaChangeOutcome> execute(SchemaStatement statement);

    /** Returns a new gate for the writes of one event loop. */
    WriteGate createWriteGate(SchemaChangeSettings settings);

    /** Returns a new record for the writes that the replica of one event loop receives. */
    CoordinatorTimestamps createCoordinatorTimestamps();

    /**
     * Completes once every majority of each of replicaGroups has a node that holds the epoch durably, or once {@link
     * #waitUntilMembersApplyEpoch} would succeed, with the addresses of the unresponsive members. Fails with {@link
     * dev.tutti.cluster.change.ChangeFailedException}, as OUTCOME_UNKNOWN.
     */
    CompletableFuture<List<String>> waitUntilQuorumsApplyEpoch(List<List<Integer>> replicaGroups, long epoch);

    /**
     * Completes with an empty list once no member is unresponsive, and all but at most one hold the epoch durably.
     * Completes with the addresses of the unresponsive members as soon as one is known to be down, or after 10 probe
     * intervals. Otherwise fails with {@link dev.tutti.cluster.change.ChangeFailedException}.
     */
    CompletableFuture<List<String>> waitUntilMembersApplyEpoch(long epoch);
}
