package dev.tutti.cql.execution;

import static java.util.Objects.requireNonNull;

import dev.tutti.cluster.change.ChangeScope;
import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.cluster.metadata.ChangeIntent;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.Role.Permission;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.memory.MemoryPool;
import dev.tutti.core.memory.Reservation;
import dev.tutti.core.runtime.Futures;
import dev.tutti.cql.RequestObserver.RequestKind;
import dev.tutti.cql.execution.PlanFence.Verdict;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.cql.protocol.Frame;
import dev.tutti.cql.protocol.QueryOptions;
import dev.tutti.cql.protocol.Wire;
import dev.tutti.cql.schema.Table;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One statement request, from its admission to its single response. Confined to the shard's loop. */
public final class Request {
    static final String DEFAULT_DESCRIPTION = "statement";

    private static final Logger LOGGER = LoggerFactory.getLogger(Request.class);
    private static final long MICROS_PER_SECOND = 1_000_000;
    private static final long NOT_READ = Long.MIN_VALUE;
    private static final int MAX_EXEMPT_REQUEST_COUNT = 16;
    private static final int MAX_PLAN_COUNT = 8;
    private static final long MAX_WRITE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Ends the planning of a write, of which nothing has been sent, until intents have ended. */
    @SuppressWarnings("serial")
    private static final class IntentConflict extends RuntimeException {
        private final List<ChangeIntent> intents;

        IntentConflict(List<ChangeIntent> intents) {
            super(null, null, false, false);
            this.intents = intents;
        }
    }

    /** Ends the execution of a read, which starts over once a peer has confirmed the clock. */
    @SuppressWarnings("serial")
    private static final class UnconfirmedClock extends RuntimeException {
        UnconfirmedClock() {
            super(null, null, false, false);
        }
    }

    private final Session session;
    private final CqlShard shard;
    private final int streamId;
    private final long startNanos;
    private final Reservation reservation;
    private @Nullable EvaluationBudget budget;
    private int bodyBytes;
    private long runStartNanos;
    private long sendNanos;

    /** The latest time at which the client can have sent the request, whereas sendNanos errs toward the earliest. */
    private long latestSendNanos;

    /** The wall time of latestSendNanos, if the first write access followed it by over MAX_WRITE_DELAY_NANOS. */
    private long delayedSendMicros = Long.MAX_VALUE;

    private @Nullable ResultMemory resultMemory;
    private @Nullable ResultMemory previousResultMemory;
    private RequestKind kind = RequestKind.OTHER;
    private String description = DEFAULT_DESCRIPTION;
    private QueryOptions options = QueryOptions.DEFAULT;
    private byte[] @Nullable [] values = options.values();
    private boolean mayOmitMetadata;
    private List<String> warnings = List.of();
    private long nowSeconds = NOT_READ;
    private boolean hasTimeFunction;
    private boolean hasPassedClockCheck;
    private boolean isCompleted;
    private @Nullable Planner planner;
    private boolean hasWaitedForLease;
    private @Nullable PlanFence fence;
    private int planCount;

    /**
     * The epoch of the first write access. A change whose intent is later is concurrent with the request, and may
     * invalidate it.
     */
    private long firstPlanEpoch = Long.MAX_VALUE;

    /** The table of that access. A batch may have waited before its writes to other tables were recorded, so they are not exempt. */
    private @Nullable UUID firstTableUuid;

    public Request(Session session, int streamId) {
        this(session, streamId, session.getShard().getLoop().getClock().getMonotonicNanos());
    }

    private Request(Session session, int streamId, long startNanos) {
        this.session = session;
        this.streamId = streamId;
        shard = session.getShard();
        this.startNanos = startNanos;
        runStartNanos = startNanos;
        sendNanos = startNanos;
        latestSendNanos = startNanos;
        reservation = shard.getLoop().getMemory().createReservation(MemoryPool.REQUEST);
        session.addInFlightCount(1);
    }

    /**
     * Answers Overloaded and returns false if the shard has too many requests in flight. This must cost far less than
     * serving one. A connection that has carried no read or write, such as a driver's control connection, is exempt
     * while it has few of its own.
     */
    public boolean tryAdmit() {
        boolean isExempt = !session.hasAccessedData() && session.getInFlightCount() <= MAX_EXEMPT_REQUEST_COUNT;
        if (isExempt || shard.tryAdmit(session.getInFlightCount(), startNanos)) {
            return true;
        }
        respondWithError(new CqlException(ErrorCode.OVERLOADED, "Too many requests in flight; nothing was executed"));
        return false;
    }

    /** Reserves the request as the client sent it, which every plan of it holds, or throws Overloaded. */
    public void reserveBody(int byteCount) {
        reserveBytes(byteCount);
        bodyBytes = byteCount;
    }

    /** Holds byteCount more of the node's memory until the request is answered, or throws Overloaded. */
    public void reserveBytes(long byteCount) {
        long totalBytes = reservation.getByteCount() + byteCount;
        if (!reservation.tryResize(totalBytes)) {
            throw CqlException.outOfMemory(totalBytes);
        }
    }

    /**
     * Runs reader once memory for the result of plan is reserved; see {@link ResultMemory}.
     *
     * @param readsReplicas false if only the response takes memory
     */
    public void reserveResult(Plan plan, boolean readsReplicas, Consumer<Request> reader) {
        resultMemory = new ResultMemory(session, plan, previousResultMemory);
        CompletableFuture<Void> wait = resultMemory.start(readsReplicas, startNanos);
        if (wait == null) {
            reader.accept(this);
            return;
        }
        continueAfter(wait, _ -> {
            runStartNanos = shard.getLoop().getClock().getMonotonicNanos();
            reader.accept(this);
        });
    }

    /** Requires {@link #reserveResult}. */
    public ResultMemory getResultMemory() {
        return requireNonNull(resultMemory);
    }

    /**
     * Runs newPlanner, which compiles and starts the statement, once the node's metadata may be used. If the plan turns
     * out to be outdated and can be repeated, newPlanner runs again with a request that replaces this one.
     */
    public void plan(Planner newPlanner) {
        planner = newPlanner;
        if (shard.getCluster().hasMetadataLease(runStartNanos)) {
            runPlanner(newPlanner);
        } else {
            continueAfter(shard.waitForMetadataLease(), _ -> {
                hasWaitedForLease = true;
                runPlanner(newPlanner);
            });
        }
    }

    private void runPlanner(Consumer<Request> currentPlanner) {
        if (++planCount > MAX_PLAN_COUNT) {
            throw new CqlException(
                    ErrorCode.OVERLOADED, "The schema changed " + MAX_PLAN_COUNT + " times during the statement");
        }
        fence = new PlanFence(shard.getCluster().getMetadata());
        currentPlanner.accept(this);
    }

    /** Returns the metadata from before the statement was compiled and authorized. */
    public ClusterMetadata getPlannedMetadata() {
        return requireNonNull(fence).getPlannedMetadata();
    }

    /** Throws unless the client may make the access, and makes the response depend on its assumptions. */
    public void beginAccess(TableAccess access) {
        session.checkPermission(access.table().getKeyspaceName(), access.permission());
        if (session.getRoleName() != null && shard.getCluster().isInMinority()) {
            throw Failures.toReadError(this, new RequestFailure.Unavailable(1, 0, Session.UNCONFIRMED_ROLE_MESSAGE));
        }
        if (access.permission() == Permission.WRITE) {
            requireNoLaterTruncation(access.table());
            shard.getCluster().recordWrite(access.table().getId(), startNanos);
            requireNoIntent(access);
        }
        requireNonNull(fence).add(access);
    }

    /** The client of a delayed write may have completed it through another node, and then truncated its table. */
    private void requireNoLaterTruncation(Table table) {
        if (firstTableUuid == null) {
            long delayNanos = shard.getLoop().getClock().getMonotonicNanos() - latestSendNanos;
            if (delayNanos > MAX_WRITE_DELAY_NANOS) {
                delayedSendMicros = shard.getCluster().estimateWallMicros() - TimeUnit.NANOSECONDS.toMicros(delayNanos);
            }
        }
        TableMetadata metadata = table.getMetadata();
        if (delayedSendMicros < metadata.gracePolicy().creationMicros() && hasPredecessor(table)) {
            throw new CqlException(
                    ErrorCode.OVERLOADED,
                    "The write was delayed past a TRUNCATE or DROP of " + table
                            + ", so nothing was written. To backdate a write, use USING TIMESTAMP");
        }
    }

    /** Returns whether table was truncated, or replaces one that was dropped after delayedSendMicros. */
    private boolean hasPredecessor(Table table) {
        ClusterMetadata latest = shard.getCluster().getMetadata();
        // Only a truncation gives a table an id from which its UUID was not derived.
        return !table.getMetadata().uuid().equals(latest.getIdentity().computeTableUuid(table.getId()))
                || Stream.of(
                                new SchemaChange.DropTable(table.getKeyspaceName(), table.getName()),
                                new SchemaChange.DropKeyspace(table.getKeyspaceName()))
                        .anyMatch(drop -> ChangeScope.of(drop)
                                .streamTruncations(latest)
                                .anyMatch(truncation -> truncation.wallMicros() > delayedSendMicros));
    }

    private void requireNoIntent(TableAccess access) {
        ClusterMetadata latest = shard.getCluster().getMetadata();
        UUID tableUuid = access.table().getMetadata().uuid();
        if (firstTableUuid == null) {
            firstTableUuid = tableUuid;
            firstPlanEpoch = latest.getEpoch();
        }
        if (latest.getIntents().isEmpty()) {
            return;
        }
        List<ChangeIntent> intents = latest.getIntents().stream()
                .filter(intent -> (intent.epoch() <= firstPlanEpoch || !tableUuid.equals(firstTableUuid))
                        && access.isInvalidatedBy(intent))
                .toList();
        if (!intents.isEmpty()) {
            throw new IntentConflict(intents);
        }
    }

    private void planAgainAfter(List<ChangeIntent> intents) {
        continueAfter(shard.getCluster().waitUntilIntentsEnd(intents), haveEnded -> {
            if (!haveEnded) {
                throw Failures.toReadError(
                        this,
                        new RequestFailure.Unavailable(
                                1,
                                0,
                                "nothing was written: this node does not know the outcome of a TRUNCATE or DROP that"
                                        + " would delete the write; it needs a majority of the metadata acceptors"));
            }
            planCount--;
            planAgain();
        });
    }

    private Verdict evaluateFence() {
        return fence == null ? Verdict.VALID : fence.evaluate(shard.getCluster().getMetadata(), session);
    }

    private void planAgain() {
        createSuccessor().schedulePlan();
    }

    private void planAgainAfterClockCheck() {
        planCount--;
        Request successor = createSuccessor();
        successor.describe(kind, description);
        shard.getDataService().confirmClock(new RequestCallback<>() {
            @Override
            public void onSuccess(Boolean isConfirmed) {
                successor.hasPassedClockCheck = true;
                successor.schedulePlan();
            }

            @Override
            public void onFailure(RequestFailure failure) {
                successor.fail(Failures.toReadError(successor, failure));
            }
        });
    }

    private void schedulePlan() {
        continueAfter(CompletableFuture.completedFuture(requireNonNull(planner)), this::plan);
    }

    /** Ends this request without a response, so that the callbacks of its execution do nothing more. */
    private Request createSuccessor() {
        var successor = new Request(session, streamId, startNanos);
        successor.sendNanos = sendNanos;
        successor.planner = planner;
        successor.latestSendNanos = latestSendNanos;
        successor.delayedSendMicros = delayedSendMicros;
        successor.planCount = planCount;
        successor.hasPassedClockCheck = hasPassedClockCheck;
        successor.firstTableUuid = firstTableUuid;
        successor.firstPlanEpoch = firstPlanEpoch;
        successor.options = options;
        successor.warnings = warnings;
        successor.runStartNanos = shard.getLoop().getClock().getMonotonicNanos();
        successor.previousResultMemory = resultMemory;
        successor.bodyBytes = bodyBytes;
        successor.reservation.forceResize(bodyBytes);
        end();
        return successor;
    }

    /** Sets what the request is reported as. */
    public void describe(RequestKind newKind, String newDescription) {
        kind = newKind;
        description = newDescription;
        session.noteRequest(newKind);
    }

    public int getStreamId() {
        return streamId;
    }

    public Session getSession() {
        return session;
    }

    public CqlShard getShard() {
        return shard;
    }

    /** Returns when the request arrived, or else when it stopped waiting for memory. */
    public long getStartNanos() {
        return runStartNanos;
    }

    /** Call it once with the request's default timestamp, in the order of the connection's requests. */
    public void recordClientTimestamp(long timestampMicros) {
        sendNanos = session.getSendTimeEstimator().estimateSendNanos(timestampMicros, startNanos);
        latestSendNanos = startNanos - session.getSendTimeEstimator().getMinDelayNanos();
    }

    /** See {@link SendTimeEstimator#recordRefusedChange}. */
    public void recordRefusedChange() {
        session.getSendTimeEstimator().recordRefusedChange();
    }

    /** Returns a monotonic time by which the client had sent the request. */
    public long getSendNanos() {
        return sendNanos;
    }

    /** Makes the request count as sent no later than an attempt that it retries. */
    public void recordEarlierAttempt(long attemptSendNanos) {
        sendNanos += Math.min(0, attemptSendNanos - sendNanos);
    }

    /** Returns whether the client sent the request over ageNanos ago, or possibly during a pause of this node. */
    public boolean mayBeOlderThan(long ageNanos) {
        return hasWaitedForLease || shard.getLoop().getClock().getMonotonicNanos() - sendNanos > ageNanos;
    }

    public QueryOptions getOptions() {
        return options;
    }

    /** Sets the options; isClientMetadataCurrent says whether the client's copy of the result columns is right. */
    public void setOptions(QueryOptions newOptions, boolean isClientMetadataCurrent) {
        options = newOptions;
        mayOmitMetadata = isClientMetadataCurrent && newOptions.skipsMetadata();
    }

    /** Sets the values of the variables of the statement that is evaluated next. */
    public void setValues(byte[] @Nullable [] newValues) {
        values = newValues;
    }

    public EvaluationBudget getBudget() {
        if (budget == null) {
            budget = new EvaluationBudget(shard.getSettings().maxRequestBytes());
        }
        return budget;
    }

    public byte @Nullable [] getValue(int variableIndex) {
        return values[variableIndex];
    }

    /** Returns the time that decides expiry, which is constant for the request. */
    public long getNowSeconds() {
        if (nowSeconds == NOT_READ) {
            nowSeconds = readWallMicros() / MICROS_PER_SECOND;
        }
        return nowSeconds;
    }

    /** Reads the wall clock; see {@link #requireTrustedTime}. */
    public long readWallMicros() {
        return requireTrustedTime(shard.getLoop().getClock().getWallMicros());
    }

    /**
     * Returns wallMicros, which has just been read, or refuses a read or write if the peers do not confirm it. The check at
     * sending does not suffice, since the clock may be corrected before it.
     */
    public long requireTrustedTime(long wallMicros) {
        if (kind != RequestKind.OTHER && !shard.getCluster().isWallTimeTrusted(wallMicros)) {
            throw Failures.toReadError(this, RequestFailure.NotCoordinating.UNTRUSTED_CLOCK);
        }
        return wallMicros;
    }

    /** Refuses a read or write if the clock may have drifted too far for action, which the error message names. */
    public void requireConfirmedClock(String action) {
        if (kind != RequestKind.OTHER && shard.getCluster().getClockUncertaintyMicros() > 0) {
            throw new CqlException(
                    ErrorCode.IS_BOOTSTRAPPING,
                    "no peer has confirmed this node's clock recently, so it cannot " + action);
        }
    }

    /**
     * Call it before evaluating a time function. Only a peer can reveal that this machine was paused with its clocks, so a
     * read starts over after asking one, and a write passes {@link #hasTimeFunction} to its coordinator.
     */
    public void recordTimeFunction() {
        hasTimeFunction = true;
        if (kind == RequestKind.READ && !hasPassedClockCheck) {
            throw new UnconfirmedClock();
        }
    }

    public boolean hasTimeFunction() {
        return hasTimeFunction;
    }

    public ConsistencyLevel getConsistency() {
        String name = QueryOptions.CONSISTENCY_NAMES.get(options.consistencyCode());
        return switch (name) {
            case "ONE", "LOCAL_ONE" -> ConsistencyLevel.ONE;
            case "QUORUM", "LOCAL_QUORUM" -> ConsistencyLevel.QUORUM;
            case "TWO", "THREE", "ALL" -> ConsistencyLevel.valueOf(name);
            default -> throw CqlException.unsupported("consistency level " + name);
        };
    }

    public void addWarning(String warning) {
        warnings = Stream.concat(warnings.stream(), Stream.of(warning)).toList();
    }

    /** Starts the response and returns the buffer for the rest of its body. Call {@link #complete} in the same task. */
    public ByteWriter beginResult(ResultKind resultKind) {
        return session.getResponses()
                .beginFrame(streamId, Frame.RESULT, warnings)
                .writeInt(resultKind.ordinal() + 1);
    }

    public void complete() {
        finish(null);
    }

    public void completeWithVoid() {
        beginResult(ResultKind.VOID);
        complete();
    }

    /** Responds to a write that has met its consistency level. */
    public void completeWrite(Failures.WriteType writeType) {
        switch (evaluateFence()) {
            // Enough replicas took the write before they knew of its table's truncation or drop, so it precedes that.
            case VALID, PLAN_AGAIN -> completeWithVoid();
            case OUTCOME_UNKNOWN ->
                respondWithError(Failures.toWriteError(
                        this,
                        new RequestFailure.Failed(
                                1, 0, 1, "the table or the role's rights changed after the statement was planned"),
                        writeType));
        }
    }

    /** Responds with rowCount encoded rows. */
    public void completeWithRows(
            ResultMetadata metadata, int rowCount, ByteWriter rows, byte @Nullable [] pagingState) {
        if (evaluateFence() != Verdict.VALID) {
            planAgain();
            return;
        }
        ByteWriter output = beginResult(ResultKind.ROWS);
        metadata.writeTo(output, mayOmitMetadata, pagingState);
        output.writeInt(rowCount).writeBytes(rows.array(), 0, rows.length());
        complete();
    }

    /** Responds with all of a small result. */
    public void completeWithRows(List<ColumnSpec> columns, List<List<byte[]>> rows) {
        var encodedRows = new ByteWriter();
        rows.forEach(row -> row.forEach(value -> Wire.writeBytes(encodedRows, value)));
        mayOmitMetadata = false;
        completeWithRows(new ResultMetadata(columns, 0), rows.size(), encodedRows, null);
    }

    public boolean isCompleted() {
        return isCompleted;
    }

    /** Responds with the error that failure denotes, unless the request has been answered already. */
    public void fail(Throwable failure) {
        if (failure instanceof IntentConflict conflict) {
            planAgainAfter(conflict.intents);
            return;
        }
        if (failure instanceof UnconfirmedClock) {
            if (!isCompleted) {
                planAgainAfterClockCheck();
            }
            return;
        }
        if (failure instanceof ResultMemory.Shortage) {
            if (!isCompleted) {
                planCount--;
                planAgain();
            }
            return;
        }
        CqlException error = toError(Futures.unwrap(failure));
        if (isCompleted) {
            return;
        }
        boolean isOutcomeUnknown =
                error.getCode() == ErrorCode.WRITE_TIMEOUT || error.getCode() == ErrorCode.WRITE_FAILURE;
        // A write that a replica may have applied can have been read and deleted before its table was truncated.
        if (!isOutcomeUnknown && evaluateFence() == Verdict.PLAN_AGAIN) {
            planAgain();
        } else {
            respondWithError(planner == null ? error : planner.convertError(this, error));
        }
    }

    private void respondWithError(CqlException error) {
        error.writeBody(session.getResponses().beginFrame(streamId, Frame.ERROR, List.of()));
        finish(error.getCode());
    }

    private CqlException toError(Throwable failure) {
        if (failure instanceof CqlException error) {
            return error;
        }
        LOGGER.error("Unexpected failure of {}", description, failure);
        return new CqlException(ErrorCode.SERVER_ERROR, "Internal error, outcome unknown: " + failure);
    }

    /**
     * Continues on the request's loop once future, which may complete on any thread, has; its failure is the answer.
     */
    public <T> void continueAfter(CompletableFuture<T> future, Consumer<T> continuation) {
        var _ = future.whenCompleteAsync(
                (result, failure) -> {
                    try {
                        if (failure == null) {
                            continuation.accept(result);
                        } else {
                            fail(failure);
                        }
                    } catch (RuntimeException | StackOverflowError exception) {
                        fail(exception);
                    }
                },
                shard.getLoop());
    }

    private void finish(@Nullable ErrorCode error) {
        session.getResponses().endFrame();
        end();
        shard.recordRequest(kind, error, startNanos, runStartNanos, description);
    }

    private void end() {
        isCompleted = true;
        session.addInFlightCount(-1);
        reservation.release();
        if (resultMemory != null) {
            resultMemory.finish();
        }
    }
}
