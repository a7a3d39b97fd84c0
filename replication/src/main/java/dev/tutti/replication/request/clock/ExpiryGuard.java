package dev.tutti.replication.request.clock;

import dev.tutti.cluster.time.ClockStep;
import dev.tutti.cluster.time.RequestTime;
import dev.tutti.cluster.time.TimeService;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.RowCursor;
import dev.tutti.replication.request.PartitionPage;
import dev.tutti.replication.request.RangeScanCommand;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.replication.request.RequestTrace;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets a coordinator read although it knows only that the time is between minSeconds and maxSeconds. The read runs at
 * minSeconds, and is refused if its result would differ at maxSeconds.
 */
public record ExpiryGuard(long minSeconds, long nowSeconds, long maxSeconds) {
    private static final RequestFailure REFUSAL = new RequestFailure.NotCoordinating(
            "no peer has confirmed this node's clock recently, or since it jumped, so it cannot tell whether a value's TTL has ended");

    /**
     * Returns null if the clock is certain.
     *
     * @param time a result of {@link TimeService#readRequestTime} from after nowSeconds was read
     */
    public static @Nullable ExpiryGuard create(long nowSeconds, @Nullable RequestTime time, TimeService timeService) {
        long uncertaintyMicros = time == null ? timeService.getUncertaintyMicros() : time.uncertaintyMicros();
        ClockStep step = time == null ? ClockStep.NONE : time.step();
        if (uncertaintyMicros == 0 && step.isTolerated()) {
            return null;
        }
        return new ExpiryGuard(
                nowSeconds - roundUpToSeconds(uncertaintyMicros + Math.max(0, -step.micros())),
                nowSeconds,
                nowSeconds + roundUpToSeconds(uncertaintyMicros + Math.max(0, step.micros())));
    }

    private static long roundUpToSeconds(long micros) {
        return Math.ceilDiv(micros, TimeUnit.SECONDS.toMicros(1));
    }

    public RequestCallback<ReadResult> guardRead(RequestCallback<ReadResult> callback) {
        return new ForwardingCallback<>(callback, result -> {
            if (dependsOnTime(result)) {
                callback.onFailure(REFUSAL);
            } else {
                callback.onSuccess(result);
            }
        });
    }

    public RequestCallback<PartitionPage> guardRangeScan(RequestCallback<PartitionPage> callback) {
        return new ForwardingCallback<>(callback, page -> {
            RangeScanCommand next = page.next();
            if (page.partitions().stream().anyMatch(partition -> dependsOnTime(partition.result()))) {
                callback.onFailure(REFUSAL);
            } else {
                callback.onSuccess(
                        new PartitionPage(page.partitions(), next == null ? null : next.withNowSeconds(nowSeconds)));
            }
        });
    }

    private boolean dependsOnTime(@Nullable ReadResult result) {
        return result != null && hasExpiryBetween(result, minSeconds, maxSeconds);
    }

    public static boolean hasExpiryBetween(ReadResult result, long minSeconds, long maxSeconds) {
        var atom = new AtomCursor();
        for (RowCursor row = new RowCursor().reset(result.rows()); row.next(); ) {
            for (atom.reset(row); atom.next(); ) {
                if (atom.isLive(minSeconds) && !atom.isLive(maxSeconds)) {
                    return true;
                }
            }
        }
        return false;
    }

    private record ForwardingCallback<T>(RequestCallback<T> callback, Consumer<T> resultHandler)
            implements RequestCallback<T> {
        @Override
        public void onSuccess(T result) {
            resultHandler.accept(result);
        }

        @Override
        public void onFailure(RequestFailure failure) {
            callback.onFailure(failure);
        }

        @Override
        public boolean isBackground() {
            return callback.isBackground();
        }

        @Override
        public @Nullable RequestTrace getTrace() {
            return callback.getTrace();
        }
    }
}
