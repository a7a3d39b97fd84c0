package dev.tutti.cql.execution;

import dev.tutti.cluster.ClusterService;
import dev.tutti.cluster.schema.WriteGate;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.core.data.RowMerger;
import dev.tutti.core.memory.Reusable;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.cql.ClientCounter;
import dev.tutti.cql.CqlSettings;
import dev.tutti.cql.RequestObserver;
import dev.tutti.cql.RequestObserver.RequestKind;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.cql.trace.TraceStore;
import dev.tutti.cql.types.TimeUuids;
import dev.tutti.replication.request.DataService;
import dev.tutti.replication.scheduler.RequestPacer;
import java.util.Map;
import java.util.UUID;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** What the connections of one shard loop share: services, admission state and reusable buffers. Confined to it. */
public final class CqlShard {
    private static final long TICKS_PER_MICROSECOND = 10;
    private static final long MAX_TIME_UUID_LEAD_TICKS = TimeUnit.SECONDS.toMicros(1) * TICKS_PER_MICROSECOND;

    /** The variant bits of a UUID's low half, and the multicast bit that marks its node field as random. */
    private static final long TIME_UUID_SET_BITS = 0x8000_0100_0000_0000L;

    private static final long TIME_UUID_CLEAR_BITS = 0x4000_0000_0000_0000L;

    private final int index;
    private final EventLoop loop;
    private final DataService dataService;
    private final ClusterService cluster;
    private final CqlSettings settings;
    private final WriteGate writeGate;
    private final TraceStore traces;
    private final RequestObserver observer;
    private final Map<Plan, ResultEstimate> resultEstimates = new WeakHashMap<>();
    private final AdmissionGate admissionGate;
    private final RequestPacer pacer;
    private final BackgroundQueue backgroundQueue;
    private final EvaluationQueue evaluationQueue;
    private final AtomicInteger inFlightCount = new AtomicInteger();
    private final Reusable<RowView> rowView = new Reusable<>(RowView::new);
    private final Reusable<RowListWriter> rowWriter = new Reusable<>(RowListWriter::new);
    private final Reusable<RowMerger> rowMerger = new Reusable<>(RowMerger::new);
    private long timeUuidLowBits = generateTimeUuidLowBits();
    private long lastTimeUuidTicks;
    private int waitingCount;

    private @Nullable ByteWriter spareBuffer;

    public CqlShard(
            int index,
            int shardCount,
            EventLoop loop,
            DataService dataService,
            ClusterService cluster,
            CqlSettings settings,
            TraceStore traces,
            RequestObserver observer) {
        this.index = index;
        this.loop = loop;
        this.dataService = dataService;
        this.cluster = cluster;
        this.settings = settings;
        writeGate = cluster.getSchemaChanges().createWriteGate(settings.toSchemaChangeSettings());
        this.traces = traces;
        this.observer = observer;
        pacer = dataService.getPacer();
        backgroundQueue = new BackgroundQueue(loop, pacer);
        evaluationQueue = new EvaluationQueue(loop);
        admissionGate = new AdmissionGate(this, shardCount);
    }

    public AdmissionGate getAdmissionGate() {
        return admissionGate;
    }

    BackgroundQueue getBackgroundQueue() {
        return backgroundQueue;
    }

    public EvaluationQueue getEvaluationQueue() {
        return evaluationQueue;
    }

    public EventLoop getLoop() {
        return loop;
    }

    DataService getDataService() {
        return dataService;
    }

    public ClusterService getCluster() {
        return cluster;
    }

    /** Completes on any thread once the node's schema and roles may be used, or fails with IsBootstrapping. */
    public CompletableFuture<Void> waitForMetadataLease() {
        return cluster.waitForMetadataLease().thenAccept(isValid -> {
            if (!isValid) {
                throw new CqlException(
                        ErrorCode.IS_BOOTSTRAPPING,
                        "This node cannot store the latest schema, roles or ring, as when its disk is full or hangs; nothing was executed");
            }
        });
    }

    public CqlSettings getSettings() {
        return settings;
    }

    public TraceStore getTraces() {
        return traces;
    }

    WriteGate getWriteGate() {
        return writeGate;
    }

    ResultEstimate getResultEstimate(Plan plan) {
        return resultEstimates.computeIfAbsent(plan, _ -> new ResultEstimate());
    }

    /** Returns how many of the requests in flight wait for result memory. */
    int getWaitingCount() {
        return waitingCount;
    }

    void addWaitingCount(int delta) {
        waitingCount += delta;
    }

    /** Returns the view of the row that a SELECT is converting. It keeps nothing between tasks. */
    public RowView getRowView() {
        return rowView.get();
    }

    public RowListWriter getRowWriter() {
        return rowWriter.get();
    }

    public RowMerger getRowMerger() {
        return rowMerger.get();
    }

    /** Returns the number of unanswered requests. May be called from any thread. */
    public int getInFlightCount() {
        return inFlightCount.getOpaque();
    }

    void addInFlightCount(int delta) {
        inFlightCount.setOpaque(inFlightCount.getPlain() + delta);
    }

    /** Records a request that the {@link AdmissionGate} has refused after waitNanos. */
    void recordRefusal(long waitNanos) {
        pacer.recordRefusal();
        observer.recordRequest(
                index,
                RequestKind.OTHER,
                ErrorCode.OVERLOADED,
                waitNanos,
                StatementContext.DEFAULT_DESCRIPTION,
                RequestObserver.NO_TOKEN);
    }

    void recordRequest(
            RequestKind kind,
            @Nullable ErrorCode error,
            long arrivalNanos,
            long nowNanos,
            boolean isBackground,
            String description,
            long token) {
        if (error == null && kind != RequestKind.OTHER && !isBackground) {
            pacer.recordLiveRequest();
        }
        observer.recordRequest(index, kind, error, nowNanos - arrivalNanos, description, token);
    }

    void recordActiveClient(ClientCounter counter) {
        observer.recordActiveClient(index, counter);
    }

    public void recordBackdatedWrite() {
        observer.recordBackdatedWrite(index);
    }

    /** Returns an empty buffer. Handing it to {@link #recycleBuffer} afterwards is optional. */
    public ByteWriter takeBuffer() {
        ByteWriter buffer = spareBuffer;
        spareBuffer = null;
        return buffer == null ? new ByteWriter() : buffer;
    }

    public void recycleBuffer(ByteWriter buffer) {
        spareBuffer = buffer.clear();
    }

    private static long generateTimeUuidLowBits() {
        return (UUID.randomUUID().getLeastSignificantBits() | TIME_UUID_SET_BITS) & ~TIME_UUID_CLEAR_BITS;
    }

    /** Returns a unique timeuuid for wallMicros, greater than this shard's earlier ones unless the clock was corrected. */
    public byte[] generateTimeUuid(long wallMicros) {
        long ticks = wallMicros * TICKS_PER_MICROSECOND;
        if (lastTimeUuidTicks - ticks > MAX_TIME_UUID_LEAD_TICKS) {
            lastTimeUuidTicks = 0;
            timeUuidLowBits = generateTimeUuidLowBits();
        }
        lastTimeUuidTicks = Math.max(lastTimeUuidTicks + 1, ticks);
        return TimeUuids.create(lastTimeUuidTicks, timeUuidLowBits);
    }
}
