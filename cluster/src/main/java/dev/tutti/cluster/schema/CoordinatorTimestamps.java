package dev.tutti.cluster.schema;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.GracePolicy;
import dev.tutti.cluster.metadata.NodeInfo;
import java.lang.invoke.VarHandle;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * The highest timestamp of the writes that one shard has received from each coordinator. A {@link WriteSurvey} reads it in
 * place of the {@link WriteGate}s of a member that does not answer. It also stands in for the gates of a node that has
 * left, which coordinates writes until its clients have drained. Only the shard's loop may call {@link #admitWrite}.
 */
public final class CoordinatorTimestamps {
    private final Map<String, AtomicLong> maxMicrosByAddress = new ConcurrentHashMap<>();

    private final Map<Integer, AtomicLong> nonMemberMaxMicrosByTableId = new ConcurrentHashMap<>();
    private final Supplier<ClusterMetadata> metadataSupplier;
    private long memberEpoch = -1;
    private Set<String> memberAddresses = Set.of();

    public CoordinatorTimestamps(Supplier<ClusterMetadata> metadataSupplier) {
        this.metadataSupplier = metadataSupplier;
    }

    /** Records a write before it is stored. Returns false if it must be refused, because a survey may have missed it. */
    public boolean admitWrite(String coordinatorAddress, int tableId, long timestampMicros) {
        raiseTimestamp(maxMicrosByAddress, coordinatorAddress, timestampMicros);
        if (isMember(coordinatorAddress)) {
            return true;
        }
        raiseTimestamp(nonMemberMaxMicrosByTableId, tableId, timestampMicros);
        // Either this write sees an intent, or the control loop sees timestampMicros when it publishes that intent.
        VarHandle.fullFence();
        return metadataSupplier.get().getIntents().isEmpty();
    }

    private boolean isMember(String address) {
        ClusterMetadata metadata = metadataSupplier.get();
        if (metadata.getEpoch() != memberEpoch) {
            memberEpoch = metadata.getEpoch();
            memberAddresses =
                    metadata.getNodes().stream().map(NodeInfo::address).collect(Collectors.toSet());
        }
        return memberAddresses.contains(address);
    }

    private static <K> void raiseTimestamp(Map<K, AtomicLong> maxMicrosByKey, K key, long timestampMicros) {
        AtomicLong maxMicros = maxMicrosByKey.get(key);
        if (maxMicros == null) {
            maxMicrosByKey.put(key, new AtomicLong(timestampMicros));
        } else if (timestampMicros > maxMicros.getOpaque()) {
            maxMicros.setOpaque(timestampMicros);
        }
    }

    /** Returns {@link Long#MIN_VALUE} if only members have sent writes to the table. */
    long getNonMemberMaxMicros(int tableId) {
        AtomicLong maxMicros = nonMemberMaxMicrosByTableId.get(tableId);
        return maxMicros == null ? Long.MIN_VALUE : maxMicros.get();
    }

    /** Returns {@link Long#MIN_VALUE} if coordinatorAddress has sent no write. */
    long getMaxMicros(String coordinatorAddress) {
        AtomicLong maxMicros = maxMicrosByAddress.get(coordinatorAddress);
        return maxMicros == null ? Long.MIN_VALUE : maxMicros.get();
    }

    /** Forgets the timestamps that were recorded while all clocks were ahead of wallMicros. */
    void removeFutureTimestamps(long wallMicros) {
        Predicate<AtomicLong> isInFuture = maxMicros -> GracePolicy.isInFuture(maxMicros.get(), wallMicros);
        maxMicrosByAddress.values().removeIf(isInFuture);
        nonMemberMaxMicrosByTableId.values().removeIf(isInFuture);
    }
}
