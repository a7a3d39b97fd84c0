package dev.tutti.cluster.gossip;

import dev.tutti.cluster.log.MemberContext;
import dev.tutti.core.runtime.Rpc;
import java.util.function.Consumer;

/** Lets a node without metadata notice a cluster that has a member at its address. */
public final class ForeignProbes {
    private ForeignProbes() {}

    /** Refuses all probes until gossip starts, and tells senderListener the senders of a cluster with that name. */
    public static void register(Rpc rpc, String clusterName, Consumer<String> senderListener) {
        rpc.register(GossipProtocol.PING, (sender, ping) -> {
            if (clusterName.equals(ping.clusterName())) {
                senderListener.accept(sender.address());
            }
            return MemberContext.refuse("the node is not a member");
        });
    }
}
