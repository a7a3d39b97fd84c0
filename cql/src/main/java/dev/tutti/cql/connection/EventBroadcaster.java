package dev.tutti.cql.connection;

import dev.tutti.cluster.NodeStatus;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.Frame;
import dev.tutti.cql.protocol.ResponseWriter;
import dev.tutti.cql.protocol.SchemaEvent;
import dev.tutti.cql.protocol.Wire;
import dev.tutti.cql.schema.Catalog;
import dev.tutti.cql.system.NodeRows;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns changes of metadata and liveness into the events for which connections have registered. Subscriptions are
 * thread-safe; changes arrive on the control loop.
 */
final class EventBroadcaster {
    /** A connection, to be used only on loop. It is control-only until it carries a read or write. postponeClose makes closeIfIdle wait until the driver has acted on the latest event. */
    record Subscriber(
            EventLoop loop,
            ResponseWriter responses,
            BooleanSupplier isControlOnly,
            Runnable postponeClose,
            Runnable closeIfIdle) {}

    private enum EventType {
        TOPOLOGY_CHANGE,
        STATUS_CHANGE,
        SCHEMA_CHANGE
    }

    private final int localNodeId;
    private final int clientPort;
    private final Map<Subscriber, Set<EventType>> typesBySubscriber = new ConcurrentHashMap<>();
    private ClusterMetadata metadata;

    /** The last epoch in which no range moved. */
    private ClusterMetadata settledMetadata;

    EventBroadcaster(ClusterMetadata metadata, int localNodeId, int clientPort) {
        this.localNodeId = localNodeId;
        this.metadata = metadata;
        this.clientPort = clientPort;
        settledMetadata = metadata;
    }

    void subscribe(Subscriber subscriber, List<String> typeNames) {
        Set<EventType> types = EnumSet.noneOf(EventType.class);
        types.addAll(typesBySubscriber.getOrDefault(subscriber, Set.of()));
        for (String name : typeNames) {
            try {
                types.add(EventType.valueOf(name));
            } catch (IllegalArgumentException _) {
                throw CqlException.protocol("Unknown event type " + name);
            }
        }
        typesBySubscriber.put(subscriber, types);
    }

    void unsubscribe(Subscriber subscriber) {
        typesBySubscriber.remove(subscriber);
    }

    /**
     * A draining node is also announced as removed. Drivers ignore DOWN while their connections work, and only a removal
     * makes them finish their requests and then disconnect. They add the node again on UP.
     */
    void handleStatusChange(int nodeId, NodeStatus status) {
        NodeInfo node = metadata.getNode(nodeId);
        if (node != null && NodeRows.isAdvertised(node) && status != NodeStatus.STARTING) {
            broadcastNodeEvent(EventType.STATUS_CHANGE, status == NodeStatus.SERVING ? "UP" : "DOWN", node);
            if (status == NodeStatus.DRAINING) {
                broadcastNodeEvent(EventType.TOPOLOGY_CHANGE, "REMOVED_NODE", node);
            }
        }
    }

    void handleMetadataChange(ClusterMetadata next) {
        ClusterMetadata previous = metadata;
        metadata = next;
        if (Catalog.getSchemaEpoch(previous) != Catalog.getSchemaEpoch(next)) {
            broadcastSchemaChanges(listSchemaObjects(previous), listSchemaObjects(next));
        }
        if (next.countRanges(ReplicaSet::isMoving) == 0) {
            handleSettledRing(next);
        }
    }

    /**
     * A join or departure changes the tokens of other nodes too, and no event makes all drivers read those again. They
     * do so after reconnecting their control connection, which is the one that has registered. The Java driver then
     * rebuilds its ring only if it also finds a node added or removed, so no event may tell it of that node first.
     * If tokens changed among the same nodes, as for a replication factor above 3, one peer is announced as removed, for
     * the driver to find added.
     */
    private void handleSettledRing(ClusterMetadata next) {
        List<Consumer<ByteWriter>> events = Stream.concat(
                        listAddedNodes(next, settledMetadata).map(node -> describeNodeEvent("REMOVED_NODE", node)),
                        listAddedNodes(settledMetadata, next).map(node -> describeNodeEvent("NEW_NODE", node)))
                .toList();
        boolean needsReconnection = !next.computeAdvertisedTokens().equals(settledMetadata.computeAdvertisedTokens());
        settledMetadata = next;
        forEachSubscriber(EventType.TOPOLOGY_CHANGE, subscriber -> {
            if (needsReconnection && subscriber.isControlOnly().getAsBoolean()) {
                if (events.isEmpty()) {
                    announcePeerAsRemoved(subscriber, next);
                }
                subscriber.closeIfIdle().run();
            } else {
                events.forEach(event -> sendEvent(subscriber, EventType.TOPOLOGY_CHANGE, event));
            }
        });
    }

    private void announcePeerAsRemoved(Subscriber subscriber, ClusterMetadata settled) {
        settled.getNodes().stream()
                .filter(node -> node.id() != localNodeId && NodeRows.isAdvertised(node))
                .findFirst()
                .ifPresent(peer ->
                        sendEvent(subscriber, EventType.TOPOLOGY_CHANGE, describeNodeEvent("REMOVED_NODE", peer)));
        subscriber.postponeClose().run();
    }

    /** Returns the nodes that are advertised in second, but not or under another address in first. */
    private static Stream<NodeInfo> listAddedNodes(ClusterMetadata first, ClusterMetadata second) {
        return second.getNodes().stream().filter(NodeRows::isAdvertised).filter(node -> {
            NodeInfo other = first.getNode(node.id());
            return other == null
                    || !NodeRows.isAdvertised(other)
                    || !other.address().equals(node.address());
        });
    }

    private record SchemaObject(
            String keyspaceName, @Nullable String tableName) {}

    /** Maps each keyspace and table to a value that differs whenever its definition does. */
    private static Map<SchemaObject, Object> listSchemaObjects(ClusterMetadata metadata) {
        var objects = new LinkedHashMap<SchemaObject, Object>();
        for (KeyspaceMetadata keyspace : metadata.getKeyspaces()) {
            objects.put(new SchemaObject(keyspace.name(), null), keyspace.replication());
            for (TableMetadata table : metadata.getTables(keyspace.id())) {
                objects.put(
                        new SchemaObject(keyspace.name(), table.name()),
                        List.of(table.uuid(), table.columns(), table.options()));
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
        broadcast(EventType.SCHEMA_CHANGE, new SchemaEvent(type, object.keyspaceName(), object.tableName())::writeTo);
    }

    private void broadcastNodeEvent(EventType type, String change, NodeInfo node) {
        broadcast(type, describeNodeEvent(change, node));
    }

    private Consumer<ByteWriter> describeNodeEvent(String change, NodeInfo node) {
        return output -> {
            Wire.writeString(output, change);
            Wire.writeInet(output, NodeRows.getAddress(node), clientPort);
        };
    }

    private void broadcast(EventType type, Consumer<ByteWriter> detailsWriter) {
        forEachSubscriber(type, subscriber -> sendEvent(subscriber, type, detailsWriter));
    }

    /** Runs action on the loop of each subscriber of type. */
    private void forEachSubscriber(EventType type, Consumer<Subscriber> action) {
        typesBySubscriber.forEach((subscriber, types) -> {
            if (types.contains(type)) {
                subscriber.loop().execute(() -> action.accept(subscriber));
            }
        });
    }

    private static void sendEvent(Subscriber subscriber, EventType type, Consumer<ByteWriter> detailsWriter) {
        if (type == EventType.SCHEMA_CHANGE) {
            subscriber.postponeClose().run();
        }
        subscriber.responses().writeFrame(Frame.EVENT_STREAM_ID, Frame.EVENT, output -> {
            Wire.writeString(output, type.name());
            detailsWriter.accept(output);
        });
    }
}
