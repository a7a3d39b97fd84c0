package dev.tutti.cql.driver;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.cql.driver.UnpreparedReports.Report;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.statement.CompiledStatement;
import dev.tutti.cql.statement.StatementCache;
import dev.tutti.cql.statement.StatementId;
import dev.tutti.cql.types.Values;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the variable types of a Node.js client equal to those of its id. After Unprepared, that driver keeps the id but
 * encodes, for all nodes, by the types in the result of its next PREPARE. So that PREPARE is refused if its types differ.
 * Confined to the connection's loop.
 *
 * <p>To match the PREPARE with an id that the node does not know, the driver's ids hold a checksum of the text in place
 * of the result version, which it does not need: it always asks for a result's columns.
 */
final class NodeJsPreparedIds extends PreparedIds {
    /** The driver sends its PREPARE as soon as it reads Unprepared. */
    private static final long PREPARE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    /**
     * Empty unless the PREPARE for an id without a text checksum may still be on its way; then the streams of the
     * refusals since. A client that reuses one has read its refusal, and so has sent that PREPARE before.
     */
    private final BitSet refusedStreamIds = new BitSet();

    /** The streams of the requests since the latest Unprepared for an id without a text checksum, until one is reused. */
    private final BitSet streamIdsSinceReport = new BitSet();

    private long requestCount;

    /** The index of the first request that the client sent after its PREPAREs for all ids without a text checksum. */
    private long firstUnrelatedRequestIndex;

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
        CqlException error = super.reportUnprepared(id, false);
        if (!hasTextChecksum(id)) {
            firstUnrelatedRequestIndex = Long.MAX_VALUE;
            streamIdsSinceReport.clear();
        }
        return error;
    }

    /** Returns the index of the request on its connection. */
    @Override
    public long noteRequest(int streamId) {
        if (refusedStreamIds.get(streamId)) {
            refusedStreamIds.clear();
        }
        if (firstUnrelatedRequestIndex == Long.MAX_VALUE) {
            if (streamIdsSinceReport.get(streamId)) {
                // The client has read a response that followed Unprepared.
                firstUnrelatedRequestIndex = requestCount;
            }
            streamIdsSinceReport.set(streamId);
        }
        return requestCount++;
    }

    @Override
    public @Nullable CompletableFuture<Void> checkPrepare(
            CompiledStatement statement, int streamId, long requestIndex) {
        StatementId currentId = createId(statement);
        List<Report> pendingReports = reports.listPendingReports();
        List<Report> conflicts = pendingReports.stream()
                .filter(report -> isConflicting(report.id, currentId))
                .toList();
        if (!conflicts.isEmpty()) {
            // The driver has one PREPARE in flight per text and connection, which all these requests wait for.
            conflicts.forEach(report -> report.prepareOutcome.complete(false));
            throw createChangedTypesError();
        }
        if (reports.findReport(currentId.key()) != null) {
            return null;
        }
        // An id from a release without text checksums may belong to this text, until another PREPARE yields its key.
        List<Report> unmatchedReports = pendingReports.stream()
                .filter(report -> !hasTextChecksum(report.id) && !statements.containsPrepared(report.id.key()))
                .toList();
        if (!unmatchedReports.isEmpty() && requestIndex < firstUnrelatedRequestIndex) {
            return waitForPrepares(unmatchedReports, streamId);
        }
        if (!refusedStreamIds.isEmpty()) {
            refusedStreamIds.set(streamId);
            throw createChangedTypesError();
        }
        return null;
    }

    private static boolean isConflicting(StatementId reportedId, StatementId currentId) {
        return reportedId.key().equals(currentId.key())
                ? reportedId.fieldVersion() > currentId.fieldVersion()
                : hasTextChecksum(reportedId) && getTextChecksum(reportedId) == getTextChecksum(currentId);
    }

    private CompletableFuture<Void> waitForPrepares(List<Report> unmatchedReports, int streamId) {
        List<CompletableFuture<Boolean>> outcomes =
                unmatchedReports.stream().map(report -> report.prepareOutcome).toList();
        loop.schedule(PREPARE_TIMEOUT_NANOS, () -> outcomes.forEach(outcome -> outcome.complete(false)));
        return CompletableFuture.allOf(outcomes.toArray(CompletableFuture<?>[]::new))
                .thenRun(() -> {
                    if (!outcomes.stream().allMatch(CompletableFuture::join)) {
                        // An earlier refusal may precede the Unprepared of these reports.
                        refusedStreamIds.clear();
                        refusedStreamIds.set(streamId);
                        throw createChangedTypesError();
                    }
                });
    }
}
