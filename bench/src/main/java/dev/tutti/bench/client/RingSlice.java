package dev.tutti.bench.client;

import com.datastax.oss.driver.api.core.metadata.Node;
import com.datastax.oss.driver.api.core.metadata.TokenMap;
import com.datastax.oss.driver.internal.core.metadata.token.Murmur3Token;
import com.datastax.oss.driver.internal.core.metadata.token.Murmur3TokenFactory;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * One of {@code count} equal parts of the Murmur3 token ring. A generator that keeps its keys in one slice needs only
 * that slice's replicas as coordinators, so its cost per request and its connection count do not grow with the cluster.
 */
public record RingSlice(int index, int count) {
    public static final RingSlice WHOLE_RING = new RingSlice(0, 1);

    private static final int MAX_COUNT = 4096;

    /** A token range between two samples is missed, which costs its requests one hop. */
    private static final int SAMPLED_TOKEN_COUNT = 4096;

    private static final Murmur3TokenFactory TOKEN_FACTORY = new Murmur3TokenFactory();

    public RingSlice {
        if (count < 1 || count > MAX_COUNT || index < 0 || index >= count) {
            throw new IllegalArgumentException(
                    "a ring slice needs 0 <= index=%d < count=%d <= %d".formatted(index, count, MAX_COUNT));
        }
    }

    /** Returns whether the token of a {@code bigint} partition key lies in this slice. */
    public boolean containsKey(long partitionKey) {
        return count == 1 || Math.unsignedMultiplyHigh(computeToken(partitionKey) ^ Long.MIN_VALUE, count) == index;
    }

    /** Returns the Murmur3 token of a {@code bigint} partition key. */
    public static long computeToken(long partitionKey) {
        var token = (Murmur3Token)
                TOKEN_FACTORY.hash(ByteBuffer.allocate(Long.BYTES).putLong(0, partitionKey));
        return token.getValue();
    }

    /** Returns the host ids of the nodes that replicate some of this slice in {@code keyspace}. */
    Set<UUID> findReplicaIds(TokenMap tokenMap, String keyspace) {
        long tokenStep = Long.divideUnsigned(-1L, (long) count * SAMPLED_TOKEN_COUNT);
        long firstToken = Long.MIN_VALUE + tokenStep * SAMPLED_TOKEN_COUNT * index + tokenStep / 2;
        return IntStream.range(0, SAMPLED_TOKEN_COUNT)
                .mapToObj(sample -> tokenMap.parse(Long.toString(firstToken + tokenStep * sample)))
                .flatMap(token -> tokenMap.getReplicas(keyspace, token).stream())
                .map(Node::getHostId)
                .filter(Objects::nonNull)
                .collect(Collectors.toUnmodifiableSet());
    }
}
