package dev.tutti.cluster.schema;

import dev.tutti.cluster.change.ChangeFailedException;
import dev.tutti.cluster.change.ChangeFailedException.Reason;
import dev.tutti.cluster.log.MemberContext;
import dev.tutti.cluster.metadata.ChangeIntent;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.metadata.NodeState;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.RpcMethod;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Asks the members for the highest timestamp of the writes that a TRUNCATE or DROP would delete, and answers that question
 * from this node's {@link WriteGate}s. Confined to the control loop, but for {@link #addGate} and {@link #createCoordinatorTimestamps}.
 */
final class WriteSurvey {

    /** @param absentAddresses of the members that are not asked */
    record Query(UUID clusterId, ChangeIntent intent, List<String> absentAddresses) implements MemberContext.Request {}

    /**
     * @param idleNanos the age of the last write. Protocol version 5 requires it, and does not read it
     * @param maxTimestampMicros of the writes that the intent would invalidate and did not delay, and of all writes that the absent members have sent, or {@link Long#MIN_VALUE}
     * @param gapAgeNanos the timestamps of the writes that are older than this are unknown; null if all are known. It is no wall time, since a node that has just started may not know that its clock is wrong.
     */
    record Report(
            long idleNanos,
            long maxTimestampMicros,
            @Nullable Long gapAgeNanos) {}

    /** The writes before a restart of this node or the departure of another, to the tables below nextTableId. */
    private record Gap(long endNanos, int nextTableId) {}

    private static final RpcMethod<Query, Report> GET_REPORT =
            new RpcMethod<>("intent.idleTime", Query.class, Report.class);

    private final MemberContext context;
    private final StatementClock clock;
    private final List<WriteGate> gates = new CopyOnWriteArrayList<>();
    private final List<CoordinatorTimestamps> replicaTimestamps = new CopyOnWriteArrayList<>();

    /** As of each intent's publication, since later writes wait for its end. */
    private final Map<ChangeIntent, Long> maxTimestampsByIntent = new HashMap<>();

    private Set<Integer> memberIds = Set.of();
    private @Nullable Gap gap;

    WriteSurvey(MemberContext context, StatementClock clock) {
        this.context = context;
        this.clock = clock;
    }

    /** @param hasRunBefore whether an earlier process may have coordinated writes as this member */
    void start(boolean hasRunBefore) {
        if (hasRunBefore) {
            recordGap();
        }
        context.register(GET_REPORT, (_, query) -> CompletableFuture.completedFuture(createReport(query)));
        context.log().addPlanningListener(this::handleMetadata);
        handleMetadata(context.getPlanningMetadata());
        context.loop().scheduleRepeatedly(context.intervalNanos(), () -> {
            // During a step, a timestamp that is far ahead of the clock may have been accepted by the new time.
            if (!context.time().getClockStep().isShared()) {
                gates.forEach(WriteGate::removeObsoleteState);
                replicaTimestamps.forEach(timestamps -> timestamps.removeFutureTimestamps(clock.getWallMicros()));
            }
        });
    }

    void addGate(WriteGate gate) {
        gates.add(gate);
    }

    CoordinatorTimestamps createCoordinatorTimestamps() {
        var timestamps = new CoordinatorTimestamps(context::getPlanningMetadata);
        replicaTimestamps.add(timestamps);
        return timestamps;
    }

    private void recordGap() {
        gap = new Gap(
                context.getNowNanos(),
                context.getPlanningMetadata().getCheckpoint().schema().nextTableId());
    }

    private void handleMetadata(ClusterMetadata metadata) {
        Set<Integer> newMemberIds = metadata.getNodes().stream()
                .filter(node -> node.state() != NodeState.REMOVING)
                .map(NodeInfo::id)
                .collect(Collectors.toSet());
        if (!newMemberIds.containsAll(memberIds)) {
            recordGap();
        }
        memberIds = newMemberIds;
        maxTimestampsByIntent.keySet().retainAll(metadata.getIntents());
        metadata.getIntents().forEach(intent -> maxTimestampsByIntent.computeIfAbsent(intent, this::findMaxTimestamp));
    }

    private long findMaxTimestamp(ChangeIntent intent) {
        long maxMicros = Long.MIN_VALUE;
        for (TableMetadata table : context.getPlanningMetadata().getTables()) {
            for (int index : listInvalidatedIndexes(intent, table)) {
                for (WriteGate gate : gates) {
                    maxMicros = Math.max(maxMicros, gate.getMaxTimestamp(table.id(), index));
                }
                for (CoordinatorTimestamps timestamps : replicaTimestamps) {
                    maxMicros = Math.max(maxMicros, timestamps.getNonMemberMaxMicros(table.id()));
                }
            }
        }
        return maxMicros;
    }

    private List<Integer> listInvalidatedIndexes(ChangeIntent intent, TableMetadata table) {
        return WriteGate.listInvalidatedIndexes(
                intent, WriteGate.getKeyspaceName(table, context.getPlanningMetadata()), table);
    }

    private Report createReport(Query query) {
        ChangeIntent intent = query.intent();
        Long publishedMicros = maxTimestampsByIntent.get(intent);
        // A member with a full disk has not published the intent, and refuses writes instead.
        long maxMicros = publishedMicros == null ? findMaxTimestamp(intent) : publishedMicros;
        for (String address : query.absentAddresses()) {
            for (CoordinatorTimestamps timestamps : replicaTimestamps) {
                maxMicros = Math.max(maxMicros, timestamps.getMaxMicros(address));
            }
        }
        long idleNanos = TimeUnit.MICROSECONDS.toNanos(clock.getWallMicros() - Math.max(0, maxMicros));
        if (gap == null || !isAffectedByGap(intent, gap)) {
            return new Report(idleNanos, maxMicros, null);
        }
        long gapAgeNanos = context.getNowNanos() - gap.endNanos();
        return new Report(Math.min(idleNanos, gapAgeNanos), maxMicros, gapAgeNanos);
    }

    private boolean isAffectedByGap(ChangeIntent intent, Gap latestGap) {
        long endMicros = clock.toWallMicros(latestGap.endNanos());
        // A disk that was rolled back lacks tables that the earlier process wrote.
        return context.getPlanningMetadata().getTables().stream()
                .filter(table -> table.id() < latestGap.nextTableId()
                        || table.gracePolicy().creationMicros() < endMicros)
                .anyMatch(table -> !listInvalidatedIndexes(intent, table).isEmpty());
    }

    /**
     * Completes once all of members, which delay or refuse the writes that intent would invalidate, have confirmed that they
     * coordinated none with a timestamp above maxMicros, and received no such write from absentAddresses. Otherwise fails with {@link ChangeFailedException}.
     */
    CompletableFuture<?> requireNoLaterWrite(
            ChangeIntent intent,
            List<NodeInfo> members,
            List<String> absentAddresses,
            long maxMicros,
            long maxLeadMicros) {

        var query = new Query(context.getClusterId(), intent, absentAddresses);
        return Futures.collect(members.stream()
                .map(member ->
                        queryMember(member, query).thenAccept(report -> checkReport(report, maxMicros, maxLeadMicros)))
                .toList());
    }

    private CompletableFuture<Report> queryMember(NodeInfo member, Query query) {
        return context.callMember(
                        context.getPlanningMetadata(),
                        member.id(),
                        GET_REPORT,
                        query,
                        context.toNanos(IntentCoordinator.MEMBER_TIMEOUT_INTERVALS))
                .exceptionallyCompose(_ -> CompletableFuture.failedFuture(IntentCoordinator.createRefusal(
                        "the request to " + member.address() + " failed or timed out")));
    }

    private void checkReport(Report report, long maxMicros, long maxLeadMicros) {
        long writeMicros = report.maxTimestampMicros();
        if (writeMicros > maxMicros) {
            throw new ChangeFailedException(
                    Reason.UNSAFE,
                    "the change was not applied: it would delete later writes, whose timestamps reach " + writeMicros
                            + ". Stop the writes to the table, and repeat the statement. If there are none, check the"
                            + " clients' clocks. cql.statement_order_tolerance permits an overlap");
        }
        long gapMicros = report.gapAgeNanos() == null
                ? Long.MIN_VALUE
                : clock.toWallMicros(context.getNowNanos() - report.gapAgeNanos()) + maxLeadMicros;
        if (gapMicros > maxMicros) {
            throw new ChangeFailedException(
                    Reason.UNSAFE,
                    "the change was not applied: it could delete later writes, because a node has restarted or left, and"
                            + " the timestamps of its writes may reach " + gapMicros
                            + ". Repeat the statement in " + TimeUnit.MICROSECONDS.toMillis(maxLeadMicros) + " ms");
        }
    }
}
