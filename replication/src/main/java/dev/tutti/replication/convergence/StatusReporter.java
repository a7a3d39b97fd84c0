package dev.tutti.replication.convergence;

import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.replication.convergence.ConvergenceStatus.Counters;
import dev.tutti.replication.convergence.ConvergenceStatus.LaggingPeer;
import dev.tutti.replication.convergence.ConvergenceStatus.Move;
import dev.tutti.replication.convergence.ConvergenceStatus.UnavailableRanges;
import dev.tutti.replication.convergence.ConvergenceStatus.UnreadyRanges;
import dev.tutti.replication.convergence.pull.PullScheduler;
import dev.tutti.replication.convergence.recovery.DiskMarkerChecks;
import dev.tutti.replication.convergence.recovery.ReadinessRules;
import dev.tutti.replication.convergence.recovery.ReplicaEligibility;
import dev.tutti.replication.convergence.state.ConvergenceContext;
import dev.tutti.replication.convergence.state.KeyspaceReplicas;
import dev.tutti.replication.convergence.state.RangeReplica;
import dev.tutti.replication.convergence.state.ReplicaState;
import dev.tutti.replication.convergence.state.ReplicaState.Phase;
import dev.tutti.replication.convergence.state.ReplicaState.Step;
import dev.tutti.replication.convergence.state.ReplicaTable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Describes a shard's convergence state for operators. Confined to the shard's event loop. */
record StatusReporter(
        ConvergenceContext context,
        ReplicaTable table,
        PullScheduler pulls,
        DiskMarkerChecks markerChecks,
        ReplicaEligibility eligibility) {
    ConvergenceStatus createStatus(LagTally lag, Counters counters) {
        // A node that has reached no peer since its start has no cluster time, and would report a lag of zero.
        long nowMicros = context.closedTimestampClock().isSet()
                ? context.closedTimestampClock().getMicros()
                : context.loop().getClock().getWallMicros();
        long minWatermark = table.getReplicas().isEmpty() ? nowMicros : table.getMinDurableWatermark();
        var unreadyRanges = new ArrayList<UnreadyRanges>();
        var moves = new ArrayList<Move>();
        var catchUps = new ArrayList<Move>();
        for (KeyspaceMetadata definition : context.getMetadata().getKeyspaces()) {
            KeyspaceReplicas keyspace = table.getKeyspace(definition.id());
            if (keyspace != null) {
                unreadyRanges.addAll(listUnreadyRanges(keyspace, definition.name(), lag));
                pulls.getBootstrapProgress()
                        .describeProgress(definition.id(), definition.name(), context.getNowNanos())
                        .ifPresent(moves::add);
                pulls.getCatchUpProgress()
                        .describeProgress(definition.id(), definition.name(), context.getNowNanos())
                        // A new keyspace has a backlog until its first rounds, although nothing was missed.
                        .filter(_ -> computeLagMillis(keyspace, nowMicros) > getMinLagMillis())
                        .ifPresent(catchUps::add);
            }
        }
        return new ConvergenceStatus(
                context.getMetadata().getEpoch(),
                table.getReplicas().size(),
                table.getKeyspaces().stream()
                        .mapToInt(keyspace -> keyspace.countUncovered(table.getNodeId()))
                        .sum(),
                minWatermark == Convergence.NO_WATERMARK
                        ? minWatermark
                        : context.closedTimestampClock().toWallMicros(minWatermark),
                table.getKeyspaces().stream()
                        .mapToLong(keyspace -> computeLagMillis(keyspace, nowMicros))
                        .max()
                        .orElse(0),
                listLaggingPeers(lag, nowMicros),
                unreadyRanges,
                table.getKeyspaces().stream()
                        .filter(keyspace -> !keyspace.areAllReady())
                        .map(this::findUnavailableRanges)
                        .toList(),
                moves,
                catchUps,
                counters);
    }

    private long computeLagMillis(KeyspaceReplicas keyspace, long nowMicros) {
        long minWatermark = keyspace.getMinDurableWatermark();
        KeyspaceMetadata definition = context.getMetadata().getKeyspace(keyspace.keyspaceId);
        if (minWatermark == Convergence.NO_WATERMARK && definition != null) {
            // A copy that is new in a range has not learned its watermark yet. The older copies report the lag.
            minWatermark = keyspace.getReplicas().stream()
                    .filter(replica -> replica.getAdmissionEpoch() == definition.creationEpoch()
                            || keyspace.getDurableWatermark(replica.range) != Convergence.NO_WATERMARK)
                    .mapToLong(replica -> keyspace.getDurableWatermark(replica.range))
                    .min()
                    .orElse(nowMicros);
        }
        return computeLagMillis(minWatermark, context.getMetadata().getTables(keyspace.keyspaceId), nowMicros);
    }

    private long computeLagMillis(long hlcTime, long nowMicros) {
        return computeLagMillis(hlcTime, context.getMetadata().getTables(), nowMicros);
    }

    /** A range that has no watermark yet lags since the first of its tables was created. */
    private long computeLagMillis(long hlcTime, List<TableMetadata> tables, long nowMicros) {
        long firstTableMicros = tables.stream()
                .mapToLong(definition -> definition.gracePolicy().creationMicros()
                        - context.closedTimestampClock().getLagMicros())
                .min()
                .orElse(nowMicros);
        return TimeUnit.MICROSECONDS.toMillis(Math.max(0, nowMicros - Math.max(hlcTime, firstTableMicros)));
    }

    private List<LaggingPeer> listLaggingPeers(LagTally lag, long nowMicros) {
        var laggingPeers = new ArrayList<LaggingPeer>();
        lag.getWatermarksByPeer().forEach((peer, hlcTimes) -> {
            if (computeLagMillis(hlcTimes.getMin(), nowMicros) > getMinLagMillis()) {
                laggingPeers.add(new LaggingPeer(
                        peer.endpoint.address(),
                        peer.endpoint.shard(),
                        (int) hlcTimes.getCount(),
                        computeLagMillis(hlcTimes.getMin(), nowMicros),
                        peer.getLastFailure()));
            }
        });
        return laggingPeers;
    }

    private UnavailableRanges findUnavailableRanges(KeyspaceReplicas keyspace) {
        var ranges = new UnavailableRanges(keyspace.keyspaceId, new BitSet(), new BitSet(), new BitSet());
        for (RangeReplica replica : keyspace.getReplicas()) {
            ranges.unreadable().set(replica.range, !eligibility.canRead(replica));
            ranges.readableWithAllPeers().set(replica.range, eligibility.canReadWithAllPeers(replica));
            ranges.unwritable().set(replica.range, !eligibility.canAcknowledge(keyspace.keyspaceId, replica.range));
        }
        return ranges;
    }

    private long getMinLagMillis() {
        return TimeUnit.MICROSECONDS.toMillis(context.settings().getLagThresholdMicros());
    }

    /** Describes the ranges of each state by the first of them, so that the cost does not follow their number. */
    private List<UnreadyRanges> listUnreadyRanges(KeyspaceReplicas keyspace, String keyspaceName, LagTally lag) {
        var countsByReason = new TreeMap<String, Integer>();
        for (ReplicaState state : ReplicaState.ALL) {
            int count = keyspace.countReplicas(state::equals);
            if (count > 0
                    && state != ReplicaState.READY
                    && (state.getPhase() != Phase.BOOTSTRAPPING || state.getStep() == Step.DISCARD)) {
                keyspace.streamUnreadyReplicas(state)
                        .filter(replica -> replica.getState() == state
                                && eligibility.getReadReadiness(replica) != ReadReadiness.READY)
                        .findFirst()
                        .ifPresent(replica ->
                                countsByReason.merge(describeUnreadiness(replica, lag), count, Integer::sum));
            }
        }
        return countsByReason.entrySet().stream()
                .map(entry -> new UnreadyRanges(keyspaceName, entry.getValue(), entry.getKey()))
                .toList();
    }

    private String describeUnreadiness(RangeReplica replica, LagTally lag) {
        String reason = switch (replica.getState()) {
            case UNCONFIRMED -> "restarted, and neither the marker nor all other replicas have confirmed the disk yet";
            case PROVISIONAL ->
                eligibility.getReadReadiness(replica) == ReadReadiness.PROVISIONAL
                        ? "restarted with a proven disk, so they answer when a quorum needs them"
                        : "restarted, and the marker counts once the disk is checked by "
                                + String.join(", ", markerChecks.listAwaitedAddresses())
                                + " (stop a node whose start hangs)";
            case REBUILD_PROVISIONAL ->
                "rebuilt from the replicas that count toward quorums, so they answer when a quorum needs them";
            case BOOTSTRAP_DISCARDING -> "discarding obsolete data before a fill";
            default ->
                (replica.getLinks().isEmpty() ? "the only copy is lost, because " : "rebuilding, because ")
                        + replica.getRebuildCause();
        };
        if (eligibility.canReadWithAllPeers(replica)) {
            reason += "; they answer reads only together with all other replicas";
        }
        if (eligibility.mayBeInObsoleteReplicaSet(replica)) {
            reason += "; the metadata acceptors have not confirmed the epoch";
        }
        if (eligibility.rollbacks().hasPendingHandover(replica)) {
            reason += "; another replica must first store this disk's latest writes";
        }
        if (ReadinessRules.lacksOldRowsOfPeer(replica)) {
            reason +=
                    "; this copy is empty, so `tutti trust-disk --accept-data-loss` applies only to the other rebuilding replica";
        }
        if (ReadinessRules.hasOnlyUnmergedSources(replica)) {
            reason +=
                    "; the other replicas may lack rows that this one has, so run `tutti trust-disk --accept-data-loss`"
                            + " on it to merge them, or replace it to give them up";
        }
        if (replica.getState() == ReplicaState.UNCONFIRMED
                && context.storageHealth().isDiskFull()) {
            reason += "; the disk is too full to pull them, so add space or nodes, or " + describeOverride();
        }
        List<String> unreachable = table.getPeers().stream()
                .filter(peer -> !peer.isReachable() && !peer.isDeclaredDead())
                .map(peer -> peer.endpoint.address())
                .distinct()
                .toList();
        if (unreachable.isEmpty() || replica.getLinks().isEmpty()) {
            return reason;
        }
        reason += "; waiting for " + String.join(", ", unreachable);
        if (!eligibility.canRead(replica) && lag.lacksQuorum(replica.keyspace)) {
            reason += "; there is no quorum until then";
            reason += replica.getPhase() == Phase.WHOLE ? ". If they cannot start, " + describeOverride() : "";
        }
        return reason;
    }

    private String describeOverride() {
        return eligibility.isUnconfirmedCopy()
                ? "run `tutti trust-disk --accept-data-loss`, since the data directory is a copy"
                : "run `tutti trust-disk --not-restored` if the disk is no old copy";
    }
}
