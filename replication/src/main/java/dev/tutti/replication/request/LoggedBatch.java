package dev.tutti.replication.request;

import dev.tutti.core.data.Mutation;
import java.util.List;

/**
 * Mutations of several partitions that are applied all or not at all.
 *
 * @param plannedEpoch the epoch by whose schema the mutations were encoded
 * @param confirmsSchema whether a TRUNCATE or DROP can succeed without this node, so that replicas must confirm that schema
 * @param logListener runs once the batch log has the batch. Replicas finish it from then on, even if the request fails.
 */
public record LoggedBatch(List<Mutation> mutations, long plannedEpoch, boolean confirmsSchema, Runnable logListener) {}
