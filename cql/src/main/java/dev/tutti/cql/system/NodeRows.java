package dev.tutti.cql.system;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.metadata.NodeState;
import dev.tutti.cql.protocol.ProtocolVersion;
import dev.tutti.cql.types.Values;
import java.net.InetAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows of system.local, system.peers and system.peers_v2 at one epoch. */
public final class NodeRows {
    private final ClusterMetadata metadata;
    private final RingView view;
    private final byte[] port;
    private final byte[] schemaVersion;
    private final TokenColumns tokens;

    NodeRows(ClusterMetadata metadata, TokenColumns tokens, int clientPort, RingView view) {
        this.view = view;
        this.metadata = metadata;
        port = Values.ofInt(clientPort);
        schemaVersion = Values.ofUuid(metadata.getSchemaVersion());
        this.tokens = tokens;
    }

    /** Returns whether drivers are told of the node. They learn of a joining one once its tokens are final. */
    public static boolean isAdvertised(NodeInfo node) {
        return node.state() != NodeState.ADMITTED && node.state() != NodeState.JOINING;
    }

    public static InetAddress getAddress(NodeInfo node) {
        return InetAddress.ofLiteral(node.address());
    }

    /** Returns the IPv4 address that identifies a node's alias. It lies in 0.0.0.0/8, where no host can be. */
    public static byte[] getAliasAddress(int nodeId) {
        return Values.ofInt(nodeId);
    }

    Stream<Map<String, byte[]>> createLocalRows(int localNodeId) {
        return streamNodes().filter(node -> node.id() == localNodeId).map(node -> {
            Map<String, byte[]> row = createRow(node);
            row.put("key", Values.ofText("local"));
            row.put("bootstrapped", Values.ofText(isAdvertised(node) ? "COMPLETED" : "IN_PROGRESS"));
            row.put("cluster_name", Values.ofText(metadata.getIdentity().name()));
            row.put("cql_version", Values.ofText(SystemTables.CQL_VERSION));
            row.put("native_protocol_version", Values.ofText(String.valueOf(ProtocolVersion.V4.getNumber())));
            row.put("partitioner", Values.ofText("org.apache.cassandra.dht.Murmur3Partitioner"));
            return row;
        });
    }

    /** Omits nodes without tokens, for which drivers would log a warning. */
    Stream<Map<String, byte[]>> createPeerRows(int localNodeId) {
        List<NodeInfo> nodes = streamNodes()
                .filter(node -> (isAdvertised(node) || view.isRetained(node.id())) && findTokens(node) != null)
                .toList();
        return Stream.concat(
                nodes.stream().filter(node -> node.id() != localNodeId).map(this::createRow),
                nodes.stream()
                        .filter(node -> view.aliasedNodeIds().contains(node.id()))
                        .map(this::createAliasRow));
    }

    /** A member that has taken the address of a retained node replaces it. */
    private Stream<NodeInfo> streamNodes() {
        return Stream.concat(
                metadata.getNodes().stream(),
                view.retainedNodes().stream()
                        .filter(node -> metadata.getNodes().stream()
                                .noneMatch(member -> member.id() == node.id()
                                        || member.address().equals(node.address()))));
    }

    private byte @Nullable [] findTokens(NodeInfo node) {
        byte[] column = tokens.findColumn(node.id(), view);
        return column == null && view.isRetained(node.id()) ? TokenColumns.createPlaceholderColumn(node.id()) : column;
    }

    private Map<String, byte[]> createAliasRow(NodeInfo node) {
        Map<String, byte[]> row = createRow(node);
        row.put("peer", getAliasAddress(node.id()));
        row.put("host_id", Values.ofUuid(new UUID(0, node.id())));
        return row;
    }

    /**
     * Returns the columns of all three tables. Every node shows the local schema version: a schema statement returns
     * only when live nodes have its epoch, and some drivers would otherwise wait for nodes that are down.
     */
    private Map<String, byte[]> createRow(NodeInfo node) {
        var row = new HashMap<String, byte[]>();
        byte[] address = getAddress(node).getAddress();
        Stream.of("peer", "rpc_address", "native_address", "broadcast_address", "listen_address")
                .forEach(name -> row.put(name, address));
        // Drivers use the internode ports only to identify nodes, so the client port stands in for them.
        Stream.of("peer_port", "rpc_port", "native_port", "broadcast_port", "listen_port")
                .forEach(name -> row.put(name, port));
        row.put("host_id", Values.ofUuid(node.hostId()));
        String suffix = view.remoteNodeIds().contains(node.id()) ? "-draining" : "";
        row.put("data_center", Values.ofText(metadata.getIdentity().dataCenter() + suffix));
        row.put("rack", Values.ofText(node.rack() + (view.renamedRackNodeIds().contains(node.id()) ? "-refresh" : "")));
        row.put("release_version", Values.ofText(SystemTables.RELEASE_VERSION));
        row.put("schema_version", schemaVersion);
        row.put("tokens", Objects.requireNonNullElse(findTokens(node), TokenColumns.EMPTY_COLUMN));
        return row;
    }
}
