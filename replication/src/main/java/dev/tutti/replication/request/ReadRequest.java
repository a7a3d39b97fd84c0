package dev.tutti.replication.request;

import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.replication.convergence.Convergence;
import org.jspecify.annotations.Nullable;

/** A read of one partition, or a listing of one range. */
final class ReadRequest extends Request<ReadResult> {
    /** Positive for a listing. */
    final int listingRowLimit;

    private final ReadCommand command;

    ReadRequest(
            Coordinator coordinator,
            ReadCommand command,
            int listingRowLimit,
            ConsistencyLevel consistency,
            RequestCallback<ReadResult> callback) {
        super(coordinator, command.key(), consistency, callback);
        this.command = command;
        this.listingRowLimit = listingRowLimit;
    }

    @Override
    @Nullable
    RequestFailure startAttempt(TableMetadata table, Route route, int aliveMask, long nowNanos) {
        // The watermark predates every answer, so each replica that answers has applied the tombstones it lets others
        // omit. A replica that is still filling may not have.
        long repairedStamp = route.isMoving ? Convergence.NO_WATERMARK : route.watermarks[range];
        ReadCommand visible = command.withVisibility(table.droppedColumnIds(), repairedStamp);
        new FetchAttempt(this, route, visible, aliveMask, nowNanos).start();
        return null;
    }

    @Override
    String describeShortfall(String cause) {
        return "The read did not reach consistency level " + consistency + ": " + cause;
    }
}
