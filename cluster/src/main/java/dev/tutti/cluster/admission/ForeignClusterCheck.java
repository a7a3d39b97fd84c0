package dev.tutti.cluster.admission;

import dev.tutti.cluster.MembershipException;
import dev.tutti.cluster.StartKind;
import dev.tutti.cluster.gossip.Gossiper;
import dev.tutti.cluster.log.MemberContext;
import dev.tutti.cluster.metadata.ClusterIdentity;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.RpcMethod;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops the members of a second cluster that seeds founded after they lost their disks, if it has only its sole seed or no
 * keyspace. Any other node only warns of a probe from another
 * cluster, whose sender may be a leftover. Confined to the control loop.
 */
public final class ForeignClusterCheck implements Gossiper.ForeignClusterListener {
    private static final Logger LOGGER = LoggerFactory.getLogger(ForeignClusterCheck.class);

    /** Tells a seed that is no member of the sender's cluster that this cluster exists. The answer is whether it stops. */
    private static final RpcMethod<ClusterIdentity, Boolean> PROBE_SEED =
            new RpcMethod<>("cluster.probeSeed", ClusterIdentity.class, Boolean.class);

    private final MemberContext context;
    private final List<String> seeds;
    private final StartKind startKind;
    private final Consumer<MembershipException> stopListener;
    private final Set<String> reportedAddresses = new HashSet<>();

    public ForeignClusterCheck(
            MemberContext context,
            List<String> seeds,
            StartKind startKind,
            Consumer<MembershipException> stopListener) {
        this.context = context;
        this.seeds = seeds;
        this.startKind = startKind;
        this.stopListener = stopListener;
    }

    /** Gossip probes only members, but a seed that has left founds a cluster too once its disk is emptied. */
    public void startSeedProbes() {
        context.rpc()
                .register(
                        PROBE_SEED,
                        (sender, identity) ->
                                CompletableFuture.completedFuture(handleSeedProbe(sender.address(), identity)));
        context.loop().scheduleRepeatedly(context.intervalNanos(), this::probeFormerSeeds);
    }

    private void probeFormerSeeds() {
        ClusterMetadata metadata = context.getMetadata();
        if (metadata.getAcceptorIds().contains(context.localNodeId())) {
            for (String seed : seeds) {
                if (metadata.getNodeByAddress(seed) == null) {
                    var _ = context.rpc()
                            .call(
                                    Endpoint.ofControl(seed),
                                    PROBE_SEED,
                                    metadata.getIdentity(),
                                    context.intervalNanos());
                }
            }
        }
    }

    private boolean handleSeedProbe(String senderAddress, ClusterIdentity sender) {
        // Any cluster can name this address as a seed, so only the founding times show which one is older.
        ClusterIdentity identity = context.getMetadata().getIdentity();
        boolean mustStop = isUnused()
                && identity.name().equals(sender.name())
                && identity.foundingMicros() > sender.foundingMicros();
        if (mustStop) {
            stopListener.accept(new MembershipException(describeSecondCluster(senderAddress)
                    + " that names this address as a seed; empty the data directory and start with --seeds "
                    + senderAddress + ", or with another cluster_name for a separate cluster"));
        }
        return mustStop;
    }

    @Override
    public void handleForeignCluster(String senderAddress, @Nullable String clusterName, long foundingMicros) {
        if (isLaterClusterOfSameName(clusterName, foundingMicros) && (isUnused() || isSoleFounder())) {
            stopListener.accept(new MembershipException(describeSecondCluster(senderAddress)
                    + " with a member at this address; empty the data directory and start"
                    + " with --replace and --seeds " + senderAddress
                    + ", or stop that node if its cluster is obsolete"));
        } else if (reportedAddresses.add(senderAddress)) {
            LOGGER.warn(
                    "Refusing {}, which belongs to another cluster (clusterName={}) with a member at this address",
                    senderAddress,
                    clusterName);
        }
    }

    private boolean isLaterClusterOfSameName(@Nullable String clusterName, long foundingMicros) {
        ClusterIdentity identity = context.getMetadata().getIdentity();
        // The start that founded the cluster is later than the other founding, even if its clock says otherwise.
        boolean isYounger = startKind == StartKind.FOUNDED || identity.foundingMicros() > foundingMicros;
        return isYounger && (clusterName == null || clusterName.equals(identity.name()));
    }

    private boolean isUnused() {
        return context.getMetadata().getKeyspaces().isEmpty();
    }

    private String describeSecondCluster(String senderAddress) {
        return "this node " + (startKind == StartKind.JOINED ? "joined" : "founded") + " a new cluster, but "
                + senderAddress + " belongs to an existing one";
    }

    /** Other seeds excuse only the start that founded the cluster, in which all of them have reported empty disks. */
    private boolean isSoleFounder() {
        String address = context.rpc().getLocalEndpoint().address();
        return (seeds.stream().allMatch(address::equals) || startKind != StartKind.FOUNDED)
                && context.getMetadata().getNodes().stream().allMatch(node -> node.incarnationEpoch() == 1);
    }
}
