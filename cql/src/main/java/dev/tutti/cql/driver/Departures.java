package dev.tutti.cql.driver;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.metadata.NodeState;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * The running nodes that a decommission takes out of the ring. Most drivers abort their requests to a node that is missing
 * from the node tables. So such a node stays there as a draining one for a while after it has left.
 *
 * @param leavingNodes the members that any epoch can take out of the node tables
 */
record Departures(List<NodeInfo> leavingNodes, List<Departure> departures) {
    static final Departures NONE = new Departures(List.of(), List.of());

    /** A driver stops selecting a draining node within 3 s, and the last request that it has sent ends 4 s later. */
    static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(10);

    record Departure(NodeInfo node, long startNanos) {}

    /** Returns the state after the change of the metadata from previous to next. */
    Departures advance(ClusterMetadata previous, ClusterMetadata next, long nowNanos) {
        Stream<Departure> newDepartures = previous.getNodes().stream()
                .filter(node ->
                        next.getNode(node.id()) == null && (node.state() == NodeState.NORMAL || isLeaving(node)))
                .map(node -> new Departure(node, nowNanos));
        return new Departures(
                next.getNodes().stream().filter(Departures::isLeaving).toList(),
                Stream.concat(listRecentDepartures(nowNanos), newDepartures).toList());
    }

    /** A cancelled decommission makes a node JOINING. A cancelled join makes it LEAVING, but no driver knows that node. */
    private static boolean isLeaving(NodeInfo node) {
        return node.state() == (node.isMoveCancelled() ? NodeState.JOINING : NodeState.LEAVING);
    }

    List<NodeInfo> listDepartedNodes(long nowNanos) {
        return listRecentDepartures(nowNanos).map(Departure::node).toList();
    }

    private Stream<Departure> listRecentDepartures(long nowNanos) {
        return departures.stream().filter(departure -> nowNanos - departure.startNanos() < RETENTION_NANOS);
    }
}
