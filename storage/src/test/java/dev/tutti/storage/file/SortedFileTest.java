package dev.tutti.storage.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.bytes.MalformedDataException;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowKeys;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.core.data.RowSlice;
import dev.tutti.core.memory.ReadAllowance;
import dev.tutti.core.runtime.FileHandle;
import dev.tutti.core.runtime.FileSystem;
import dev.tutti.storage.ScanRequest;
import dev.tutti.storage.StorageSettings;
import dev.tutti.storage.rows.KeySelection;
import dev.tutti.storage.rows.KeySpan;
import dev.tutti.storage.rows.RowIterator;
import dev.tutti.storage.rows.SliceIterator;
import dev.tutti.testkit.simulation.SimulatedMachine;
import dev.tutti.testkit.simulation.Simulation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares files of format version 3 with the rows that they were written from. */
class SortedFileTest {
    private static final Path DIRECTORY = Path.of("/data");
    private static final int RANGE_COUNT = 16;
    private static final long NOW_MICROS = 1_800_000_000_000_000L;
    private static final long YEAR_MICROS = 365 * 86_400_000_000L;
    private static final long[] EXTREMES = {Long.MIN_VALUE + 1, -1, 0, 127, 128, 1L << 55, Long.MAX_VALUE};

    private final SimulatedMachine machine = new Simulation(1).addMachine("10.0.0.1");
    private final FileSystem fileSystem = machine.startProcess().getFileSystem();
    private final FileStore store =
            new FileStore(DIRECTORY, fileSystem, StorageSettings.createDefault(RANGE_COUNT, 64 << 20), 0, 1);

    /** Each value maps row keys to row lists of one row. */
    private final TreeMap<PartitionKey, TreeMap<byte[], byte[]>> partitions = new TreeMap<>();

    private SplittableRandom random = new SplittableRandom(1);

    @BeforeEach
    void prepareStore() throws IOException {
        fileSystem.createDirectories(DIRECTORY);
    }

    static IntStream listSeeds() {
        return IntStream.range(0, 60);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void returnsEveryRowUnchangedToScansAndSlices(int seed) throws IOException {
        random = new SplittableRandom(seed);
        addRandomPartitions(seed % 3 == 0 ? 1500 : 100, seed % 10 == 1 ? 700 : 12);
        LiveFile source = writeFile(new FileOptions(
                128 << random.nextInt(7),
                random.nextBoolean(),
                Compression.values()[seed % 2],
                random.nextDouble(0.01)));

        var expected = new TreeMap<PartitionKey, List<String>>();
        partitions.forEach((key, rows) -> expected.put(key, formatRows(rows)));
        assertThat(scanFile(source, ScanRequest.ALL_HLC_TIMES)).isEqualTo(expected);

        var opener = new FilePartition.Opener(null, new MergeMemory(16 << 10, 1));
        partitions.forEach((key, rows) -> {
            FilePartition partition = opener.open(source, key);
            assertThat(partition.mightHaveHeader() || rows.firstKey()[0] == RowKeys.REGULAR)
                    .isTrue();
            assertThat(rows.tailMap(RowSlice.ALL.start()).keySet()).allMatch(partition::mightHaveRow);
            List<byte[]> keys = List.copyOf(rows.keySet());
            for (int attempt = 0; attempt < 4; attempt++) {
                RowSlice slice = drawSlice(keys);
                List<String> sliceRows = formatRows(rows.subMap(slice.start(), slice.end()));
                assertThat(drainRows(partition.openSlice(slice, false, 1 + random.nextInt(30))))
                        .isEqualTo(sliceRows);
                assertThat(drainRows(partition.openSlice(slice, true, 1))).isEqualTo(sliceRows.reversed());
            }
        });
    }

    @Test
    void scanOfRecentHlcTimesSkipsOldBlocksAndMissesNoRow() throws IOException {
        addListeners(3000);
        LiveFile source = writeFile(FileOptions.of(4096, false));

        for (long ageMicros = 1; ageMicros < YEAR_MICROS; ageMicros *= 3) {
            long minHlcTime = source.file().getSummary().maxHlcTime() - ageMicros;
            Map<PartitionKey, List<String>> scanned = scanFile(source, minHlcTime);

            List<PartitionKey> recentKeys = partitions.keySet().stream()
                    .filter(key -> partitions.get(key).values().stream().anyMatch(row -> getHlcTime(row) > minHlcTime))
                    .toList();
            assertThat(scanned.keySet()).containsAll(recentKeys);
            // A block has at most 20 partitions, and an index entry's age is at most 0.2% too low.
            assertThat(scanned).hasSizeLessThanOrEqualTo(20 * (recentKeys.size() + 1));
        }
    }

    @Test
    void storesAgedRowIn35BytesAndItsIndexIn8MegabytesPerGigabyte() throws IOException {
        addListeners(3000);

        SortedFile file =
                writeFile(FileOptions.forBaseRun(store.getSettings(), 1)).file();

        assertThat(file.getSizeBytes()).isLessThan(35 * 45 * 3000);
        assertThat(measureIndexBytes(file)).isLessThan(file.getSizeBytes() * 8 / 1000);
    }

    @Test
    void shrinksFilterOfBaseRunThatWouldNotFitInMemory() throws IOException {
        for (int partition = 0; partition < 50_000; partition++) {
            addRow(
                    createKey(1, partition),
                    RowKeys.createRegularKey(Bytes.EMPTY),
                    NOW_MICROS,
                    writer -> writeCell(writer, 2, NOW_MICROS, drawText(20)));
        }

        SortedFile small =
                writeFile(FileOptions.forBaseRun(store.getSettings(), 10 << 20)).file();
        SortedFile large = writeFile(FileOptions.forBaseRun(store.getSettings(), 10L << 30))
                .file();

        assertThat(measureIndexBytes(small)).isGreaterThan(small.getSizeBytes() * 30 / 1000);
        assertThat(measureIndexBytes(large)).isLessThan(large.getSizeBytes() * 8 / 1000);
    }

    @ParameterizedTest
    @EnumSource
    void detectsFlippedBitInAnyByte(Compression compression) throws IOException {
        addListeners(3);
        addRow(
                createKey(4, 0),
                RowKeys.createRegularKey(Bytes.EMPTY),
                1,
                writer -> writeCell(writer, 2, 1, new byte[9000]));
        SortedFile file = writeFile(new FileOptions(1024, true, compression, 1)).file();

        Path path = store.getPath(file.getId());
        byte[] content = machine.getDisk().readFile(path);
        for (int offset = 0; offset < file.getSizeBytes(); offset++) {
            machine.getDisk().flipBit(path, offset);
            assertThatThrownBy(() -> scanWithoutReservation(file), "offset=%d", offset)
                    .isInstanceOfAny(MalformedDataException.class, DamagedBlockException.class);
            try (FileHandle handle = fileSystem.open(path, FileSystem.Mode.WRITE)) {
                handle.write(offset, content, offset, 1);
                handle.sync();
            }
        }
        assertThat(scanFile(describeFile(file), ScanRequest.ALL_HLC_TIMES)).hasSameSizeAs(partitions);
    }

    /** Opens the file again. A corrupt length must not make the scan ask for memory. */
    private void scanWithoutReservation(SortedFile file) throws IOException {
        LiveFile source = describeFile(SortedFile.open(store, file.getId(), file.getSizeBytes(), 0));
        var _ = ReadAllowance.callWithin(0, () -> scanFile(source, ScanRequest.ALL_HLC_TIMES));
    }

    @Test
    void givesEachReaderRoomForBlockOfLargestSize() {
        int blockBytes = 1 << 20;
        int minFragmentBytes = 4 * blockBytes;

        assertThat(new MergeMemory(minFragmentBytes, 16).exceedsShare(2 * blockBytes))
                .isFalse();
        assertThat(MergeMemory.estimateBytes(minFragmentBytes, 1L << 31, 0)).isLessThan(256 << 20);
    }

    /** Adds the three partitions and 45 rows of each listener of the zolt workload, written at any time of a year. */
    private void addListeners(int listenerCount) {
        for (int index = 0; index < 45 * listenerCount; index++) {
            int tableId = (index % 45 + 15) / 20;
            long timestamp = NOW_MICROS - random.nextLong(YEAR_MICROS);
            byte[] rowKey = RowKeys.createRegularKey(
                    new ByteWriter().writeInt(index % 45).toByteArray());
            addRow(createKey(tableId, index / 45), rowKey, timestamp + random.nextInt(4000), writer -> {
                writeCell(writer, Atoms.ROW_MARKER_COLUMN, timestamp, Bytes.EMPTY);
                writeCell(writer, 2, timestamp, encodeLong(timestamp << 11 | random.nextInt(2048)));
                if (tableId == 0) {
                    writeCell(writer, 3, timestamp, drawText(8));
                } else if (tableId == 2) {
                    writeCell(writer, 3, timestamp, encodeLong(random.nextLong() >>> 38));
                    writeCell(writer, 4, timestamp, drawText(24));
                }
            });
        }
    }

    /** Tokens are adjacent, equal or extreme as often as they are hashes. */
    private void addRandomPartitions(int partitionCount, int maxKeyBytes) {
        int columnCount = 1 + random.nextInt(5);
        for (int partition = 0; partition < partitionCount; partition++) {
            byte[] keyBytes = drawText(1 + random.nextInt(maxKeyBytes));
            int tableId = random.nextInt(3) * 70_000;
            PartitionKey key = switch (random.nextInt(6)) {
                case 0, 1 -> new PartitionKey(tableId, random.nextInt(40) - 20, keyBytes);
                case 2 -> new PartitionKey(tableId, EXTREMES[random.nextInt(EXTREMES.length)], keyBytes);
                default -> PartitionKey.of(tableId, keyBytes);
            };
            for (int count = 1 + random.nextInt(random.nextInt(20) == 0 ? 300 : 6); count > 0; count--) {
                byte[] rowKey = random.nextInt(30) == 0
                        ? RowKeys.getStaticKey()
                        : RowKeys.createRegularKey(drawText(random.nextInt(maxKeyBytes)));
                addRow(key, rowKey, drawTime(), writer -> writeRandomAtoms(writer, columnCount));
            }
        }
    }

    private void writeRandomAtoms(RowListWriter writer, int columnCount) {
        long timestamp = drawTime();
        for (int column = 1; column <= columnCount; column++) {
            timestamp = random.nextInt(10) == 0 ? drawTime() : timestamp;
            byte[] path = column == 2 ? drawText(random.nextInt(3)) : null;
            byte[] value = drawText(column == 1 ? 8 : random.nextInt(random.nextInt(50) == 0 ? 3000 : 20));
            int columnId = column * 50;
            if (random.nextInt(20) == 0) {
                writer.writeTombstone(columnId, path, timestamp);
            } else {
                long expirySeconds = column == 3 ? 1 + random.nextLong(1L << random.nextInt(40)) : Atoms.NO_EXPIRY;
                writer.writeCell(columnId, path, timestamp, expirySeconds, value, 0, value.length);
            }
        }
    }

    private long drawTime() {
        return random.nextInt(10) == 0
                ? EXTREMES[random.nextInt(EXTREMES.length)]
                : NOW_MICROS + (random.nextLong() >> random.nextInt(2, 64));
    }

    /** Texts of few letters share prefixes. */
    private byte[] drawText(int length) {
        var text = new byte[length];
        for (int index = 0; index < length; index++) {
            text[index] = (byte) ('a' + random.nextInt(index < 2 ? 2 : 26));
        }
        return text;
    }

    private RowSlice drawSlice(List<byte[]> keys) {
        byte[] key = keys.get(random.nextInt(keys.size()));
        byte[] prefix = Arrays.copyOf(key, 1 + random.nextInt(key.length));
        return switch (random.nextInt(6)) {
            case 0 -> SliceIterator.WHOLE_PARTITION;
            case 1 -> RowSlice.ofRow(key);
            case 2 -> RowSlice.ofRow(prefix);
            case 3 -> RowSlice.ofPrefix(prefix);
            case 4 -> new RowSlice(prefix, RowSlice.ALL.end());
            default -> new RowSlice(Bytes.EMPTY, prefix);
        };
    }

    private static byte[] encodeLong(long value) {
        return new ByteWriter().writeLong(value).toByteArray();
    }

    private static PartitionKey createKey(int tableId, int partition) {
        return PartitionKey.of(tableId, encodeLong(partition));
    }

    private static void writeCell(RowListWriter writer, int columnId, long timestamp, byte[] value) {
        writer.writeCell(columnId, null, timestamp, Atoms.NO_EXPIRY, value, 0, value.length);
    }

    private void addRow(PartitionKey key, byte[] rowKey, long hlcTime, Consumer<RowListWriter> writeAtoms) {
        var writer = new RowListWriter();
        writer.beginRow(rowKey);
        writeAtoms.accept(writer);
        writer.endRow();
        var mutation = new Mutation(key, writer.output().toByteArray());
        mutation.assignHlcTime(hlcTime);
        partitions
                .computeIfAbsent(key, _ -> new TreeMap<>(Arrays::compareUnsigned))
                .put(rowKey, mutation.rows());
    }

    private static RowCursor openRow(byte[] row) {
        RowCursor cursor = new RowCursor().reset(row);
        cursor.next();
        return cursor;
    }

    private static long getHlcTime(byte[] row) {
        AtomCursor atom = new AtomCursor().reset(openRow(row));
        atom.next();
        return atom.hlcTime();
    }

    private LiveFile writeFile(FileOptions options) throws IOException {
        SortedFileWriter writer = store.createWriter(options);
        for (Map.Entry<PartitionKey, TreeMap<byte[], byte[]>> partition : partitions.entrySet()) {
            for (byte[] row : partition.getValue().values()) {
                writer.addRow(partition.getKey(), openRow(row));
            }
        }
        return describeFile(writer.finish());
    }

    private static LiveFile describeFile(SortedFile file) {
        return new LiveFile(file, LiveFile.BASE_RUN, List.of(KeySpan.ALL), file.getRanges(), List.of(), List.of());
    }

    private static long measureIndexBytes(SortedFile file) throws IOException {
        long sizeBytes = file.getRootIndexBytes();
        for (int segment = 0; segment < file.getRoot().getEntryCount(); segment++) {
            sizeBytes += file.readSegmentIndex(segment).getSizeBytes();
        }
        return sizeBytes;
    }

    private static Map<PartitionKey, List<String>> scanFile(LiveFile source, long minHlcTimeExclusive) {
        var request = new ScanRequest(null, KeySelection.createAllRanges(RANGE_COUNT), minHlcTimeExclusive, null);
        var reader = new BlockReader(null, new MergeMemory(16 << 10, 1));
        var scan = new FileScan(source, new KeySelection(request, RANGE_COUNT), reader, false);
        var rowsByKey = new TreeMap<PartitionKey, List<String>>();
        for (PartitionKey key; (key = scan.nextPartition()) != null; ) {
            rowsByKey.put(key, drainRows(scan));
        }
        return rowsByKey;
    }

    private static List<String> drainRows(RowIterator iterator) {
        var rows = new ArrayList<String>();
        while (iterator.nextRow()) {
            RowCursor row = iterator.getRow();
            rows.add(HexFormat.of().formatHex(row.array(), row.rowOffset(), row.rowOffset() + row.rowLength()));
        }
        return rows;
    }

    private static List<String> formatRows(Map<byte[], byte[]> rows) {
        return rows.values().stream().map(HexFormat.of()::formatHex).toList();
    }
}
