package dev.tutti.bench.load;

import dev.tutti.bench.client.DriverErrors;
import dev.tutti.bench.client.SessionPool;
import dev.tutti.bench.tail.SessionTail;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/** Paces and times the requests of one session. {@link #run} owns a thread; the other methods are thread-safe. */
final class Sender implements Runnable {
    private static final int MAX_IN_FLIGHT = SessionPool.MAX_REQUESTS_PER_CONNECTION / 2;
    /** A wake-up costs more CPU than a request, so requests that are due within this interval share one. */
    private static final long MIN_PARK_NANOS = 100_000;

    private static final long MAX_PARK_NANOS = 10_000_000;

    /** The histograms have a fixed size, since one that grows would hold the driver's I/O thread at the first failure. */
    private static final long MAX_MICROS = Long.MAX_VALUE / 2;

    private final OperationSource source;
    private final SessionTail tail;
    private final int senderCount;
    private final long failureMicros;
    private final SplittableRandom random;
    private final AtomicInteger inFlightCount = new AtomicInteger();
    private final Recorder readMicros = new Recorder(MAX_MICROS, Sample.SIGNIFICANT_DIGITS);
    private final Recorder writeMicros = new Recorder(MAX_MICROS, Sample.SIGNIFICANT_DIGITS);
    private final Recorder sendDelayMicros = new Recorder(MAX_MICROS, Sample.SIGNIFICANT_DIGITS);
    private final Recorder errorMicros = new Recorder(MAX_MICROS, Sample.SIGNIFICANT_DIGITS);
    private final Map<String, Long> errorCounts = new ConcurrentHashMap<>();

    /** Null ends {@link #run}. */
    private volatile @Nullable Pace pace;
    /** The sender thread while it waits for a response in saturation mode. */
    private volatile @Nullable Thread blockedThread;

    private boolean lastWasWrite;

    Sender(
            OperationSource source,
            SessionTail tail,
            int senderIndex,
            int senderCount,
            Pace pace,
            Duration requestTimeout) {
        this.source = source;
        this.tail = tail;
        this.senderCount = senderCount;
        this.pace = pace;
        this.failureMicros = requestTimeout.toNanos() / 1000;
        this.random = new SplittableRandom(senderIndex);
    }

    void setPace(@Nullable Pace pace) {
        this.pace = pace;
    }

    /** Sends until the pace is null, then waits for the requests in flight. */
    @Override
    public void run() {
        for (Pace current = pace; current != null; current = pace) {
            switch (current) {
                case Pace.OpenLoop openLoop -> runOpenLoop(openLoop);
                case Pace.Saturation saturation -> runSaturation(saturation);
            }
        }
        while (inFlightCount.get() > 0) {
            LockSupport.parkNanos(MAX_PARK_NANOS);
        }
    }

    /** Moves the measurements since the previous call into {@code sample}. */
    void drainInto(Sample sample) {
        sample.readMicros.add(readMicros.getIntervalHistogram());
        sample.writeMicros.add(writeMicros.getIntervalHistogram());
        sample.sendDelayMicros.add(sendDelayMicros.getIntervalHistogram());
        sample.errorMicros.add(errorMicros.getIntervalHistogram());
        for (String errorClass : List.copyOf(errorCounts.keySet())) {
            sample.errorCounts.merge(errorClass, errorCounts.remove(errorClass), Long::sum);
        }
    }

    private void runOpenLoop(Pace.OpenLoop openLoop) {
        double meanGapNanos = 1e9 * senderCount / openLoop.operationsPerSecond();
        long scheduledNanos = System.nanoTime();
        while (openLoop.equals(pace)) {
            long delayNanos = System.nanoTime() - scheduledNanos;
            if (delayNanos < 0) {
                LockSupport.parkNanos(Math.clamp(-delayNanos, MIN_PARK_NANOS, MAX_PARK_NANOS));
                continue;
            }
            sendDelayMicros.recordValue(delayNanos / 1000);
            if (inFlightCount.get() < MAX_IN_FLIGHT) {
                send(scheduledNanos, scheduledNanos + delayNanos);
            } else {
                // Attributing drops to the kind last sent approximates the workload's mix.
                recordFailure(lastWasWrite, 0, DriverErrors.CLIENT_OVERFLOW);
            }
            scheduledNanos += (long) (random.nextExponential() * meanGapNanos);
        }
    }

    private void runSaturation(Pace.Saturation saturation) {
        int limit = Math.min(Math.ceilDiv(saturation.concurrency(), senderCount), MAX_IN_FLIGHT);
        while (saturation.equals(pace)) {
            if (inFlightCount.get() < limit) {
                long nowNanos = System.nanoTime();
                send(nowNanos, nowNanos);
                continue;
            }
            blockedThread = Thread.currentThread();
            if (inFlightCount.get() >= limit) {
                LockSupport.parkNanos(MAX_PARK_NANOS);
            }
            blockedThread = null;
        }
    }

    private void send(long scheduledNanos, long sentNanos) {
        PendingOperation operation = source.startOperation();
        lastWasWrite = operation.isWrite();
        inFlightCount.incrementAndGet();
        operation.completion().whenComplete((_, failure) -> {
            long endNanos = System.nanoTime();
            long micros = (endNanos - scheduledNanos) / 1000;
            tail.recordRequest(scheduledNanos, sentNanos, endNanos, operation.isWrite());
            if (failure == null) {
                getRecorder(operation.isWrite()).recordValue(micros);
            } else {
                errorMicros.recordValue(micros);
                recordFailure(operation.isWrite(), micros, DriverErrors.getErrorClass(failure));
            }
            inFlightCount.decrementAndGet();
            LockSupport.unpark(blockedThread);
        });
        tail.probeIoThread(sentNanos);
    }

    private void recordFailure(boolean isWrite, long micros, String errorClass) {
        getRecorder(isWrite).recordValue(Math.max(micros, failureMicros));
        errorCounts.merge(errorClass, 1L, Long::sum);
    }

    private Recorder getRecorder(boolean isWrite) {
        return isWrite ? writeMicros : readMicros;
    }
}
