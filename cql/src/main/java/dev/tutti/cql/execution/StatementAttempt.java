package dev.tutti.cql.execution;

import static java.util.Objects.requireNonNull;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.Role;
import dev.tutti.cluster.metadata.Role.Permission;
import dev.tutti.cluster.metadata.StatementRecord;
import dev.tutti.cluster.schema.WriteGate;
import dev.tutti.cluster.time.RequestTime;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.MalformedDataException;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.runtime.Clock;
import dev.tutti.cql.RequestObserver.RequestKind;
import dev.tutti.cql.execution.PlanFence.Verdict;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.cql.protocol.QueryOptions;
import dev.tutti.cql.protocol.Wire;
import dev.tutti.cql.trace.TraceRecorder;
import dev.tutti.cql.trace.TracingDataService;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.DataService;
import dev.tutti.replication.request.RequestFailure;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One planning and execution of a statement; what plans and terms work with. It ends once, with a result, an error or a
 * {@link #retry}. From then on it reserves, sends and answers nothing, so late callbacks are harmless. Confined to the
 * shard's loop.
 */
public final class StatementAttempt {
    private static final @Nullable ConsistencyLevel[] LEVELS_BY_CODE = QueryOptions.CONSISTENCY_NAMES.stream()
            .map(StatementAttempt::findConsistency)
            .toArray(ConsistencyLevel[]::new);

    private final StatementContext context;
    private final CqlShard shard;
    private final Planner planner;
    private long startNanos;
    private @Nullable PlanFence fence;
    private byte[] @Nullable [] values = QueryOptions.DEFAULT.values();
    private byte[] @Nullable [] derivedValues = values;
    private @Nullable EvaluationBudget budget;
    private @Nullable RowValueCache rowValueCache;
    private @Nullable ResultMemory resultMemory;
    private @Nullable RequestTime time;
    private boolean hasTimeFunction;
    private boolean requiresResultMetadata;
    private boolean mayBeApplied;
    private boolean isEnded;

    StatementAttempt(StatementContext context, Planner planner) {
        this.context = context;
        this.planner = planner;
        shard = context.getSession().getShard();
    }

    void plan(long nowNanos) {
        startNanos = nowNanos;
        fence = new PlanFence(shard.getCluster().getMetadata());
        try {
            planner.plan(this);
        } catch (MalformedDataException exception) {
            fail(CqlException.malformed(exception));
        } catch (RuntimeException | StackOverflowError exception) {
            fail(exception);
        }
    }

    public StatementContext getContext() {
        return context;
    }

    public Session getSession() {
        return context.getSession();
    }

    public CqlShard getShard() {
        return shard;
    }

    public DataService getDataService() {
        TraceRecorder trace = context.getTrace();
        return trace == null ? shard.getDataService() : new TracingDataService(shard.getDataService(), trace);
    }

    public QueryOptions getOptions() {
        return context.getOptions();
    }

    public ConsistencyLevel getConsistency() {
        ConsistencyLevel level = LEVELS_BY_CODE[getOptions().consistencyCode()];
        if (level == null) {
            throw createConsistencyError(getOptions().consistencyCode());
        }
        return level;
    }

    private static @Nullable ConsistencyLevel findConsistency(String name) {
        return switch (name) {
            case "ONE", "LOCAL_ONE" -> ConsistencyLevel.ONE;
            case "QUORUM", "LOCAL_QUORUM", "EACH_QUORUM" -> ConsistencyLevel.QUORUM;
            case "TWO", "THREE", "ALL" -> ConsistencyLevel.valueOf(name);
            default -> null;
        };
    }

    private static CqlException createConsistencyError(int consistencyCode) {
        String name = QueryOptions.CONSISTENCY_NAMES.get(consistencyCode);
        return QueryOptions.isSerial(consistencyCode)
                ? CqlException.invalid(name
                        + " is no consistency level of a write. Give the write an IF clause to make it linearizable, and set "
                        + name + " as its serial consistency level")
                : CqlException.unsupported("consistency level " + name);
    }

    /** Returns the level at which a conditional write is acknowledged. A QUORUM always has it by then. */
    public ConsistencyLevel getCommitConsistency() {
        if (!QueryOptions.isSerial(getOptions().serialConsistencyCode())) {
            throw CqlException.invalid("The serial consistency level must be SERIAL or LOCAL_SERIAL");
        }
        boolean isAny = QueryOptions.CONSISTENCY_NAMES
                .get(getOptions().consistencyCode())
                .equals("ANY");
        return isAny || getConsistency() == ConsistencyLevel.ONE ? ConsistencyLevel.QUORUM : getConsistency();
    }

    /** Returns when the attempt started, or else when it stopped waiting for memory. */
    public long getStartNanos() {
        return startNanos;
    }

    /** Returns the metadata from before the statement was compiled and authorized. */
    public ClusterMetadata getPlannedMetadata() {
        return requireNonNull(fence).getPlannedMetadata();
    }

    /** Sets the values of the variables of the statement that is evaluated next. */
    public void setValues(byte[] @Nullable [] newValues) {
        values = newValues;
    }

    public byte[] @Nullable [] getValues() {
        return values;
    }

    public byte @Nullable [] getValue(int variableIndex) {
        return values[variableIndex];
    }

    /** Sets what the statement has computed for its terms: the columns of INSERT JSON, or the results of aggregates. */
    public void setDerivedValues(byte[] @Nullable [] newValues) {
        derivedValues = newValues;
    }

    public byte @Nullable [] getDerivedValue(int index) {
        return derivedValues[index];
    }

    public EvaluationBudget getBudget() {
        if (budget == null) {
            budget = new EvaluationBudget(shard.getSettings().maxRequestBytes(), context.getStatementBytes());
        }
        return budget;
    }

    public RowValueCache getRowValueCache() {
        if (rowValueCache == null) {
            rowValueCache = new RowValueCache();
        }
        return rowValueCache;
    }

    /** Must follow the evaluation of a row's selectors. */
    public void clearRowValueCache() {
        rowValueCache = null;
    }

    /** Holds byteCount more of the node's memory until the attempt ends, or throws Overloaded. */
    public void reserveBytes(long byteCount) {
        if (!isEnded) {
            context.getMemory().reserve(byteCount);
        }
    }

    /**
     * Runs reader once memory for the result of plan is reserved; see {@link ResultMemory}.
     *
     * @param readsReplicas false if only the response takes memory
     */
    public void reserveResult(Plan plan, boolean readsReplicas, Consumer<StatementAttempt> reader) {
        if (isEnded) {
            return;
        }
        resultMemory = context.getMemory().createResultMemory(this, plan);
        CompletableFuture<Void> wait = resultMemory.start(readsReplicas, context.getStartNanos());
        if (wait == null) {
            reader.accept(this);
            return;
        }
        continueAfter(wait, _ -> {
            startNanos = shard.getLoop().getClock().getMonotonicNanos();
            reader.accept(this);
        });
    }

    /**
     * Makes the statement background work, unless it is already. Returns false if the attempt has ended, as it does
     * when it has to wait for its turn.
     *
     * @param weight see {@link BackgroundQueue}
     */
    public boolean tryBeginBackground(int weight) {
        if (!isEnded && !context.isBackground()) {
            CompletableFuture<Void> turn = context.acquireBackgroundTurn(weight);
            if (!turn.isDone()) {
                retry(new RetryReason.BackgroundTurn(turn));
            }
        }
        return !isEnded;
    }

    /**
     * Call it before a request for key is sent, and before {@link #tryBeginWrite}. Returns false if the attempt has ended, as
     * it does when it has to wait for its turn at a slow replica.
     */
    public boolean tryUseReplicas(PartitionKey key, ConsistencyLevel consistency) {
        CompletableFuture<Void> turn = isEnded ? null : context.acquireReplicaTurn(key, consistency);
        if (turn != null) {
            retry(new RetryReason.SlowReplica(turn));
        }
        return !isEnded;
    }

    /** Requires {@link #reserveResult}. */
    public ResultMemory getResultMemory() {
        return requireNonNull(resultMemory);
    }

    /**
     * Throws unless the client may make the access, and makes the response depend on its assumptions. Returns false if the
     * attempt has ended, as it does when a write has to wait.
     */
    public boolean tryBeginAccess(TableAccess access) {
        if (isEnded) {
            return false;
        }
        getSession().checkPermission(access.table().getKeyspaceName(), access.permission());
        if (getSession().getRoleName() != null && shard.getCluster().isInMinority()) {
            throw Failures.toReadError(this, new RequestFailure.Unavailable(1, 0, Session.UNCONFIRMED_ROLE_MESSAGE));
        }
        if (getSession().getPriority() == Role.Priority.BACKGROUND && !tryBeginBackground(1)) {
            return false;
        }
        switch (access.permission() == Permission.WRITE
                ? context.admitWrite(access, getOrderingTimestamp())
                : WriteGate.Admitted.INSTANCE) {
            case WriteGate.Admitted _ -> requireNonNull(fence).add(access);
            case WriteGate.Refused(String message) -> throw CqlException.invalid(message);
            case WriteGate.Delayed delay -> retry(new RetryReason.IntentConflict(delay.intentsEnd()));
        }
        return !isEnded;
    }

    /**
     * A write whose default timestamp is older than any statement record has passed the limit on the lag only by import_mode or
     * a raised setting. That timestamp is backdated, and says nothing about when the write was sent, so its arrival orders it.
     */
    private long getOrderingTimestamp() {
        long timestampMicros = getOptions().timestampMicros();
        return timestampMicros == QueryOptions.NO_TIMESTAMP
                        || timestampMicros
                                < getTime().toWallMicros(context.getArrivalNanos()) - StatementRecord.RETENTION_MICROS
                ? QueryOptions.NO_TIMESTAMP
                : timestampMicros;
    }

    /**
     * Returns whether the attempt may send its writes. From then on the statement is never run again, since that could
     * apply it twice, unless {@link #recordNothingApplied} follows.
     */
    public boolean tryBeginWrite() {
        mayBeApplied = true;
        return !isEnded;
    }

    /** Call it once every write of the attempt has been refused with the guarantee that no replica applied it. */
    public void recordNothingApplied() {
        mayBeApplied = false;
    }

    boolean mayBeApplied() {
        return mayBeApplied;
    }

    /**
     * Returns the attempt's only reading of the clock. If the clock is not trusted, a read or write is refused; other
     * statements, such as a driver's queries of the system tables, get the local time.
     */
    public RequestTime getTime() {
        if (time == null) {
            time = context.getKind() == RequestKind.OTHER
                    ? readLocalTime()
                    : shard.getCluster().getTimeService().readRequestTime();
        }
        if (time == null) {
            throw Failures.toReadError(this, RequestFailure.NotCoordinating.UNTRUSTED_CLOCK);
        }
        return time;
    }

    private RequestTime readLocalTime() {
        Clock clock = shard.getLoop().getClock();
        return new RequestTime(clock.getWallMicros(), clock.getMonotonicNanos(), 0);
    }

    /** Returns the time that decides expiry. */
    public long getNowSeconds() {
        return getTime().getSeconds();
    }

    /** Returns {@link #getTime}, or refuses the statement if that is too uncertain for action, which the error names. */
    public RequestTime requireCertainTime(String action) {
        if (getTime().isUncertain()) {
            throw new CqlException(
                    ErrorCode.IS_BOOTSTRAPPING, getTime().describeUncertainty() + ", so it cannot " + action);
        }
        return getTime();
    }

    /**
     * Only a peer can reveal that this machine was paused with its clocks, so the statement starts over after asking one.
     *
     * @param maxLagMicros see {@link DataService#confirmClock}
     */
    public void retryUnlessClockIsConfirmed(long maxLagMicros) {
        if (!context.hasPassedClockCheck()) {
            retry(new RetryReason.UnconfirmedClock(getTime(), maxLagMicros));
        }
    }

    /** Call it before evaluating a time function. A write passes {@link #hasTimeFunction} to its coordinator. */
    public void recordTimeFunction() {
        hasTimeFunction = true;
        if (context.getKind() == RequestKind.READ) {
            retryUnlessClockIsConfirmed(Long.MAX_VALUE);
        }
    }

    public boolean hasTimeFunction() {
        return hasTimeFunction;
    }

    /** Makes rows carry their columns even if the client asked to omit them, because its copy is outdated or absent. */
    public void requireResultMetadata() {
        requiresResultMetadata = true;
    }

    /** Responds with a result, whose body after the kind bodyWriter appends. */
    public void complete(ResultKind resultKind, Consumer<ByteWriter> bodyWriter) {
        if (!isEnded) {
            bodyWriter.accept(context.beginResult(resultKind));
            finishResult();
        }
    }

    public void completeWithVoid() {
        complete(ResultKind.VOID, _ -> {});
    }

    /** Responds to a write that has met its consistency level. */
    public void completeWrite(Failures.WriteType writeType) {
        switch (evaluateFence()) {
            // Enough replicas took the write before they knew of its table's truncation or drop, so it precedes that.
            case VALID, PLAN_AGAIN -> completeWithVoid();
            case OUTCOME_UNKNOWN ->
                failWithUnknownOutcome(
                        "the table or the role's permissions changed after the statement was planned", writeType);
        }
    }

    /** Responds with rowCount encoded rows. */
    public void completeWithRows(
            ResultMetadata metadata, int rowCount, ByteWriter rows, byte @Nullable [] pagingState) {
        if (evaluateFence() != Verdict.VALID) {
            retry(RetryReason.OUTDATED_PLAN);
        } else if (!isEnded) {
            ByteWriter output = context.beginResult(ResultKind.ROWS);
            metadata.writeTo(output, !requiresResultMetadata && getOptions().skipsMetadata(), pagingState);
            output.writeInt(rowCount).writeBytes(rows.array(), 0, rows.length());
            finishResult();
        }
    }

    /** Responds with all of a small result. */
    public void completeWithRows(List<ColumnSpec> columns, List<List<byte[]>> rows) {
        var encodedRows = new ByteWriter();
        rows.forEach(row -> row.forEach(value -> Wire.writeBytes(encodedRows, value)));
        requireResultMetadata();
        completeWithRows(new ResultMetadata(columns, 0), rows.size(), encodedRows, null);
    }

    private void finishResult() {
        end();
        context.finish(null);
    }

    private void end() {
        isEnded = true;
        if (budget != null) {
            context.addWork(0, budget.getTotalBytes());
        }
    }

    /**
     * Responds with the error that failure denotes, unless an outdated plan may have caused it. Drivers repeat a statement
     * after most errors, so one that may have been applied always gets an error that leaves its outcome unknown.
     */
    public void fail(Throwable failure) {
        CqlException error = context.toError(failure);
        if (mayBeApplied && error.getCode() != ErrorCode.WRITE_TIMEOUT && error.getCode() != ErrorCode.WRITE_FAILURE) {
            failWithUnknownOutcome(String.valueOf(error.getMessage()), Failures.WriteType.SIMPLE);
        } else if (!mayBeApplied && evaluateFence() == Verdict.PLAN_AGAIN) {
            retry(RetryReason.OUTDATED_PLAN);
        } else if (!isEnded) {
            end();
            context.refuse(error);
        }
    }

    void failWithUnknownOutcome(String message, Failures.WriteType writeType) {
        fail(Failures.toWriteError(this, new RequestFailure.Failed(1, 0, 1, message), writeType));
    }

    /** Ends the attempt, and has the statement planned again. One that may have been applied fails instead. */
    public void retry(RetryReason reason) {
        if (!isEnded) {
            StatementRunner.retry(this, reason);
        }
    }

    StatementAttempt endAndCreateNext() {
        end();
        context.getMemory().release(true);
        return new StatementAttempt(context, planner);
    }

    public boolean isEnded() {
        return isEnded;
    }

    private Verdict evaluateFence() {
        return fence == null ? Verdict.VALID : fence.evaluate(shard.getCluster().getMetadata(), getSession());
    }

    /** Runs a later step of the statement, whose exception is the answer. */
    public void runUnlessEnded(Runnable step) {
        try {
            if (!isEnded) {
                step.run();
            }
        } catch (RuntimeException | StackOverflowError exception) {
            fail(exception);
        }
    }

    /** Continues on the shard's loop once future, which may complete on any thread, has; its failure is the answer. */
    public <T> void continueAfter(CompletableFuture<T> future, Consumer<T> continuation) {
        var _ = future.whenCompleteAsync(
                (result, failure) -> {
                    if (failure == null) {
                        long stepStartNanos = shard.getLoop().getClock().getMonotonicNanos();
                        runUnlessEnded(() -> continuation.accept(result));
                        context.recordStep(stepStartNanos);
                    } else {
                        fail(failure);
                    }
                },
                shard.getLoop());
    }
}
