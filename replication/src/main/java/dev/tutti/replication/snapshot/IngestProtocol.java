package dev.tutti.replication.snapshot;

import dev.tutti.core.runtime.RpcMethod;
import dev.tutti.replication.snapshot.SnapshotProtocol.ImportProgress;
import dev.tutti.replication.snapshot.SnapshotProtocol.PartImportRequest;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The message by which a restore has each replica write the same batch of a snapshot's rows as files. */
final class IngestProtocol {
    static final RpcMethod<IngestRequest, IngestResponse> INGEST =
            new RpcMethod<>("restore.ingest", IngestRequest.class, IngestResponse.class);

    /** The most by which a batch's HLC time is ahead of its coordinator's clock. */
    static final long MAX_LEAD_MICROS = TimeUnit.SECONDS.toMicros(60);

    private IngestProtocol() {}

    /**
     * @param source its ranges have the same replicas and shards
     * @param maxRowBytes the batch ends with the partition that reaches this size
     * @param hlcTime of all atoms. A replica admits the files from then on, until it has closed that time.
     * @param versions of the replica sets of the ranges at epoch, in ascending order of range
     */
    record IngestRequest(PartImportRequest source, long maxRowBytes, long hlcTime, long epoch, long[] versions) {}

    /**
     * @param progress not null if the batch is durable and this acknowledgement may count
     * @param isLate whether the replica closed the HLC time before its files were ready
     * @param stagingMicros how long it wrote them
     */
    record IngestResponse(@Nullable ImportProgress progress, boolean isLate, long stagingMicros) {}
}
