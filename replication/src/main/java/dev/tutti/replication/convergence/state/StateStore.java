package dev.tutti.replication.convergence.state;

import dev.tutti.core.bytes.Cbor;
import dev.tutti.core.runtime.Futures;
import dev.tutti.storage.PartitionStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Persists a shard's convergence state in its log, and so in order with its writes. Confined to the shard's event loop.
 */
public final class StateStore {
    /** Names a record that is stored as CBOR. */
    public record Key<T>(String name, Class<T> type) {
        String getStorageKey() {
            return "convergence/" + name;
        }

        /** Returns the record in the state of a storage checkpoint. */
        public Optional<T> findRecord(Map<String, byte[]> state) {
            return Optional.ofNullable(state.get(getStorageKey())).map(value -> Cbor.decode(value, type));
        }
    }

    /**
     * @param rows see {@link #describeObservedPosition}; null in data directory version 1, whose observed log positions
     *     are ignored
     */
    record ObservedLogPositions(byte @Nullable [] rows) {}

    /**
     * @param replicas the stored {@link ReplicaColumns}, encoded by {@link ColumnCodec}
     * @param coveredEpochs one more such column; null from an earlier release, and after a change of the shard count
     * @param rebuildMarks one more such column; null from an earlier release, which ignores it
     */
    record KeyspaceState(
            byte[] replicas, byte[] obsoleteRanges, byte @Nullable [] coveredEpochs, byte @Nullable [] rebuildMarks) {}

    static final Key<ObservedLogPositions> OBSERVED_POSITIONS = new Key<>("witnesses", ObservedLogPositions.class);
    static final String KEYSPACE_PREFIX = "convergence/keyspace/";
    static final int OBSERVED_POSITION_COLUMN_COUNT = 6;

    private final PartitionStore storage;

    /** The last value put per key, which may not be durable yet. */
    private final Map<String, byte[]> lastValues;

    public StateStore(PartitionStore storage) {
        this.storage = storage;
        lastValues = new TreeMap<>(storage.listState(KEYSPACE_PREFIX));
    }

    public <T> Optional<T> loadRecord(Key<T> key) {
        return Optional.ofNullable(storage.getState(key.getStorageKey())).map(value -> Cbor.decode(value, key.type()));
    }

    public <T> CompletableFuture<Void> saveRecord(Key<T> key, T value) {
        return storage.putState(key.getStorageKey(), Cbor.encode(value));
    }

    CompletableFuture<Void> deleteRecord(Key<?> key) {
        return storage.putState(key.getStorageKey(), null);
    }

    public void restoreObservedPositions(ReplicaTable table) {
        loadRecord(OBSERVED_POSITIONS).map(ObservedLogPositions::rows).ifPresent(rows -> {
            long[][] columns = ColumnCodec.decode(rows, OBSERVED_POSITION_COLUMN_COUNT);
            for (int row = 0; row < columns[0].length; row++) {
                for (PeerShard peer : table.getPeers()) {
                    if (peer.diskId == columns[0][row] && peer.endpoint.shard() == columns[1][row]) {
                        peer.replaceObservedPosition(new ObservedLogPosition(
                                columns[2][row], columns[3][row], columns[4][row], columns[5][row]));
                    }
                }
            }
        });
    }

    public void restoreKeyspace(KeyspaceReplicas keyspace) {
        loadRecord(createKey(keyspace.keyspaceId)).ifPresent(keyspace::restoreReplicas);
    }

    /**
     * Logs the state of all replicas and observed log positions now. When it is durable, the replicas' durable HLC
     * times and covered epochs are raised and the future completes.
     */
    public CompletableFuture<Void> saveReplicas(ReplicaTable table) {
        table.reportUnpulledRetirements();
        var puts = new ArrayList<CompletableFuture<Void>>();
        for (String key : List.copyOf(lastValues.keySet())) {
            if (key.startsWith(KEYSPACE_PREFIX) && table.getKeyspace(parseKeyspaceId(key)) == null) {
                lastValues.remove(key);
                puts.add(storage.putState(key, null));
            }
        }
        var publications = new ArrayList<Runnable>();
        for (KeyspaceReplicas keyspace : table.getKeyspaces()) {
            var state = new KeyspaceState(
                    keyspace.encodeReplicas(),
                    keyspace.obsoleteRanges.toByteArray(),
                    keyspace.encodeCoveredEpochs(),
                    keyspace.encodeRebuildMarks());
            puts.add(putIfChanged(createKey(keyspace.keyspaceId), state));
            publications.add(keyspace.captureHlcTimes());
        }
        puts.add(saveObservedPositions(table));
        puts.add(storage.awaitDurable());
        return Futures.collect(puts).thenRun(() -> {
            publications.forEach(Runnable::run);
            table.recordChange();
        });
    }

    public CompletableFuture<Void> saveObservedPositions(ReplicaTable table) {
        List<PeerShard> peers = table.getPeers().stream()
                .filter(peer -> peer.getObservedPosition() != null)
                .toList();
        return putIfChanged(
                OBSERVED_POSITIONS,
                new ObservedLogPositions(ColumnCodec.encode(
                        peers, OBSERVED_POSITION_COLUMN_COUNT, StateStore::describeObservedPosition)));
    }

    private static void describeObservedPosition(PeerShard peer, long[] values) {
        ObservedLogPosition observedPosition = Objects.requireNonNull(peer.getObservedPosition());
        values[0] = peer.diskId;
        values[1] = peer.endpoint.shard();
        values[2] = observedPosition.bootNumber();
        values[3] = observedPosition.bootId();
        values[4] = observedPosition.position();
        values[5] = observedPosition.uptimeMillis();
    }

    static int parseKeyspaceId(String storageKey) {
        return Integer.parseInt(storageKey.substring(KEYSPACE_PREFIX.length()));
    }

    static Key<KeyspaceState> createKey(int keyspaceId) {
        return new Key<>("keyspace/" + keyspaceId, KeyspaceState.class);
    }

    private <T> CompletableFuture<Void> putIfChanged(Key<T> key, T state) {
        byte[] value = Cbor.encode(state);
        return Arrays.equals(value, lastValues.put(key.getStorageKey(), value))
                ? CompletableFuture.completedFuture(null)
                : storage.putState(key.getStorageKey(), value);
    }
}
