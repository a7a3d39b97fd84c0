package dev.tutti.cql.driver;

import dev.tutti.core.memory.MemoryPool;
import dev.tutti.core.memory.Reservation;
import dev.tutti.core.runtime.Cancellable;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.cql.statement.StatementId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The ids for which one connection recently got Unprepared, in reserved memory. Confined to the connection's loop. */
final class UnpreparedReports {
    private static final int MAX_REPORT_COUNT = 1_000;
    private static final long BYTES_PER_REPORT = 256;
    private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** What happened to an id, within one schema epoch, since it was first reported. */
    static final class Report {
        final StatementId id;
        final long schemaEpoch;

        /** Whether the PREPARE that follows the last report has been neither answered nor refused. */
        boolean isPending;

        /** Whether a PREPARE that yields the key of id is answered with id. */
        boolean keepsId;

        /** Whether the node did not know the key of id at the last report, as after an eviction. */
        boolean wasUnknown;

        /** Whether any PREPARE has yielded the key of id. */
        boolean wasPrepared;

        /** The connection's count of PREPARE results at the last report. */
        long prepareCount;

        /** How often id came back after a PREPARE, since one last yielded id or its unknown key. */
        int futileRetryCount;

        long firstFutileRetryNanos;
        private long lastReportNanos;

        private Report(StatementId id, long schemaEpoch) {
            this.id = id;
            this.schemaEpoch = schemaEpoch;
        }
    }

    private final EventLoop loop;
    private final Reservation reservation;
    private final boolean mayEvictPending;
    private final LinkedHashMap<UUID, Report> reportsByKey = new LinkedHashMap<>();
    private @Nullable Cancellable expiryTimer;

    UnpreparedReports(EventLoop loop, boolean mayEvictPending) {
        this.loop = loop;
        this.mayEvictPending = mayEvictPending;
        reservation = loop.getMemory().createReservation(MemoryPool.REQUEST);
    }

    @Nullable
    Report findReport(UUID key) {
        return reportsByKey.get(key);
    }

    boolean isEmpty() {
        return reportsByKey.isEmpty();
    }

    List<Report> listPendingReports() {
        return reportsByKey.values().stream().filter(report -> report.isPending).toList();
    }

    /** Returns the report of id, which is now pending, or throws Overloaded if it cannot be stored. */
    Report addReport(StatementId id, long schemaEpoch) {
        Report previous = reportsByKey.get(id.key());
        if (previous == null) {
            reserveEntry();
        }
        Report report = previous != null && previous.id.equals(id) && previous.schemaEpoch == schemaEpoch
                ? previous
                : new Report(id, schemaEpoch);
        report.isPending = true;
        report.lastReportNanos = loop.getClock().getMonotonicNanos();
        reportsByKey.putLast(id.key(), report);
        if (expiryTimer == null) {
            expiryTimer = loop.schedule(RETENTION_NANOS, this::removeExpiredReports);
        }
        return report;
    }

    private void reserveEntry() {
        if (reportsByKey.size() < MAX_REPORT_COUNT
                && reservation.tryResize(BYTES_PER_REPORT * (reportsByKey.size() + 1))) {
            return;
        }
        Report evicted = reportsByKey.values().stream()
                .filter(this::isRemovable)
                .findFirst()
                .orElseThrow(() -> new CqlException(
                        ErrorCode.OVERLOADED,
                        "No memory is left for another unprepared statement; nothing was executed"));
        reportsByKey.remove(evicted.id.key());
    }

    private boolean isRemovable(Report report) {
        return mayEvictPending || !report.isPending;
    }

    private void removeExpiredReports() {
        long nowNanos = loop.getClock().getMonotonicNanos();
        reportsByKey
                .values()
                .removeIf(report -> isRemovable(report) && nowNanos - report.lastReportNanos >= RETENTION_NANOS);
        reservation.forceResize(BYTES_PER_REPORT * reportsByKey.size());
        expiryTimer = isEmpty() ? null : loop.schedule(RETENTION_NANOS, this::removeExpiredReports);
    }

    void clear() {
        reportsByKey.clear();
        reservation.release();
        if (expiryTimer != null) {
            expiryTimer.cancel();
            expiryTimer = null;
        }
    }
}
