package dev.tutti.replication.request.read;

import dev.tutti.cluster.version.ClusterFeature;
import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.replication.convergence.PartitionSummary;
import dev.tutti.replication.replica.ReplicaRead;
import dev.tutti.replication.replica.ReplicaServer;
import dev.tutti.replication.replica.ReplicaStatus;
import dev.tutti.replication.request.ConfirmationOutcome;
import dev.tutti.replication.request.routing.Route;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A fetch in which one replica, the source, reads the partition, and the others may answer with a {@link PartitionSummary}
 * alone. Such a confirmation counts as a copy of an answer once the two summaries prove that. See docs/internals/read.md.
 */
final class ConfirmingFetchAttempt extends FetchAttempt {
    private static final Logger LOGGER = LoggerFactory.getLogger(ConfirmingFetchAttempt.class);

    /** One in this many reads is compared in full. A prime, so that no periodic workload escapes. */
    private static final int SAMPLE_INTERVAL = 127;

    /** A route's confirmations may cost a second request once in this many reads, after a burst. */
    private static final int READS_PER_SECOND_REQUEST = 100;

    private static final int MAX_SECOND_REQUEST_BURST = 20;

    /** By slot: the summary that belongs to the replica's answer, confirmation or running local read. */
    private final @Nullable PartitionSummary[] summaries;

    private final boolean isSample;

    /** The replicas that were asked for both rows and a summary. */
    private int sourceMask;

    /** The replicas whose confirmation has counted. */
    private int confirmedMask;

    /** The replicas whose confirmation was of no use, and which must therefore read. */
    private int unprovenMask;

    ConfirmingFetchAttempt(ReadRequest read, Route route, ReadCommand command, int aliveMask, long nowNanos) {
        super(read, route, command, aliveMask, nowNanos);
        summaries = new PartitionSummary[route.peers.length];
        isSample = ++read.reads.confirmableReadCount % SAMPLE_INTERVAL == 0;
        route.secondRequestDebt = Math.max(0, route.secondRequestDebt - 1);
    }

    /** Asks for the summary alone if the source's shows that the proof will almost certainly succeed. */
    @Override
    boolean tryReplaceRead(int slot, int flags, long nowNanos) {
        summaries[slot] = null;
        sourceMask &= ~(1 << slot);
        PartitionSummary source = mustReadRows(slot) ? null : getSourceSummary();
        if (source == null
                || slot == route.localSlot
                || !source.isRepaired(read.reads.boundSkewMicros)
                || !canAffordSecondRequest()
                || !context.shard.metadata().get().isEnabled(ClusterFeature.SUMMARY_REQUESTS)) {
            return false;
        }
        command.key().writeTo(beginMessage(slot | ReplicaServer.SUMMARY_FLAG).writeVarInt(flags));
        sendRead(slot, nowNanos);
        return true;
    }

    @Override
    ReplicaRead createRead(int slot, int flags) {
        if (mustReadRows(slot)) {
            sourceMask |= 1 << slot;
            return createRead(flags | ReplicaRead.REPORTS_SUMMARY, null);
        }
        // A remote source's summary is still unknown, so the replica has to guess whether its own will suffice.
        PartitionSummary source = getSourceSummary();
        boolean mayConfirm = source == null ? canAffordSecondRequest() : source.isRepaired(0);
        return mayConfirm
                ? createRead(flags | ReplicaRead.REPORTS_SUMMARY | ReplicaRead.MAY_CONFIRM, source)
                : createRead(flags, null);
    }

    private boolean mustReadRows(int slot) {
        return (sourceMask & getExpectedMask()) == 0 || isSample || (unprovenMask & (1 << slot)) != 0;
    }

    /** Call this only while a source is expected to succeed. */
    private @Nullable PartitionSummary getSourceSummary() {
        return summaries[Integer.numberOfTrailingZeros(sourceMask & getExpectedMask())];
    }

    private boolean canAffordSecondRequest() {
        return route.secondRequestDebt < MAX_SECOND_REQUEST_BURST * READS_PER_SECOND_REQUEST;
    }

    @Override
    protected void readTrailer(int slot, ByteReader trailer) {
        recordSummary(slot, trailer.hasRemaining() ? PartitionSummary.readFrom(trailer) : null);
    }

    @Override
    void recordSummary(int slot, @Nullable PartitionSummary summary) {
        if (isAwaiting(slot)) {
            summaries[slot] = summary;
        }
    }

    @Override
    void handleAnswer(int slot, ReplicaStatus status, ReadResult result) {
        if (status == ReplicaStatus.CONFIRMED) {
            recordConditional(slot);
        } else {
            recordAnswer(slot, status, result);
            recordSuccess(slot);
        }
        for (int mask = getConditionalMask(); mask != 0; mask &= mask - 1) {
            acceptIfProven(Integer.numberOfTrailingZeros(mask));
        }
        if (getStatus() == Status.SUCCEEDED) {
            deactivate();
            complete();
        } else if (releaseConditionalAnswers()) {
            askReplicas(context.shard.getMonotonicNanos());
        }
    }

    private void acceptIfProven(int slot) {
        for (int mask = getReaderMask(); mask != 0; mask &= mask - 1) {
            int readerSlot = Integer.numberOfTrailingZeros(mask);
            if (areProvenEqual(readerSlot, slot)) {
                recordAnswer(slot, ReplicaStatus.OK, getAnswer(readerSlot));
                confirmedMask |= 1 << slot;
                recordSuccess(slot);
                return;
            }
        }
    }

    @Override
    boolean releaseConditionalAnswers() {
        int conditionalMask = getConditionalMask();
        if (conditionalMask == 0 || (getReaderMask() == 0 && mayAwaitedSourceProveAny(conditionalMask))) {
            return false;
        }
        unprovenMask |= conditionalMask;
        route.secondRequestDebt += READS_PER_SECOND_REQUEST;
        for (int mask = conditionalMask; mask != 0; mask &= mask - 1) {
            recordRetryable(Integer.numberOfTrailingZeros(mask));
        }
        return true;
    }

    /** A local source's summary precedes its rows, so a second request need not wait for its disk. */
    private boolean mayAwaitedSourceProveAny(int conditionalMask) {
        for (int sources = sourceMask & getAwaitedMask(); sources != 0; sources &= sources - 1) {
            int sourceSlot = Integer.numberOfTrailingZeros(sources);
            for (int mask = conditionalMask; mask != 0; mask &= mask - 1) {
                if (summaries[sourceSlot] == null || areProvenEqual(sourceSlot, Integer.numberOfTrailingZeros(mask))) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Returns the replicas that have read the partition and answered. */
    private int getReaderMask() {
        return getSucceededMask() & ~confirmedMask;
    }

    private boolean areProvenEqual(int firstSlot, int secondSlot) {
        PartitionSummary first = summaries[firstSlot];
        PartitionSummary second = summaries[secondSlot];
        return first != null && second != null && first.provesEquality(second);
    }

    @Override
    void complete() {
        read.reads.recordOutcome(classifyOutcome());
        if (isSample) {
            checkSample();
        }
        super.complete();
    }

    private ConfirmationOutcome classifyOutcome() {
        if (isSample) {
            return ConfirmationOutcome.SAMPLED;
        }
        if (confirmedMask != 0) {
            return ConfirmationOutcome.CONFIRMED;
        }
        if (unprovenMask != 0) {
            return ConfirmationOutcome.SECOND_REQUEST;
        }
        ConfirmationOutcome outcome = ConfirmationOutcome.UNPROVEN;
        for (PartitionSummary summary : summaries) {
            if (summary != null && !summary.isKnown()) {
                return ConfirmationOutcome.INELIGIBLE;
            }
            outcome = summary == null || summary.isRepaired(0) ? outcome : ConfirmationOutcome.RECENT_WRITE;
        }
        return outcome;
    }

    /** Each summary was captured with its answer's view, so a concurrent write cannot cause a report. */
    private void checkSample() {
        int firstSlot = Integer.numberOfTrailingZeros(getSucceededMask());
        for (int mask = getSucceededMask() & ~(1 << firstSlot); mask != 0; mask &= mask - 1) {
            int slot = Integer.numberOfTrailingZeros(mask);
            if (areProvenEqual(firstSlot, slot)
                    && differInLiveAtoms(getAnswer(firstSlot), getAnswer(slot))
                    && Long.bitCount(++read.reads.sampleMismatchCount) == 1) {
                LOGGER.error(
                        "Replicas {} and {} differ in range {} of tableId={}, although repair has compared all of its"
                                + " writes. Run `tutti repair --full`. This shard has seen {} such reads",
                        route.peers[firstSlot].endpoint.address(),
                        route.peers[slot].endpoint.address(),
                        read.range,
                        command.key().tableId(),
                        read.reads.sampleMismatchCount);
            }
        }
    }

    /** Replicas purge dead atoms at different times, which can also change where a work limit ends their answers. */
    private boolean differInLiveAtoms(ReadResult first, ReadResult second) {
        return !first.hasSameContent(second)
                && !(read.mayHaveExpiredValue(first) || read.mayHaveExpiredValue(second))
                && (Arrays.equals(first.boundary(), second.boundary())
                        || !(first.isAtWorkLimit() || second.isAtWorkLimit()))
                && !Arrays.equals(selectLiveAtoms(first), selectLiveAtoms(second));
    }

    private byte[] selectLiveAtoms(ReadResult answer) {
        var liveRows = new RowListWriter();
        for (RowCursor row = new RowCursor().reset(answer.rows()); row.next(); ) {
            liveRows.copyRow(row, atom -> atom.isLive(command.nowSeconds()));
        }
        return liveRows.output().toByteArray();
    }
}
