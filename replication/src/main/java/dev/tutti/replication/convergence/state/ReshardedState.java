package dev.tutti.replication.convergence.state;

import dev.tutti.core.bytes.Cbor;
import dev.tutti.replication.convergence.state.StateStore.KeyspaceState;
import dev.tutti.replication.convergence.state.StateStore.ObservedLogPositions;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Builds the stored records of one new shard from those of all old shards, when the shard count changes. */
public final class ReshardedState {
    private final List<SortedMap<String, byte[]>> oldStates;
    private final SortedMap<String, byte[]> values = new TreeMap<>();

    public ReshardedState(List<SortedMap<String, byte[]>> oldStates) {
        this.oldStates = oldStates;
    }

    public <T> Optional<T> loadRecord(StateStore.Key<T> key, int oldShard) {
        return Optional.ofNullable(
                        oldShard < oldStates.size() ? oldStates.get(oldShard).get(key.getStorageKey()) : null)
                .map(value -> Cbor.decode(value, key.type()));
    }

    /** Returns the records of the old shards that have one. */
    public <T> List<T> listRecords(StateStore.Key<T> key) {
        return IntStream.range(0, oldStates.size())
                .mapToObj(oldShard -> loadRecord(key, oldShard))
                .flatMap(Optional::stream)
                .toList();
    }

    public <T> void putRecord(StateStore.Key<T> key, T value) {
        values.put(key.getStorageKey(), Cbor.encode(value));
    }

    public SortedMap<String, byte[]> getValues() {
        return values;
    }

    public void importReplicas(BitSet ranges) {
        oldStates.stream()
                .flatMap(state -> state.keySet().stream())
                .filter(name -> name.startsWith(StateStore.KEYSPACE_PREFIX))
                .distinct()
                .forEach(name -> importKeyspace(StateStore.createKey(StateStore.parseKeyspaceId(name)), ranges));
    }

    private void importKeyspace(StateStore.Key<KeyspaceState> key, BitSet ranges) {
        List<KeyspaceState> keyspaces = listRecords(key);
        var obsoleteRanges = new BitSet();
        keyspaces.forEach(keyspace -> obsoleteRanges.or(BitSet.valueOf(keyspace.obsoleteRanges())));
        obsoleteRanges.and(ranges);
        int markColumn = ReplicaColumns.STORED_COLUMN_COUNT;
        List<long[]> rows = keyspaces.stream()
                .flatMap(ReshardedState::decodeRowsWithMarks)
                .filter(row -> ranges.get((int) row[ReplicaColumns.RANGE]))
                .sorted(Arrays::compare)
                .toList();
        putRecord(
                key,
                new KeyspaceState(
                        encodeSorted(rows.stream(), ReplicaColumns.STORED_COLUMN_COUNT),
                        obsoleteRanges.toByteArray(),
                        null,
                        ColumnCodec.encode(rows, 1, (row, target) -> target[0] = row[markColumn])));
    }

    /** Returns the stored columns of each replica, followed by its rebuild marks. */
    private static Stream<long[]> decodeRowsWithMarks(KeyspaceState keyspace) {
        List<long[]> rows = decodeRows(keyspace.replicas(), ReplicaColumns.STORED_COLUMN_COUNT)
                .toList();
        long[] marks = ColumnCodec.decodeOptionalColumn(keyspace.rebuildMarks(), rows.size());
        return IntStream.range(0, rows.size())
                .mapToObj(index -> LongStream.concat(Arrays.stream(rows.get(index)), LongStream.of(marks[index]))
                        .toArray());
    }

    /** The latest observed log position of a peer sorts last, and so replaces the others when they are restored. */
    public void importObservedPositions() {
        Stream<long[]> rows = listRecords(StateStore.OBSERVED_POSITIONS).stream()
                .flatMap(observedPositions -> Stream.ofNullable(observedPositions.rows()))
                .flatMap(encoded -> decodeRows(encoded, StateStore.OBSERVED_POSITION_COLUMN_COUNT));
        putRecord(
                StateStore.OBSERVED_POSITIONS,
                new ObservedLogPositions(encodeSorted(rows, StateStore.OBSERVED_POSITION_COLUMN_COUNT)));
    }

    private static Stream<long[]> decodeRows(byte[] encoded, int columnCount) {
        long[][] columns = ColumnCodec.decode(encoded, columnCount);
        return IntStream.range(0, columns[0].length)
                .mapToObj(row ->
                        Arrays.stream(columns).mapToLong(column -> column[row]).toArray());
    }

    private static byte[] encodeSorted(Stream<long[]> rows, int columnCount) {
        Comparator<long[]> order = Arrays::compare;
        return ColumnCodec.encode(
                rows.sorted(order).toList(),
                columnCount,
                (row, target) -> System.arraycopy(row, 0, target, 0, columnCount));
    }
}
