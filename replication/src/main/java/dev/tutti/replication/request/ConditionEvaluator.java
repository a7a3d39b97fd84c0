package dev.tutti.replication.request;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;

/** Runs the programs of {@link ConditionalUpdate}s, which need the types of CQL. Each shard has its own instance. */
public interface ConditionEvaluator {
    sealed interface Evaluation {}

    /** @param rows the update, whose atoms have the given timestamp or the one before it; may be empty */
    record Applied(byte[] rows) implements Evaluation {}

    record ConditionFailed() implements Evaluation {}

    record Rejected(String message) implements Evaluation {}

    /**
     * Has no side effect, and may be called again for the same update.
     *
     * @param metadata has the table as the update was planned for it
     * @param current the partition's answer to command
     */
    Evaluation evaluate(
            ClusterMetadata metadata, byte[] program, ReadCommand command, ReadResult current, long timestamp);
}
