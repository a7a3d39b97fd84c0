package dev.tutti.cql.driver;

import dev.tutti.cluster.ClusterService;
import dev.tutti.cluster.NodeStatus;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.ColumnMetadata;
import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.cluster.metadata.TypeGraph;
import dev.tutti.cluster.metadata.TypeMetadata;
import dev.tutti.core.runtime.Clock;
import dev.tutti.cql.protocol.SchemaEvent;
import dev.tutti.cql.schema.SchemaCatalog;
import dev.tutti.cql.system.NodeRows;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Turns changes of metadata and liveness into the events for which connections have registered. Subscriptions are
 * thread-safe; changes arrive on the control loop.
 */
public final class EventBroadcaster {
    /** When all nodes are stopped together, each learns of the others within this time, and sends no client away. */
    private static final long DRAIN_ANNOUNCEMENT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    /** The time for a driver to read the node tables on a new control connection. */
    private static final long RETURN_ANNOUNCEMENT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final ClusterService cluster;
    private final Clock clock;
    private final int localNodeId;
    private final Set<EventSubscriber> subscribers = ConcurrentHashMap.newKeySet();

    /** The nodes that clients were told to leave, and that have not served since. */
    private final Set<Integer> drainedNodeIds = ConcurrentHashMap.newKeySet();

    private ClusterMetadata metadata;

    /** The last epoch in which no range moved. */
    private ClusterMetadata settledMetadata;

    /** The nodes that clients should leave. It is empty unless another node serves. */
    private volatile List<NodeInfo> drainingNodes = List.of();

    private volatile Departures departures;

    /** @param clock may be read on any thread */
    public EventBroadcaster(ClusterService cluster, Clock clock) {
        this.cluster = cluster;
        this.clock = clock;
        localNodeId = cluster.getLocalNodeId();
        metadata = cluster.getMetadata();
        settledMetadata = metadata;
        departures = Departures.NONE.advance(metadata, metadata, clock.getMonotonicNanos());
        cluster.addMetadataListener(this::handleMetadataChange);
        cluster.getLiveness().addStatusListener(this::handleStatusChange);
    }

    public void subscribe(EventSubscriber subscriber) {
        if (subscribers.add(subscriber) && subscriber.ignoresDrainingNodes()) {
            subscriber.loop.schedule(RETURN_ANNOUNCEMENT_DELAY_NANOS, () -> announceServingNodes(subscriber));
            subscriber.announceDrainedPeers(listDrainedPeers());
        }
        if (!drainingNodes.isEmpty()) {
            scheduleDrainAnnouncement(subscriber);
        }
        announceDepartures(subscriber);
    }

    private void announceDepartures(EventSubscriber subscriber) {
        Departures current = departures;
        subscriber.announceDepartures(current);
        for (Departures.Departure departure : current.departures()) {
            long remainingNanos = departure.startNanos() + Departures.RETENTION_NANOS - clock.getMonotonicNanos();
            if (remainingNanos >= 0) {
                subscriber.loop.schedule(remainingNanos + 1, () -> subscriber.announceDepartures(departures));
            }
        }
    }

    /** Returns the peers that have not served since clients were told to leave them. Thread-safe. */
    public List<NodeInfo> listDrainedPeers() {
        return cluster.getMetadata().getNodes().stream()
                .filter(node -> node.id() != localNodeId && drainedNodeIds.contains(node.id()))
                .toList();
    }

    /** A driver reconnects to a node that it ignores only after UP, which it misses without a control connection. */
    private void announceServingNodes(EventSubscriber subscriber) {
        cluster.getMetadata().getNodes().stream()
                .filter(node -> hasStatus(node, NodeStatus.SERVING))
                .forEach(node -> subscriber.announceStatusChange(NodeEvent.UP, node));
    }

    public void unsubscribe(EventSubscriber subscriber) {
        subscribers.remove(subscriber);
    }

    /** Returns whether another node accepts clients. Thread-safe. */
    public boolean hasServingPeer() {
        return cluster.getMetadata().getNodes().stream()
                .anyMatch(node -> node.id() != localNodeId && hasStatus(node, NodeStatus.SERVING));
    }

    private boolean hasStatus(NodeInfo node, NodeStatus status) {
        return NodeRows.isAdvertised(node) && cluster.getLiveness().getNodeStatus(node.id()) == status;
    }

    /** A draining node is not announced as DOWN, because gocql would abort its requests and other drivers ignore it. */
    private void handleStatusChange(int nodeId, NodeStatus status) {
        if (status == NodeStatus.SERVING) {
            drainedNodeIds.remove(nodeId);
        }
        NodeInfo node = metadata.getNode(nodeId);
        if (node != null
                && NodeRows.isAdvertised(node)
                && (status == NodeStatus.SERVING || status == NodeStatus.DOWN)) {
            NodeEvent event = status == NodeStatus.SERVING ? NodeEvent.UP : NodeEvent.DOWN;
            broadcast(subscriber -> subscriber.announceStatusChange(event, node));
        }
        updateDrainingNodes();
    }

    private void updateDrainingNodes() {
        List<NodeInfo> nodes = listNodes(NodeStatus.SERVING).isEmpty() ? List.of() : listNodes(NodeStatus.DRAINING);
        if (!nodes.equals(drainingNodes)) {
            drainingNodes = nodes;
            nodes.forEach(node -> drainedNodeIds.add(node.id()));
            broadcast(this::scheduleDrainAnnouncement);
        }
    }

    private List<NodeInfo> listNodes(NodeStatus status) {
        return metadata.getNodes().stream()
                .filter(node -> hasStatus(node, status))
                .toList();
    }

    private void scheduleDrainAnnouncement(EventSubscriber subscriber) {
        subscriber.loop.schedule(DRAIN_ANNOUNCEMENT_DELAY_NANOS, () -> subscriber.announceDrainingNodes(drainingNodes));
    }

    private void handleMetadataChange(ClusterMetadata next) {
        ClusterMetadata previous = metadata;
        metadata = next;
        if (SchemaCatalog.getSchemaEpoch(previous) != SchemaCatalog.getSchemaEpoch(next)) {
            broadcastSchemaChanges(listSchemaObjects(previous), listSchemaObjects(next));
        }
        Departures previousDepartures = departures;
        departures = previousDepartures.advance(previous, next, clock.getMonotonicNanos());
        if (!departures.equals(previousDepartures)) {
            broadcast(this::announceDepartures);
        }
        if (next.countRanges(ReplicaSet::isMoving) == 0) {
            handleSettledRing(next);
        }
    }

    /** Every cutover changes tokens, so drivers are told of a ring change once, when it has ended. */
    private void handleSettledRing(ClusterMetadata next) {
        NodeInfo localNode = next.getNode(localNodeId);
        // The drivers of a departed node find it removed when they move their control connection to another one.
        if (localNode != null) {
            RingDifference difference = RingDifference.compare(settledMetadata, next, localNode);
            broadcast(subscriber -> subscriber.announceRingChange(difference));
        }
        settledMetadata = next;
    }

    private record SchemaObject(SchemaEvent.Target target, String keyspaceName, String name) {}

    /** Maps each keyspace, type and table to a value that differs whenever it or a type within it does. */
    private static Map<SchemaObject, Object> listSchemaObjects(ClusterMetadata metadata) {
        var objects = new LinkedHashMap<SchemaObject, Object>();
        for (KeyspaceMetadata keyspace : metadata.getKeyspaces()) {
            objects.put(new SchemaObject(SchemaEvent.Target.KEYSPACE, keyspace.name(), ""), keyspace.replication());
            var types = new TypeGraph(metadata.getTypes(keyspace.id()));
            for (TypeMetadata type : types.sortByDependency()) {
                objects.put(
                        new SchemaObject(SchemaEvent.Target.TYPE, keyspace.name(), type.name()),
                        List.of(
                                type,
                                types.collectTypes(type.fields().stream()
                                        .map(TypeMetadata.Field::type)
                                        .toList())));
            }
            for (TableMetadata table : metadata.getTables(keyspace.id())) {
                List<TypeMetadata> usedTypes = types.collectTypes(
                        table.columns().stream().map(ColumnMetadata::type).toList());
                objects.put(
                        new SchemaObject(SchemaEvent.Target.TABLE, keyspace.name(), table.name()),
                        List.of(table.uuid(), table.columns(), table.options(), usedTypes));
            }
        }
        return objects;
    }

    private void broadcastSchemaChanges(Map<SchemaObject, Object> previous, Map<SchemaObject, Object> next) {
        next.forEach((object, definition) -> {
            Object previousDefinition = previous.remove(object);
            if (!definition.equals(previousDefinition)) {
                broadcastSchemaEvent(
                        previousDefinition == null ? SchemaEvent.Type.CREATED : SchemaEvent.Type.UPDATED, object);
            }
        });
        List.copyOf(previous.keySet())
                .reversed()
                .forEach(object -> broadcastSchemaEvent(SchemaEvent.Type.DROPPED, object));
    }

    private void broadcastSchemaEvent(SchemaEvent.Type type, SchemaObject object) {
        var event = new SchemaEvent(type, object.target(), object.keyspaceName(), object.name());
        broadcast(subscriber -> subscriber.announceSchemaChange(event));
    }

    /** Runs action on the loop of each subscriber. */
    private void broadcast(Consumer<EventSubscriber> action) {
        subscribers.forEach(subscriber -> subscriber.loop.execute(() -> action.accept(subscriber)));
    }
}
