package dev.tutti.cql.driver;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.cql.driver.UnpreparedReports.Report;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.statement.CompiledStatement;
import dev.tutti.cql.statement.StatementCache;
import dev.tutti.cql.statement.StatementId;
import dev.tutti.cql.types.Values;
import java.util.List;

/**
 * Keeps the variable types of a Node.js client equal to those of its id. After Unprepared, that driver keeps the id but
 * encodes, for all nodes, by the types in the result of its next PREPARE. So that PREPARE is refused if its types differ.
 * Confined to the connection's loop.
 *
 * <p>To match the PREPARE with an id that the node does not know, the driver's ids hold a checksum of the text in place
 * of the result version, which it does not need: it always asks for a result's columns.
 */
final class NodeJsPreparedIds extends PreparedIds {

    NodeJsPreparedIds(EventLoop loop, StatementCache statements, DriverProfile driver) {
        super(loop, statements, driver, false);
    }

    /** The low half of the result version repeats bits of the key, which marks the high half as a text checksum. */
    @Override
    StatementId createId(CompiledStatement statement) {
        StatementId id = statement.id();
        byte[] text = Values.ofText(statement.text());
        long textChecksum = Bytes.computeChecksum(text, 0, text.length);
        long marker = Integer.toUnsignedLong((int) id.key().getLeastSignificantBits());
        return new StatementId(id.key(), (textChecksum << Integer.SIZE) | marker, id.fieldVersion());
    }

    private static boolean hasTextChecksum(StatementId id) {
        return (int) id.resultVersion() == (int) id.key().getLeastSignificantBits();
    }

    private static int getTextChecksum(StatementId id) {
        return (int) (id.resultVersion() >> Integer.SIZE);
    }

    /** The driver retries a batch as it was, although it has the new fields for the next one. */
    @Override
    CqlException reportMissingField(StatementId id, String cause, boolean isInBatch) {
        Report report = reports.findReport(id.key());
        return isInBatch && report != null && report.wasPrepared && report.schemaEpoch == statements.getSchemaEpoch()
                ? CqlException.invalid(cause + "send the batch again")
                : reportUnprepared(id, false);
    }

    /** The driver reads an id only when it has none, so keepsId has no use. */
    @Override
    CqlException reportUnprepared(StatementId id, boolean keepsId) {
        // Without a text checksum, the PREPARE that follows could not be matched with id.
        return hasTextChecksum(id)
                ? super.reportUnprepared(id, false)
                : CqlException.invalid(
                        "The statement was prepared on an unsupported release; " + driver.getPrepareAdvice());
    }

    @Override
    public void checkPrepare(CompiledStatement statement) {
        StatementId currentId = createId(statement);
        List<Report> conflicts = reports.listPendingReports().stream()
                .filter(report -> isConflicting(report.id, currentId))
                .toList();
        if (!conflicts.isEmpty()) {
            // The driver has one PREPARE in flight per text and connection, which all these requests wait for.
            conflicts.forEach(report -> report.isPending = false);
            throw createChangedTypesError();
        }
    }

    private static boolean isConflicting(StatementId reportedId, StatementId currentId) {
        return reportedId.key().equals(currentId.key())
                ? reportedId.fieldVersion() > currentId.fieldVersion()
                : getTextChecksum(reportedId) == getTextChecksum(currentId);
    }
}
