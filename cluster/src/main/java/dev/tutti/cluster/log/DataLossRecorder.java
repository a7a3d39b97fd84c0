package dev.tutti.cluster.log;

import dev.tutti.cluster.admission.MemberReporter;
import dev.tutti.cluster.metadata.AcceptedDataLoss;
import dev.tutti.cluster.metadata.MemberHistory;
import dev.tutti.core.bytes.Cbor;
import dev.tutti.core.runtime.WorkClass;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps each {@link AcceptedDataLoss} in a local file until {@link MemberReporter} has put it into the metadata, because
 * overrides are used when no epoch can be decided. Confined to the control loop.
 */
public final class DataLossRecorder {
    private static final Logger LOGGER = LoggerFactory.getLogger(DataLossRecorder.class);

    /** An override must also work on a full disk, where the write continues in the background. */
    private static final double WRITE_TIMEOUT_INTERVALS = 2;

    record PendingLosses(List<AcceptedDataLoss> losses) {}

    private final MemberContext context;
    private final DurableFile file;
    private final CompletableFuture<Void> loading;
    private List<AcceptedDataLoss> pendingLosses = List.of();
    private volatile boolean mayHaveLoss = true;

    public DataLossRecorder(MemberContext context, DurableFile file) {
        this.context = context;
        this.file = file;
        loading = context.loop().submitBlocking(WorkClass.LOG, file::read).thenAccept(stored -> {
            if (stored.content() != null) {
                pendingLosses =
                        Cbor.decode(stored.content(), PendingLosses.class).losses();
            }
            context.log().addListener(_ -> removeRecordedLosses());
            removeRecordedLosses();
        });
        context.loop().requireSuccess(loading);
    }

    /** Completes once the record is durable on this node, or after a timeout. See {@link AcceptedDataLoss}. */
    public CompletableFuture<AcceptedDataLoss> recordLoss(String command, String address, String affectedData) {
        var loss = new AcceptedDataLoss(
                command, address, affectedData, context.loop().getClock().getWallMicros());
        return loading.thenCompose(_ -> {
            if (isRecorded(loss) || pendingLosses.stream().anyMatch(loss::isSameLoss)) {
                return CompletableFuture.completedFuture(loss);
            }
            LOGGER.warn("{}", loss.formatWarning());
            mayHaveLoss = true;
            CompletableFuture<Void> write = storeLosses(
                    Stream.concat(pendingLosses.stream(), Stream.of(loss)).toList());
            return write.applyToEither(context.loop().delay(context.toNanos(WRITE_TIMEOUT_INTERVALS)), _ -> loss);
        });
    }

    /** Returns the losses that the metadata lacks. */
    public List<AcceptedDataLoss> listPendingLosses() {
        return pendingLosses;
    }

    /** Returns false only if neither this node nor its metadata has a loss. Thread-safe. */
    public boolean mayHaveLoss() {
        return mayHaveLoss;
    }

    private void removeRecordedLosses() {
        mayHaveLoss = !pendingLosses.isEmpty()
                || !MemberHistory.of(context.getMetadata()).dataLosses().isEmpty();
        if (pendingLosses.stream().anyMatch(this::isRecorded)) {
            var _ = storeLosses(
                    pendingLosses.stream().filter(loss -> !isRecorded(loss)).toList());
        }
    }

    private boolean isRecorded(AcceptedDataLoss loss) {
        return MemberHistory.of(context.getMetadata()).dataLosses().stream().anyMatch(loss::isSameLoss);
    }

    private CompletableFuture<Void> storeLosses(List<AcceptedDataLoss> losses) {
        pendingLosses = losses;
        return file.write(Cbor.encode(new PendingLosses(losses)));
    }
}
