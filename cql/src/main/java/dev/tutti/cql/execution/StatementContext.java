package dev.tutti.cql.execution;

import dev.tutti.cluster.schema.WriteGate;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.runtime.Clock;
import dev.tutti.core.runtime.Futures;
import dev.tutti.cql.RequestObserver;
import dev.tutti.cql.RequestObserver.RequestKind;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.cql.protocol.Frame;
import dev.tutti.cql.protocol.QueryOptions;
import dev.tutti.cql.trace.TraceRecorder;
import dev.tutti.replication.request.ClientAttempt;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One statement request, from its admission to its single response: all that outlives a {@link StatementAttempt}.
 * Confined to the shard's loop.
 */
public final class StatementContext {
    static final String DEFAULT_DESCRIPTION = "statement";

    private static final Logger LOGGER = LoggerFactory.getLogger(StatementContext.class);

    private final Session session;
    private final int streamId;
    private final long arrivalNanos;
    private final long startNanos;
    private final StatementMemory memory;
    private QueryOptions options = QueryOptions.DEFAULT;
    private RequestKind kind = RequestKind.OTHER;
    private String description = DEFAULT_DESCRIPTION;
    private long token = RequestObserver.NO_TOKEN;
    private boolean hasAccessedPartition;
    private List<String> warnings = List.of();
    private int outdatedPlanCount;

    /** What the statement holds of the {@link BackgroundQueue}; zero for a live one. */
    private int backgroundWeight;

    private long backgroundWaitNanos;
    private boolean hasPassedClockCheck;
    private WriteGate.@Nullable Delayed lastDelay;
    private @Nullable TraceRecorder trace;
    private @Nullable ClientAttempt clientAttempt;

    /** @param waitNanos the time that the request has spent at the {@link AdmissionGate} */
    public StatementContext(Session session, int streamId, long waitNanos) {
        this.session = session;
        this.streamId = streamId;
        startNanos = session.getShard().getLoop().getClock().getMonotonicNanos();
        arrivalNanos = startNanos - waitNanos;
        memory = new StatementMemory(session);
        session.addInFlightCount(1);
    }

    /** Traces the request from here on. Reserve {@link TraceRecorder#MAX_BYTES} first. */
    public void startTrace(int opcode, String clientAddress) {
        CqlShard shard = session.getShard();

        Clock clock = shard.getLoop().getClock();
        trace = new TraceRecorder(
                shard.getTraces(),
                clock,
                shard.generateTimeUuid(clock.getWallMicros()),
                session.getTraceOwner(),
                clientAddress,
                opcode,
                arrivalNanos);
        trace.recordEvent("Admitted the request");
    }

    /** Returns null unless the request is traced. */
    public @Nullable TraceRecorder getTrace() {
        return trace;
    }

    /** Returns null unless the request has been found to repeat no other. */
    public @Nullable ClientAttempt getClientAttempt() {
        return clientAttempt;
    }

    /** Has the response recorded in newClientAttempt. */
    public void setClientAttempt(ClientAttempt newClientAttempt) {
        clientAttempt = newClientAttempt;
    }

    public void setOptions(QueryOptions newOptions) {
        options = newOptions;
    }

    QueryOptions getOptions() {
        return options;
    }

    /** Sets what the request is reported as. */
    public void describe(RequestKind newKind, String newDescription) {
        kind = newKind;
        description = newDescription;
        session.noteRequest(newKind);
        if (trace != null) {
            trace.recordEvent("Executing " + newDescription);
        }
    }

    /** Records an access for the report of a slow request. A range scan passes {@link RequestObserver#NO_TOKEN}. */
    public void recordAccess(long accessedToken) {
        token = hasAccessedPartition && token != accessedToken ? RequestObserver.NO_TOKEN : accessedToken;
        hasAccessedPartition = true;
    }

    RequestKind getKind() {
        return kind;
    }

    public void addWarning(String warning) {
        warnings = Stream.concat(warnings.stream(), Stream.of(warning)).toList();
    }

    public StatementMemory getMemory() {
        return memory;
    }

    Session getSession() {
        return session;
    }

    /** Returns when the request was read from its socket. */
    public long getArrivalNanos() {
        return arrivalNanos;
    }

    /** Returns when the request left the {@link AdmissionGate}. */
    long getStartNanos() {
        return startNanos;
    }

    public boolean isBackground() {
        return backgroundWeight > 0;
    }

    public long getBackgroundWaitNanos() {
        return backgroundWaitNanos;
    }

    /** Makes this a background statement, and completes when it may run. */
    CompletableFuture<Void> acquireBackgroundTurn(int weight) {
        backgroundWeight = weight + memory.getBodyBytes() / BackgroundQueue.BYTES_PER_WEIGHT;
        Clock clock = session.getShard().getLoop().getClock();
        long queuedNanos = clock.getMonotonicNanos();
        return session.getShard()
                .getBackgroundQueue()
                .acquire(backgroundWeight)
                .thenRun(() -> backgroundWaitNanos = clock.getMonotonicNanos() - queuedNanos);
    }

    int incrementOutdatedPlanCount() {
        return ++outdatedPlanCount;
    }

    boolean hasPassedClockCheck() {
        return hasPassedClockCheck;
    }

    void recordPassedClockCheck() {
        hasPassedClockCheck = true;
    }

    /** Responds with the error that failure denotes. Once an attempt exists, use {@link StatementAttempt#fail}. */
    public void refuse(Throwable failure) {
        CqlException error = toError(failure);
        error.writeBody(beginFrame(Frame.ERROR, List.of()));
        finish(error.getCode());
    }

    CqlException toError(Throwable failure) {
        Throwable cause = Futures.unwrap(failure);
        if (cause instanceof CqlException error) {
            return error;
        }
        LOGGER.error("Unexpected failure of {}", description, cause);
        return new CqlException(ErrorCode.SERVER_ERROR, "Internal error, outcome unknown: " + cause);
    }

    /** Starts the response and returns the buffer for the rest of its body. Call {@link #finish} in the same task. */
    ByteWriter beginResult(ResultKind resultKind) {
        return beginFrame(Frame.RESULT, warnings).writeInt(resultKind.ordinal() + 1);
    }

    private ByteWriter beginFrame(int opcode, List<String> frameWarnings) {
        return session.getResponses().beginFrame(streamId, opcode, trace == null ? null : trace.getId(), frameWarnings);
    }

    void finish(@Nullable ErrorCode error) {
        if (clientAttempt != null) {
            clientAttempt.recordOutcome(
                    switch (error) {
                        case null -> ClientAttempt.Outcome.SUCCEEDED;
                        case WRITE_TIMEOUT, WRITE_FAILURE, SERVER_ERROR -> ClientAttempt.Outcome.UNKNOWN;
                        default -> ClientAttempt.Outcome.REFUSED;
                    });
        }
        if (trace != null) {
            trace.finish(options, error);
        }
        if (kind != RequestKind.OTHER) {
            session.recordUsage(
                    (long) memory.getBodyBytes() + session.getResponses().getFrameBytes());
        }
        session.getResponses().endFrame();
        session.addInFlightCount(-1);
        memory.release(false);
        if (isBackground()) {
            session.getShard().getBackgroundQueue().release(backgroundWeight);
        }
        // The wait for a turn is intended, and must not raise the latency that alerts watch.
        session.getShard()
                .recordRequest(
                        kind,
                        error,
                        arrivalNanos + backgroundWaitNanos,
                        startNanos,
                        isBackground(),
                        description,
                        token);
    }

    /** Passes a write through the shard's gate, which orders it by clientTimestampMicros. */
    WriteGate.Verdict admitWrite(TableAccess access, long clientTimestampMicros) {
        WriteGate.Verdict verdict = session.getShard()
                .getWriteGate()
                .admit(
                        access.table().getMetadata(),
                        access.writtenColumnIds(),
                        clientTimestampMicros,
                        arrivalNanos,
                        lastDelay);
        if (verdict instanceof WriteGate.Delayed delay) {
            lastDelay = delay;
        }
        return verdict;
    }
}
