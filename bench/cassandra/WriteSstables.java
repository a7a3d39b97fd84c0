import dev.tutti.bench.client.RingSlice;
import dev.tutti.bench.workload.AgedRows;
import dev.tutti.bench.workload.BenchTable;
import dev.tutti.bench.workload.WorkloadSettings;
import org.apache.cassandra.dht.Murmur3Partitioner;
import org.apache.cassandra.io.sstable.CQLSSTableWriter;
import org.apache.cassandra.io.sstable.format.bti.BtiFormat;
import org.apache.cassandra.utils.ByteBufferUtil;

/** Each slice of the token ring gets one SSTable per table, without overwritten or deleted rows, as after a major compaction. */
static final int SLICE_BITS = 5;

static final Map<BenchTable, List<String>> COLUMNS = Map.of(
        BenchTable.RESUME, List.of("user_id bigint", "item_id int", "position_ms bigint", "device text"),
        BenchTable.LIKES, List.of("user_id bigint", "track_id int", "liked_at bigint"),
        BenchTable.PLAYLIST, List.of("playlist_id bigint", "position int", "track_id bigint", "added_by bigint", "note text"));

record Key(long token, long value) {}

void main(String[] arguments) {
    Path directory = Path.of(arguments[0]);
    var settings = WorkloadSettings.createDefault(1, Integer.parseInt(arguments[1]));
    int generatorCount = Integer.parseInt(arguments[2]);
    var rows = new AgedRows(settings, Long.parseLong(arguments[3]) * 1000);
    Map<Long, List<Key>> slices = IntStream.range(0, generatorCount)
            .mapToObj(index -> selectGenerator(settings, new RingSlice(index, generatorCount)))
            .flatMapToLong(generator -> LongStream.range(0, generator.listenerCount()).map(generator::computePartitionKey))
            .mapToObj(key -> new Key(Murmur3Partitioner.instance.getToken(ByteBufferUtil.bytes(key)).token, key))
            // Unsigned, because nodetool import silently skips a directory with a minus sign in its name.
            .collect(Collectors.groupingBy(key -> key.token() >>> (Long.SIZE - SLICE_BITS)));
    slices.entrySet().parallelStream().forEach(slice -> {
        slice.getValue().sort(Comparator.comparingLong(Key::token));
        for (BenchTable table : COLUMNS.keySet()) {
            try (var writer = createWriter(table, directory.resolve(table.getCqlName()).resolve("slice" + slice.getKey()))) {
                for (Key key : slice.getValue()) {
                    writePartition(rows, table, key.value(), writer);
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    });
    System.exit(0);
}

WorkloadSettings selectGenerator(WorkloadSettings settings, RingSlice slice) {
    return new WorkloadSettings(settings.family(), settings.seed(), settings.listenerCount(), settings.zipfExponent(), settings.writeShare(),
            settings.hotPlaylistShare(), settings.maxPartitionRows(), settings.maxValueBytes(), settings.consistency(),
            slice.index(), slice, settings.preload(), settings.isAged(), settings.readBack());
}

synchronized CQLSSTableWriter createWriter(BenchTable table, Path directory) throws IOException {
    List<String> names = COLUMNS.get(table).stream().map(column -> column.split(" ")[0]).toList();
    return CQLSSTableWriter.builder()
            .inDirectory(Files.createDirectories(directory).toString())
            .forTable("CREATE TABLE zolt.%s (%s, PRIMARY KEY (%s, %s)) WITH compression = {'class': 'LZ4Compressor', 'chunk_length_in_kb': 4}"
                    .formatted(table.getCqlName(), String.join(", ", COLUMNS.get(table)), names.get(0), names.get(1)))
            .using("INSERT INTO zolt.%s (%s) VALUES (?%s) USING TIMESTAMP ?"
                    .formatted(table.getCqlName(), String.join(", ", names), ", ?".repeat(names.size() - 1)))
            .withFormat(new BtiFormat(Map.of()))
            .sorted()
            .build();
}

void writePartition(AgedRows rows, BenchTable table, long key, CQLSSTableWriter writer) throws IOException {
    var liveRows = new TreeMap<Integer, List<ByteBuffer>>();
    rows.visitPartition(table, key, (row, timestamp, _, cells) -> {
        var values = new ArrayList<>(List.of(ByteBufferUtil.bytes(key), ByteBufferUtil.bytes(row)));
        values.addAll(cells);
        values.add(ByteBufferUtil.bytes(timestamp));
        liveRows.compute(row, (_, _) -> cells.isEmpty() ? null : values);
    });
    for (List<ByteBuffer> values : liveRows.values()) {
        writer.rawAddRow(values);
    }
}
