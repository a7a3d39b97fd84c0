package dev.tutti.cql.execution;

import dev.tutti.cluster.schema.WriteGate;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.PartitionKey;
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
import dev.tutti.replication.request.ConsistencyLevel;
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
public final class StatementContext extends SlotHolder {
    static final String DEFAULT_DESCRIPTION = "statement";

    private static final int TEXT_LENGTH_PER_SLOT = 256;
    private static final long MAX_PARSE_NANOS_PER_CHAR = 1_000;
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

    /** The cost of the statement's requests and results so far; see {@link CostEstimate}. */
    private long workNanos;

    private int textLength;
    private int preparedTextLength;

    /** What the statement holds of the {@link BackgroundQueue}; zero for a live one. */
    private int backgroundWeight;

    private long backgroundWaitNanos;
    private boolean hasPassedClockCheck;
    private WriteGate.@Nullable Delayed lastDelay;
    private @Nullable TraceRecorder trace;
    private @Nullable ClientAttempt clientAttempt;

    /** @param waitNanos the time that the request has spent at the {@link AdmissionGate} */
    public StatementContext(Session session, int streamId, int shape, long waitNanos) {
        this.session = session;
        this.streamId = streamId;
        this.shape = shape;
        startNanos = session.getShard().getLoop().getClock().getMonotonicNanos();
        arrivalNanos = startNanos - waitNanos;
        memory = new StatementMemory(session);
        session.addInFlightCount(1);
        getGate().getPool().grantSlots(session.getAccount(), this, startNanos);
    }

    /** Reserves the request as the client sent it, or throws Overloaded. Call it once, before the statement runs. */
    public void reserveBody(int byteCount) {
        memory.reserveBody(byteCount);
        getGate().getPool().addLargeBodyBytes(getLargeBodyBytes());
    }

    @Override
    int getLargeBodyBytes() {
        return RequestShape.isLarge(shape) ? memory.getBodyBytes() : 0;
    }

    private AdmissionGate getGate() {
        return session.getShard().getAdmissionGate();
    }

    /** Records that a step of the statement has run on the loop from stepStartNanos until now. */
    void recordStep(long stepStartNanos) {
        long nanos = session.getShard().getLoop().getClock().getMonotonicNanos() - stepStartNanos;
        getGate().recordLoopTime(classIndex, kind != RequestKind.OTHER, nanos);
        // A read or write wakes other threads, which often preempt this one. Apart from parsing, addWork has its cost.
        session.getCost()
                .recordLoopTime(
                        kind == RequestKind.OTHER ? nanos : Math.min(nanos, textLength * MAX_PARSE_NANOS_PER_CHAR));
    }

    /** Records the length of the CQL text that the statement has to parse. */
    public void setTextLength(long length) {
        textLength = (int) length;
    }

    /** Records the length of the text of a prepared statement that the request executes, or of a batch's longest. */
    public void recordPreparedTextLength(int length) {
        preparedTextLength = Math.max(preparedTextLength, length);
    }

    long getStatementBytes() {
        return (long) memory.getBodyBytes() + preparedTextLength;
    }

    /** Counts requests to replicas, and bytes that the statement receives or evaluates, toward its cost. */
    public void addWork(int requestCount, long byteCount) {
        workNanos += requestCount * CostEstimate.REQUEST_NANOS + byteCount * CostEstimate.BYTE_NANOS;
        if (!CostEstimate.isCheap(workNanos) && account != null && kind != RequestKind.OTHER) {
            account.pool.raiseClass(this, workNanos);
        }
    }

    public void recordExaminedRow() {
        workNanos += CostEstimate.ROW_NANOS;
    }

    /** Takes the slots for a result of byteCount, which the plan predicts better than the connection's past does. */
    void expectResult(long byteCount) {
        int count = CostEstimate.computeSlotCount(byteCount * CostEstimate.BYTE_NANOS);
        if (account != null && count > slotCount) {
            setSlotCount(Math.max(slotCount, account.pool.limitCostSlots(count)));
        }
    }

    /**
     * Returns how many of its requestCount requests the statement may have in flight, at least one. If that is below
     * maxCount, a later call may return more.
     */
    public int acquireWindow(int requestCount, int maxCount) {
        if (requestCount <= 1) {
            return 1;
        }
        int desiredCount = Math.min(requestCount, Math.min(maxCount, MAX_SLOT_COUNT));
        if (account != null && desiredCount > slotCount) {
            session.getCost().recordWidth(requestCount);
            account.pool.tryRaiseSlots(this, desiredCount);
        }
        int windowCount = Math.min(desiredCount, slotCount);
        roundCount = Math.ceilDiv(requestCount, windowCount);
        return windowCount;
    }

    /**
     * Holds slots for a statement of unknown width until compilation completes. Long text is mostly a batch, and many
     * could otherwise start before the first has taken its slots.
     */
    public <T> CompletableFuture<T> holdSlotsDuring(CompletableFuture<T> compilation) {
        int previousCount = slotCount;
        setSlotCount(Math.clamp(textLength / TEXT_LENGTH_PER_SLOT, previousCount, MAX_SLOT_COUNT));
        return compilation.whenComplete((_, _) -> setSlotCount(previousCount));
    }

    private void setSlotCount(int count) {
        if (account != null) {
            account.pool.setSlotCount(this, count);
        }
    }

    /** Returns null if the statement may send a request for key now, or else a future for its turn at a slow replica. */
    @Nullable
    CompletableFuture<Void> acquireReplicaTurn(PartitionKey key, ConsistencyLevel consistency) {
        lastKey = key;
        lastConsistency = consistency;
        SlowReplicaPools pools = getGate().getSlowReplicaPools();
        SlotPool pool = pools.findPool(this);
        return pool == null ? null : pools.acquireSlots(this, pool);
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
        long metadataNanos = kind == RequestKind.OTHER
                ? session.getResponses().getFrameBytes() * CostEstimate.METADATA_BYTE_NANOS
                : 0;
        session.getResponses().endFrame();
        session.addInFlightCount(-1);
        memory.release(false);
        if (isBackground()) {
            session.getShard().getBackgroundQueue().release(backgroundWeight);
        }
        long nowNanos = session.getShard().getLoop().getClock().getMonotonicNanos();
        addWork(0, memory.getBodyBytes());
        // A statement that failed may have done little, and must not pass for a cheap one.
        if (error == null || workNanos > getGate().getShapeCosts().getNanos(session.getCost(), shape)) {
            getGate()
                    .getShapeCosts()
                    .recordCost(session.getCost(), shape, workNanos + metadataNanos, kind != RequestKind.OTHER);
        }
        releaseSlots(error, nowNanos);
        // The wait for a turn is intended, and must not raise the latency that alerts watch.
        session.getShard()
                .recordRequest(
                        kind, error, arrivalNanos + backgroundWaitNanos, nowNanos, isBackground(), description, token);
    }

    /** Reports the outcome to the limit of the pool whose replicas the statement has waited for. */
    private void releaseSlots(@Nullable ErrorCode error, long nowNanos) {
        long latencyNanos = roundCount == 1 ? nowNanos - grantNanos : (nowNanos - grantNanos) / roundCount;
        // A write that replicas refuse gets WriteFailure, since another may have applied it.
        boolean isRefused = error == ErrorCode.OVERLOADED || error == ErrorCode.WRITE_FAILURE;
        if (isRefused || latencyNanos > ConcurrencyLimit.SLOW_NANOS) {
            getGate().getSlowReplicaPools().moveIfReplicaIsSlow(this);
        }
        if (account == null) {
            return;
        }
        SlotPool pool = account.pool;
        if (isRefused) {
            pool.limit.recordRefusal(nowNanos);
        } else if (error == null && kind != RequestKind.OTHER && !isBackground()) {
            pool.limit.recordSuccess(latencyNanos, nowNanos);
            account.lastSuccessNanos = nowNanos;
        }
        pool.releaseSlots(this);
        // A statement that timed out or was refused has done only a part of its work, and must not lower the estimate.
        boolean isIncomplete = isRefused || error == ErrorCode.READ_TIMEOUT || error == ErrorCode.WRITE_TIMEOUT;
        if (!isIncomplete || workNanos > session.getCost().getNanos()) {
            session.getCost().recordWork(Math.max(workNanos, CostEstimate.REQUEST_NANOS), kind != RequestKind.OTHER);
        }
        getGate().scheduleStart();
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
