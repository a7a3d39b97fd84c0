package dev.tutti.cluster.admission;

import dev.tutti.cluster.MembershipException;
import dev.tutti.cluster.StartKind;
import dev.tutti.cluster.gossip.Gossiper;
import dev.tutti.cluster.log.MemberContext;
import dev.tutti.cluster.metadata.ClusterIdentity;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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

    @Override
    public void handleForeignCluster(String senderAddress, @Nullable String clusterName, long foundingMicros) {
        ClusterIdentity identity = context.getMetadata().getIdentity();
        // The start that founded the cluster is later than the other founding, even if its clock says otherwise.
        boolean isYounger = startKind == StartKind.FOUNDED || identity.foundingMicros() > foundingMicros;
        boolean isUnused = context.getMetadata().getKeyspaces().isEmpty();
        if (isYounger
                && (isUnused || isSoleFounder())
                && (clusterName == null || clusterName.equals(identity.name()))) {
            stopListener.accept(new MembershipException("this node "
                    + (startKind == StartKind.JOINED ? "joined" : "founded") + " a new cluster, but " + senderAddress
                    + " belongs to an existing one with a member at this address; empty the data directory and start"
                    + " with --replace and --seeds " + senderAddress
                    + ", or stop that node if its cluster is obsolete"));
        } else if (reportedAddresses.add(senderAddress)) {
            LOGGER.warn(
                    "Refusing {}, which belongs to another cluster (clusterName={}) with a member at this address",
                    senderAddress,
                    clusterName);
        }
    }

    /** Other seeds excuse only the start that founded the cluster, in which all of them have reported empty disks. */
    private boolean isSoleFounder() {
        String address = context.rpc().getLocalEndpoint().address();
        return (seeds.stream().allMatch(address::equals) || startKind != StartKind.FOUNDED)
                && context.getMetadata().getNodes().stream().allMatch(node -> node.incarnationEpoch() == 1);
    }
}
