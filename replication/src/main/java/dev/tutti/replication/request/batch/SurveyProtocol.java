package dev.tutti.replication.request.batch;

import dev.tutti.core.runtime.RpcMethod;
import dev.tutti.replication.request.batch.BatchAdmission.Promise;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The message of {@link PurgeSurvey} to each member. */
final class SurveyProtocol {
    /**
     * Asks for a report, and carries the results of earlier rounds.
     *
     * @param writeWindowMicros no replay writes at or below the released horizons later than this after clusterMicros
     * @param replayFloorsByTableId the highest of all members, or null before the first complete round
     */
    record Request(
            long epoch,
            long clusterMicros,
            long writeWindowMicros,
            Map<Integer, Long> releasedHorizonsByTableId,
            @Nullable Map<Integer, Long> replayFloorsByTableId) {}

    /** @param drainedHlcTime the sender's ranges have no unfinished entry whose HLC time and timestamp are at most this */
    record Report(
            Promise promise, long drainedHlcTime, long writeWindowMicros, Map<Integer, Long> replayFloorsByTableId) {
        Report merge(Report other) {
            var floors = new HashMap<>(replayFloorsByTableId);
            other.replayFloorsByTableId.forEach((tableId, floor) -> floors.merge(tableId, floor, Math::max));
            return new Report(
                    promise.merge(other.promise),
                    Math.min(drainedHlcTime, other.drainedHlcTime),
                    Math.max(writeWindowMicros, other.writeWindowMicros),
                    floors);
        }
    }

    static final RpcMethod<Request, Report> SURVEY = new RpcMethod<>("batches.survey", Request.class, Report.class);

    private SurveyProtocol() {}
}
