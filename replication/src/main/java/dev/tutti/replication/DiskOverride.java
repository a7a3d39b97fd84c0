package dev.tutti.replication;

import dev.tutti.cluster.ClusterMember;
import dev.tutti.cluster.MetadataTrust;
import dev.tutti.cluster.OverrideReport;
import dev.tutti.cluster.metadata.AcceptedDataLoss;
import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.core.runtime.Futures;
import dev.tutti.replication.convergence.UnreadyReplica;
import dev.tutti.replication.convergence.UnreadyReplica.Kind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Runs {@code tutti trust-disk} on one node. It records a possible data loss before that takes effect. Thread-safe.
 *
 * @param shards empty while the node's start waits for an epoch
 */
public record DiskOverride(ClusterMember cluster, List<ShardContext> shards, Mode mode) {
    /** What the operator states. */
    public enum Mode {
        /** The disk is the one with which the node stopped. Nothing that is known to have lost data is overridden. */
        NOT_RESTORED,
        /** The disk may be an old copy, so every override counts as a data loss. */
        ACCEPT_DATA_LOSS,
        /** Only the overrides of what is known to have lost data count as a data loss. */
        BOTH;

        /** @throws IllegalArgumentException if neither is true */
        public static Mode of(boolean isNotRestored, boolean acceptsDataLoss) {
            if (!isNotRestored && !acceptsDataLoss) {
                throw new IllegalArgumentException("trust-disk needs --not-restored, which states that the disk was not"
                        + " restored from an image or a copy, and confirms a restart; or --accept-data-loss, which also"
                        + " gives up what is missing from an old or damaged disk");
            }
            return !acceptsDataLoss ? NOT_RESTORED : isNotRestored ? BOTH : ACCEPT_DATA_LOSS;
        }
    }

    private static final String METADATA = "the node's metadata and votes";

    public CompletableFuture<OverrideReport> run() {
        return collectFromShards(shard -> shard.storageHealth()
                        .recoverDamagedBlocks()
                        .thenApply(_ -> shard.convergence().listUnreadyReplicas()))
                .thenCompose(unready -> cluster.inspectMetadata()
                        .thenCompose(trust -> describeData(unready, Kind.COPIED::equals, false)
                                .map(data -> overrideCopy(unready, trust, data))
                                .orElseGet(() -> overrideAll(unready, trust))));
    }

    /** A copied directory refutes --not-restored, for its votes too. */
    private CompletableFuture<OverrideReport> overrideCopy(
            List<UnreadyReplica> unready, MetadataTrust trust, String data) {
        return mode == Mode.NOT_RESTORED
                ? CompletableFuture.completedFuture(new OverrideReport(
                        List.of(),
                        List.of(data + ": the data directory is a copy, so --not-restored does not apply; start the"
                                + " other replicas, or add --accept-data-loss")))
                : new DiskOverride(cluster, shards, Mode.ACCEPT_DATA_LOSS).overrideAll(unready, trust);
    }

    private CompletableFuture<OverrideReport> overrideAll(List<UnreadyReplica> unready, MetadataTrust trust) {
        Set<UnreadyReplica> permitted = unready.stream()
                .filter(replica -> replica.kind() == Kind.UNCONFIRMED
                        || replica.kind() == Kind.COPIED
                        || (replica.kind() == Kind.INCOMPLETE && mode != Mode.NOT_RESTORED))
                .collect(Collectors.toSet());
        CompletableFuture<?> record = describeData(permitted, this::isAtRisk, isAtRisk(trust))
                .<CompletableFuture<?>>map(data -> cluster.recordDataLoss(
                        "tutti trust-disk",
                        cluster.getControlRpc().getLocalEndpoint().address(),
                        data))
                .orElse(CompletableFuture.completedFuture(null));
        return record.thenCompose(_ -> collectFromShards(
                        shard -> shard.storageHealth().salvagePartitions().thenApply(_ -> List.of())))
                .thenCompose(_ -> cluster.trustVotes(mode != Mode.NOT_RESTORED))
                .thenCompose(_ -> collectFromShards(shard -> CompletableFuture.completedFuture(
                        shard.convergence().overrideReadReadiness(permitted::contains))))
                .thenCompose(overridden -> collectFromShards(shard -> CompletableFuture.completedFuture(
                                shard.convergence().listUnreadyReplicas()))
                        .thenApply(remaining ->
                                new OverrideReport(listChanges(overridden, trust), listWaits(remaining, trust))));
    }

    private boolean isAtRisk(Kind kind) {
        return kind != Kind.UNCONFIRMED || mode == Mode.ACCEPT_DATA_LOSS;
    }

    private boolean isAtRisk(MetadataTrust trust) {
        return mode == Mode.ACCEPT_DATA_LOSS
                ? trust != MetadataTrust.CONFIRMED
                : mode == Mode.BOTH && trust == MetadataTrust.INCOMPLETE;
    }

    private List<String> listChanges(List<UnreadyReplica> overridden, MetadataTrust trust) {
        var changes = new ArrayList<String>();
        describeData(overridden, kind -> !isAtRisk(kind), trust == MetadataTrust.UNCONFIRMED && !isAtRisk(trust))
                .ifPresent(data -> changes.add("confirmed the restart of " + data));
        describeData(overridden, this::isAtRisk, isAtRisk(trust))
                .ifPresent(data -> changes.add("accepted the loss of data in " + data));
        if (shards.isEmpty()) {
            changes.add("has not started, so its data is not trusted yet; repeat the command if its ranges stay"
                    + " unready after the start");
        }
        return changes;
    }

    private List<String> listWaits(List<UnreadyReplica> remaining, MetadataTrust trust) {
        boolean needsAcceptance = mode == Mode.NOT_RESTORED;
        // A replica whose state changed after the record was written is not overridden.
        Predicate<Kind> needsRepeat = kind -> kind == Kind.UNCONFIRMED || (kind == Kind.INCOMPLETE && !needsAcceptance);
        return Stream.of(
                        describeData(
                                        remaining,
                                        kind -> needsAcceptance && kind == Kind.INCOMPLETE,
                                        needsAcceptance && trust == MetadataTrust.INCOMPLETE)
                                .map(data -> data + ": the disk has lost data that no running node can supply; add"
                                        + " --accept-data-loss to give it up"),
                        describeData(remaining, Kind.REBUILDING::equals, false)
                                .map(data -> data + ": the rebuild continues, because another replica may have the"
                                        + " data; `tutti status` names any node that must be started or replaced"),
                        describeData(remaining, needsRepeat, false)
                                .map(data -> data + ": the state changed meanwhile; repeat the command"))
                .flatMap(Optional::stream)
                .toList();
    }

    private Optional<String> describeData(
            Collection<UnreadyReplica> replicas, Predicate<Kind> filter, boolean includesMetadata) {
        var rangesByKeyspace = new TreeMap<String, BitSet>();
        for (UnreadyReplica replica : replicas) {
            KeyspaceMetadata keyspace = cluster.getMetadata().getKeyspace(replica.keyspaceId());
            if (keyspace != null && filter.test(replica.kind())) {
                rangesByKeyspace
                        .computeIfAbsent(keyspace.name(), _ -> new BitSet())
                        .set(replica.range());
            }
        }
        return rangesByKeyspace.isEmpty()
                ? Optional.of(METADATA).filter(_ -> includesMetadata)
                : Optional.of(AcceptedDataLoss.describeRanges(rangesByKeyspace)
                        + (includesMetadata ? ", and " + METADATA : ""));
    }

    private CompletableFuture<List<UnreadyReplica>> collectFromShards(
            Function<ShardContext, CompletableFuture<List<UnreadyReplica>>> operation) {
        return Futures.collect(shards.stream()
                        .map(shard -> Futures.callOn(shard.loop(), () -> operation.apply(shard)))
                        .toList())
                .thenApply(lists -> lists.stream().flatMap(List::stream).toList());
    }
}
