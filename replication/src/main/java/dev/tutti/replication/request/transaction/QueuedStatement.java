package dev.tutti.replication.request.transaction;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.replication.request.ConditionalUpdate;
import dev.tutti.replication.request.ForwardedStatement;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.replication.request.forward.StatementOrigin;
import org.jspecify.annotations.Nullable;

/** A conditional update, a SERIAL read, or a request to settle a partition, with what the current round has made of it. */
final class QueuedStatement {
    static final int NO_READ = -1;

    final ForwardedStatement statement;
    final long deadlineMicros;
    final RequestCallback<byte[]> callback;

    /** Null if the proposer itself has made the statement. */
    final @Nullable StatementOrigin origin;

    /** Null unless the statement is an update. */
    final @Nullable ConditionalUpdate update;

    /** Null if the statement only settles the partition. */
    final @Nullable ReadCommand read;

    /** The positions among the round's reads of the statement's rows, and of its overwritten slices. */
    int readIndex;

    int overwrittenIndex;

    /** The outcome if the round's proposal is decided: a response, or else a refusal. */
    byte @Nullable [] response;

    @Nullable
    RequestFailure refusal;

    /** The statement's part of the proposal, or null if it has no effect. */
    byte @Nullable [] appliedRows;

    QueuedStatement(
            ForwardedStatement statement,
            long deadlineMicros,
            @Nullable StatementOrigin origin,
            RequestCallback<byte[]> callback) {
        this.statement = statement;
        this.deadlineMicros = deadlineMicros;
        this.origin = origin;
        this.callback = callback;
        var body = new ByteReader(statement.body());
        update = statement.kind().isWrite() ? ConditionalUpdate.readFrom(body) : null;
        read = update != null ? update.read() : body.hasRemaining() ? ReadCommand.readFrom(body) : null;
    }

    /** Returns about the memory that the statement needs in a round. */
    long getSizeBytes() {
        return statement.body().length
                + (read == null || read.reservedBytes() == ReadCommand.UNLIMITED_BYTES ? 0L : read.reservedBytes());
    }

    /** Returns whether its round needs promises even if no ballot is open. */
    boolean needsPromise() {
        return update != null || read == null;
    }
}
