package dev.tutti.cql.execution;

import dev.tutti.cluster.change.ChangeScope;
import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.cluster.metadata.ChangeIntent;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.runtime.Futures;
import dev.tutti.cql.RequestObserver.RequestKind;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.cql.protocol.Frame;
import dev.tutti.cql.protocol.QueryOptions;
import dev.tutti.cql.schema.Table;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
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
    private static final int MAX_EXEMPT_REQUEST_COUNT = 16;

    private final Session session;
    private final CqlShard shard;
    private final int streamId;
    private final long arrivalNanos;
    private final StatementMemory memory;
    private QueryOptions options = QueryOptions.DEFAULT;
    private RequestKind kind = RequestKind.OTHER;
    private String description = DEFAULT_DESCRIPTION;
    private List<String> warnings = List.of();
    private int outdatedPlanCount;
    private boolean hasPassedClockCheck;

    public StatementContext(Session session, int streamId) {
        this.session = session;
        this.streamId = streamId;
        shard = session.getShard();
        arrivalNanos = shard.getLoop().getClock().getMonotonicNanos();
        sendNanos = arrivalNanos;
        latestSendNanos = arrivalNanos;
        memory = new StatementMemory(session);
        session.addInFlightCount(1);
    }

    /**
     * Answers Overloaded and returns false if the shard has too many requests in flight. This must cost far less than
     * serving one. A connection that has carried no read or write, such as a driver's control connection, is exempt
     * while it has few of its own.
     */
    public boolean tryAdmit() {
        boolean isExempt = !session.hasAccessedData() && session.getInFlightCount() <= MAX_EXEMPT_REQUEST_COUNT;
        if (isExempt || shard.tryAdmit(session.getInFlightCount(), arrivalNanos)) {
            return true;
        }
        refuse(new CqlException(ErrorCode.OVERLOADED, "Too many requests in flight; nothing was executed"));
        return false;
    }

    /** Call it once, in the order of the connection's requests. */
    public void setOptions(QueryOptions newOptions) {
        options = newOptions;
        recordClientTimestamp(newOptions.timestampMicros());
    }

    QueryOptions getOptions() {
        return options;
    }

    /** Sets what the request is reported as. */
    public void describe(RequestKind newKind, String newDescription) {
        kind = newKind;
        description = newDescription;
        session.noteRequest(newKind);
    }

    RequestKind getKind() {
        return kind;
    }

    public void addWarning(String warning) {
        warnings = Stream.concat(warnings.stream(), Stream.of(warning)).toList();
    }

    public int getStreamId() {
        return streamId;
    }

    public StatementMemory getMemory() {
        return memory;
    }

    Session getSession() {
        return session;
    }

    public long getArrivalNanos() {
        return arrivalNanos;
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
        error.writeBody(session.getResponses().beginFrame(streamId, Frame.ERROR, List.of()));
        finish(error.getCode(), arrivalNanos);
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
        return session.getResponses()
                .beginFrame(streamId, Frame.RESULT, warnings)
                .writeInt(resultKind.ordinal() + 1);
    }

    void finish(@Nullable ErrorCode error, long attemptStartNanos) {
        session.getResponses().endFrame();
        session.addInFlightCount(-1);
        memory.release(false);
        shard.recordRequest(kind, error, arrivalNanos, attemptStartNanos, description);
    }

    // The order of the statement relative to TRUNCATE and DROP.

    private static final long MAX_WRITE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private long sendNanos;

    /** The latest time at which the client can have sent the request, whereas sendNanos errs toward the earliest. */
    private long latestSendNanos;

    /** The wall time of latestSendNanos, if the first write access followed it by over MAX_WRITE_DELAY_NANOS. */
    private long delayedSendMicros = Long.MAX_VALUE;

    private boolean hasWaitedForLease;

    /**
     * The epoch of the first write access. A change whose intent is later is concurrent with the request, and may
     * invalidate it.
     */
    private long firstPlanEpoch = Long.MAX_VALUE;

    /** The table of that access. A batch may have waited before its writes to other tables were recorded, so they are not exempt. */
    private @Nullable UUID firstTableUuid;

    /** Throws if the write is too late for its table, and returns the intents that it has to wait for. */
    List<ChangeIntent> admitWrite(TableAccess access) {
        requireNoLaterTruncation(access.table());
        shard.getCluster().recordWrite(access.table().getId(), arrivalNanos);
        return findConflictingIntents(access);
    }

    /** The client of a delayed write may have completed it through another node, and then truncated its table. */
    private void requireNoLaterTruncation(Table table) {
        if (firstTableUuid == null) {
            long delayNanos = shard.getLoop().getClock().getMonotonicNanos() - latestSendNanos;
            if (delayNanos > MAX_WRITE_DELAY_NANOS) {
                delayedSendMicros = shard.getCluster().getTimeService().estimateWallMicros()
                        - TimeUnit.NANOSECONDS.toMicros(delayNanos);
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

    private List<ChangeIntent> findConflictingIntents(TableAccess access) {
        ClusterMetadata latest = shard.getCluster().getMetadata();
        UUID tableUuid = access.table().getMetadata().uuid();
        if (firstTableUuid == null) {
            firstTableUuid = tableUuid;
            firstPlanEpoch = latest.getEpoch();
        }
        if (latest.getIntents().isEmpty()) {
            return List.of();
        }
        return latest.getIntents().stream()
                .filter(intent -> (intent.epoch() <= firstPlanEpoch || !tableUuid.equals(firstTableUuid))
                        && access.isInvalidatedBy(intent))
                .toList();
    }

    void recordLeaseWait() {
        hasWaitedForLease = true;
    }

    private void recordClientTimestamp(long timestampMicros) {
        sendNanos = session.getSendTimeEstimator().estimateSendNanos(timestampMicros, arrivalNanos);
        latestSendNanos = arrivalNanos - session.getSendTimeEstimator().getMinDelayNanos();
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
}
