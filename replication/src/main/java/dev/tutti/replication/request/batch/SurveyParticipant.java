package dev.tutti.replication.request.batch;

import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.RpcException;
import dev.tutti.replication.ShardContext;
import dev.tutti.replication.convergence.purge.PurgeRelease;
import dev.tutti.replication.convergence.purge.PurgeRules;
import dev.tutti.replication.request.batch.SurveyProtocol.Report;
import dev.tutti.replication.request.batch.SurveyProtocol.Request;
import dev.tutti.replication.request.scan.InternalTableScanner;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;

/** One shard's side of {@link PurgeSurvey}. Thread-safe. */
public final class SurveyParticipant {
    private final BatchCoordinator coordinator;
    private final ShardContext shard;
    private final BatchReplayer replayer;
    private final InternalTableScanner scanner;

    public SurveyParticipant(BatchCoordinator coordinator, BatchReplayer replayer, InternalTableScanner scanner) {
        this.coordinator = coordinator;
        this.replayer = replayer;
        this.scanner = scanner;
        shard = coordinator.context.shard;
    }

    /** Fails if the shard cannot report for the request's epoch. */
    CompletableFuture<Report> answerSurvey(Request request) {
        return Futures.callOn(shard.loop(), () -> {
            if (!coordinator.getTimeService().getClusterClock().isSet()) {
                return CompletableFuture.failedFuture(new RpcException("the clock is not trusted"));
            }
            long epoch = coordinator.getMetadata().getEpoch();
            applyResults(request);
            return epoch == request.epoch() && shard.metadata().isDurable()
                    ? CompletableFuture.completedFuture(createReport())
                    : CompletableFuture.failedFuture(new RpcException(
                            "the node has epoch=" + epoch + ", and must have stored " + request.epoch()));
        });
    }

    private void applyResults(Request request) {
        PurgeRules rules = shard.convergence().getPurgeRules();
        Map<Integer, Long> floors = request.replayFloorsByTableId();
        if (floors != null) {
            floors.forEach(rules::raiseReplayFloor);
            coordinator.hasClusterFloors = true;
        }
        if (!request.releasedHorizonsByTableId().isEmpty()) {
            long nowMicros = Math.max(request.clusterMicros(), coordinator.getClusterMicros());
            rules.addRelease(
                    new PurgeRelease(nowMicros + request.writeWindowMicros(), request.releasedHorizonsByTableId()));
        }
    }

    private Report createReport() {
        PurgeRules rules = shard.convergence().getPurgeRules();
        return new Report(
                coordinator.admission.createPromise(),
                Math.min(scanner.getCoveredHlcTime(), replayer.findMinOpenTimestamp() - 1),
                coordinator.admission.writeWindowMicros,
                rules.getHeldTableIds().stream().collect(Collectors.toMap(Function.identity(), rules::getReplayFloor)));
    }
}
