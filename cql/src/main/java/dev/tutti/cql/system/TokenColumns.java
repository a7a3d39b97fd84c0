package dev.tutti.cql.system;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.metadata.RangeTable;
import dev.tutti.cql.types.CollectionType;
import dev.tutti.cql.types.NativeType;
import dev.tutti.cql.types.Values;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The encoded tokens column of every node, for each {@link RingView}. Encoding up to three tokens per range takes
 * milliseconds, so the epochs that have the same ring and nodes share one instance. Immutable.
 */
final class TokenColumns {
    private static final CollectionType TOKEN_SET = CollectionType.setOf(NativeType.TEXT);
    static final byte[] EMPTY_COLUMN = TOKEN_SET.join(List.of());

    private final RangeTable<int[]> ring;
    private final List<Integer> nodeIds;
    private final Map<Integer, byte[]> advertisedColumns;
    private final Map<Integer, byte[]> perRangeColumns;

    TokenColumns(ClusterMetadata metadata) {
        ring = metadata.getCheckpoint().topology().settledRing();
        nodeIds = listNodeIds(metadata);
        advertisedColumns = encodeColumns(metadata.computeAdvertisedTokens());
        perRangeColumns = encodeColumns(metadata.computeTokensPerRange());
    }

    boolean isValidAt(ClusterMetadata metadata) {
        return ring.equals(metadata.getCheckpoint().topology().settledRing()) && nodeIds.equals(listNodeIds(metadata));
    }

    /** Returns null if the node has no token. */
    byte @Nullable [] findColumn(int nodeId, RingView view) {
        return (view.hasTokensPerRange() ? perRangeColumns : advertisedColumns).get(nodeId);
    }

    /** Returns one token that owns almost nothing, since drivers ignore the row of a peer without tokens. */
    static byte[] createPlaceholderColumn(int nodeId) {
        return TOKEN_SET.join(List.of(Values.ofText(Long.toString(Long.MIN_VALUE + 1 + nodeId))));
    }

    private static List<Integer> listNodeIds(ClusterMetadata metadata) {
        return metadata.getNodes().stream().map(NodeInfo::id).toList();
    }

    private static Map<Integer, byte[]> encodeColumns(Map<Integer, List<Long>> tokensByNodeId) {
        var columns = new HashMap<Integer, byte[]>();
        tokensByNodeId.forEach((nodeId, tokens) -> {
            if (!tokens.isEmpty()) {
                columns.put(
                        nodeId,
                        TOKEN_SET.join(tokens.stream()
                                .map(token -> Values.ofText(token.toString()))
                                .toList()));
            }
        });
        return columns;
    }
}
