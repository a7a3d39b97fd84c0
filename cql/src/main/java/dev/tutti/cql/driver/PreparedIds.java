package dev.tutti.cql.driver;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.cql.driver.UnpreparedReports.Report;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.statement.CompiledStatement;
import dev.tutti.cql.statement.StatementCache;
import dev.tutti.cql.statement.StatementId;
import dev.tutti.cql.types.UserType;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether one connection may use a prepared statement's id from before a schema change, which protocol v4 cannot
 * announce. Confined to the connection's loop.
 *
 * <p>A client that is known to read the columns in a result gets them with every result while its version is outdated.
 * Such drivers insist that preparing again yields the same id, so an outdated id that was reported as unprepared is
 * handed out again. Any other client might decode with outdated columns, as gocql does, so it must prepare again.
 *
 * <p>Most drivers silently omit a field that a bound user-defined type did not have when they prepared the statement.
 * So their outdated ids are accepted only with values that have all fields.
 */
public sealed class PreparedIds permits NodeJsPreparedIds {
    /** Several drivers prepare and retry without end, even if that gives the statement another id. */
    private static final int MAX_FUTILE_RETRY_COUNT = 32;

    /** After a restart, requests in flight and the PREPAREs of other statements briefly look like futile retries. */
    private static final long MIN_FUTILE_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A request that has waited this long to start may be far ahead of the PREPARE that answers an earlier report. */
    private static final long MIN_BACKLOG_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final EventLoop loop;
    final StatementCache statements;
    final UnpreparedReports reports;
    final DriverProfile driver;
    private long prepareCount;
    private long lastBacklogNanos;

    PreparedIds(EventLoop loop, StatementCache statements, DriverProfile driver, boolean mayEvictPendingReports) {
        this.loop = loop;
        this.statements = statements;
        this.driver = driver;
        reports = new UnpreparedReports(loop, mayEvictPendingReports);
        lastBacklogNanos = loop.getClock().getMonotonicNanos();
    }

    /** Records that a request of the connection starts now, after waiting for waitNanos. */
    public final void recordWait(long waitNanos) {
        if (waitNanos >= MIN_BACKLOG_WAIT_NANOS) {
            lastBacklogNanos = loop.getClock().getMonotonicNanos();
        }
    }

    /** Throws if the result of a PREPARE of statement would make the client encode values by the wrong types. */
    public void checkPrepare(CompiledStatement statement) {}

    StatementId createId(CompiledStatement statement) {
        return statement.id();
    }

    /** Writes the rest of the result of a PREPARE of statement. */
    public final void writePrepared(CompiledStatement statement, ByteWriter output) {
        prepareCount++;
        StatementId id = createId(statement);
        Report report = reports.findReport(id.key());
        if (report != null) {
            if (report.keepsId && (report.id.fieldVersion() == id.fieldVersion() || driver.encodesAllFields())) {
                id = report.id;
            }
            if (id.equals(report.id) || report.wasUnknown) {
                report.futileRetryCount = 0;
            }
            report.wasPrepared = true;
            report.isPending = false;
        }

        boolean mayReplaceOtherColumns =
                driver.storesColumnsUnderOldId() && !reports.isEmpty() && (report == null || !id.equals(report.id));
        statement.writePrepared(output, id, id.equals(statement.id()) && !mayReplaceOtherColumns);
    }

    /** Returns the current statement of id, or throws the error that makes the driver or the application prepare it. */
    public final CompiledStatement requireStatement(StatementId id, boolean skipsMetadata, boolean isInBatch) {
        boolean acceptsOutdatedColumns = !skipsMetadata || driver.prefersResultColumns();
        CompiledStatement statement = statements.findPrepared(id.key());
        if (statement == null && driver.retriesWithOldId(isInBatch) && statements.hasChangedTypes(id.key())) {
            throw createChangedTypesError();
        }
        if (statement == null || (!acceptsOutdatedColumns && statement.id().resultVersion() != id.resultVersion())) {
            throw reportUnprepared(id, acceptsOutdatedColumns);
        }
        return statement;
    }

    /** Throws unless values, in the order of the variables, cannot have lost a field that was added after id. */
    public final void checkFields(
            StatementId id, CompiledStatement statement, byte[] @Nullable [] values, boolean isInBatch) {
        if (id.fieldVersion() == statement.id().fieldVersion() || driver.encodesAllFields()) {
            return;
        }
        for (int index = 0; index < values.length; index++) {
            if (!UserType.hasAllFields(statement.variables().get(index).type(), values[index])) {
                String cause = "A field was added to the type of variable "
                        + statement.variables().get(index).name() + "; ";
                throw reportMissingField(id, cause, isInBatch);
            }
        }
    }

    public final void close() {
        reports.clear();
    }

    CqlException reportMissingField(StatementId id, String cause, boolean isInBatch) {
        return driver.retriesWithOldId(isInBatch)
                ? CqlException.invalid(cause + driver.getPrepareAdvice())
                : reportUnprepared(id, false);
    }

    CqlException reportUnprepared(StatementId id, boolean keepsId) {
        Report report = reports.addReport(id, statements.getSchemaEpoch());
        report.keepsId = keepsId;
        report.wasUnknown = !statements.containsPrepared(id.key());
        long nowNanos = loop.getClock().getMonotonicNanos();
        if (report.prepareCount != prepareCount && report.futileRetryCount++ == 0) {
            report.firstFutileRetryNanos = nowNanos;
        }
        report.prepareCount = prepareCount;
        if (report.futileRetryCount < MAX_FUTILE_RETRY_COUNT
                || Math.min(nowNanos - report.firstFutileRetryNanos, nowNanos - lastBacklogNanos)
                        < MIN_FUTILE_PERIOD_NANOS) {
            return CqlException.unprepared(id.toBytes());
        }
        return createChangedTypesError();
    }

    final CqlException createChangedTypesError() {
        return CqlException.invalid(
                "The types of the statement's bind variables have changed; " + driver.getPrepareAdvice());
    }
}
