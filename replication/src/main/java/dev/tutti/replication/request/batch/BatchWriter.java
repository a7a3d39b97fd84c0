package dev.tutti.replication.request.batch;

import dev.tutti.cluster.time.RequestTime;
import dev.tutti.core.data.Mutation;
import dev.tutti.replication.request.ClockDependency;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.WriteAcknowledgement;
import dev.tutti.replication.request.write.BatchWriteMode;

/** Takes a write of a logged batch to the shard that owns its range. */
public interface BatchWriter {
    /** Like {@link dev.tutti.replication.request.DataService#write}. */
    void writeForBatch(
            Mutation mutation,
            RequestTime time,
            ClockDependency clockDependency,
            ConsistencyLevel consistency,
            BatchWriteMode mode,
            RequestCallback<WriteAcknowledgement> callback);
}
