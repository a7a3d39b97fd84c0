package dev.tutti.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowKeys;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.core.runtime.FileSystem;
import dev.tutti.replication.snapshot.SnapshotProtocol.CopyPosition;
import dev.tutti.replication.snapshot.SnapshotProtocol.CopyProgress;
import dev.tutti.replication.snapshot.SnapshotProtocol.KeyspaceRanges;
import dev.tutti.replication.snapshot.SnapshotProtocol.Part;
import dev.tutti.storage.StorageSettings;
import dev.tutti.storage.catalog.Manifest;
import dev.tutti.storage.file.FileOptions;
import dev.tutti.storage.file.FileStore;
import dev.tutti.storage.file.SortedFile;
import dev.tutti.storage.file.SortedFileWriter;
import dev.tutti.storage.snapshot.CapturedView;
import dev.tutti.storage.snapshot.SavedView;
import dev.tutti.testkit.simulation.SimulatedMachine;
import dev.tutti.testkit.simulation.Simulation;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PartCopyTest {
    private static final SnapshotDirectory DIRECTORY = new SnapshotDirectory(Path.of("/backup"));
    private static final Path DATA_DIRECTORY = Path.of("/data");
    static final String PART_NAME = "0-1";
    static final String FILE_NAME = "a.sst";
    private static final Path SAVED_FILE = DIRECTORY.getFileDirectory().resolve(FILE_NAME);
    private static final int MIB = 1 << 20;

    private final Simulation simulation = new Simulation(1);
    private final SimulatedMachine machine = simulation.addMachine("10.0.0.1");
    private final FileSystem fileSystem = machine.startProcess().getFileSystem();
    private final LinkStore links = new LinkStore(fileSystem, Path.of("/data/snapshots"), machine.getClock());
    private byte[] content = new byte[0];

    @BeforeEach
    void linkPart() throws IOException {
        fileSystem.createDirectories(DIRECTORY.getFileDirectory());
        fileSystem.createDirectories(DIRECTORY.getPartDirectory());
        content = linkPart(fileSystem, links, 5 * MIB);
    }

    /** Captures a part with one file of a little over minBytes, and returns that file's content. */
    static byte[] linkPart(FileSystem fileSystem, LinkStore links, int minBytes) throws IOException {
        fileSystem.createDirectories(DATA_DIRECTORY);
        var store = new FileStore(DATA_DIRECTORY, fileSystem, StorageSettings.createDefault(16, 0), 0, 1);
        SortedFile file = writeFile(store, minBytes);
        Path source = store.getPath(file.getId());
        byte[] content = fileSystem.readAllBytes(source);
        Manifest manifest = Manifest.createEmpty(new Manifest.Layout(16, MIB, 512, 0, true, 0, 1, false), 0)
                .addFiles(List.of(file), 0, _ -> 0);
        links.linkPart(PART_NAME, new CapturedView(new SavedView(manifest, List.of(FILE_NAME)), List.of(source)));
        file.delete();
        return content;
    }

    /** Writes incompressible rows. */
    private static SortedFile writeFile(FileStore store, int minBytes) throws IOException {
        SortedFileWriter writer = store.createWriter(FileOptions.of(4 << 10, false));
        var random = new SplittableRandom(1);
        var value = new byte[1 << 10];
        for (int token = 0; token < minBytes / value.length; token++) {
            random.nextBytes(value);
            var rows = new RowListWriter();
            rows.beginRow(RowKeys.createRegularKey(Bytes.EMPTY));
            rows.writeCell(2, null, 1, Atoms.NO_EXPIRY, value, 0, value.length);
            rows.endRow();
            RowCursor row = new RowCursor().reset(rows.output().toByteArray());
            row.next();
            writer.addRow(new PartitionKey(1, token, new byte[1]), row);
        }
        return Objects.requireNonNull(writer.finish());
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 0.2, 0.5, 0.99, 1})
    void refusesFileWithFlippedBit(double relativeOffset) throws IOException {
        int offset = (int) (relativeOffset * (content.length - 1));
        content[offset] ^= 1;
        fileSystem.replaceAtomically(links.getPath(PART_NAME, FILE_NAME), content);

        // The copy is interrupted after every second slice.
        assertThatThrownBy(() -> {
                    for (PartCopy copy = createCopy();
                            copy.copySlice();
                            copy = createCopy(copy.getProgress().position())) {
                        copy.copySlice();
                    }
                })
                .hasMessageContaining(FILE_NAME + " is damaged");
        assertThat(fileSystem.exists(DIRECTORY.getFileDirectory().resolve(FILE_NAME)))
                .isFalse();
    }

    @Test
    void refusesViewOfAnotherPartWithTheSameFiles() throws IOException {
        runCopy();
        fileSystem.createLink(DIRECTORY.getPart("1-1"), DIRECTORY.getPart(PART_NAME));

        assertThatThrownBy(() -> readView("1-1", 0)).hasMessageContaining("content of another part, " + PART_NAME);
    }

    @Test
    void refusesUnnamedViewOfAnotherShardWithTheSameFiles() throws IOException {
        Manifest original = links.usePart(PART_NAME).manifest();
        Manifest resharded = Manifest.createEmpty(original.layout(), 0)
                .importFiles(original, BitSet.valueOf(new long[] {1}), id -> id);
        new SavedView(resharded, List.of(FILE_NAME)).write(fileSystem, DIRECTORY.getPart(PART_NAME));

        assertThat(readView(PART_NAME, 0).fileNames()).containsExactly(FILE_NAME);
        assertThatThrownBy(() -> readView(PART_NAME, 1)).hasMessageContaining("content of another part");
    }

    @Test
    void refusesFileOfEqualSizeWithAnotherUniqueId() throws IOException {
        var view = new SavedView(links.usePart(PART_NAME).manifest(), List.of(new UUID(2, 1) + ".sst"));

        assertThatThrownBy(() -> view.openFile(fileSystem, links.getPath(PART_NAME, FILE_NAME), 0))
                .hasMessageContaining("content of the file with uniqueId=" + new UUID(1, 1));
    }

    private SavedView readView(String partName, int range) throws IOException {
        var ranges = new KeyspaceRanges("music", new byte[] {(byte) (1 << range)});
        return DIRECTORY.readView(
                fileSystem, new Part(partName, "10.0.0.1", List.of(ranges), List.of(FILE_NAME), content.length));
    }

    @Test
    void anotherCopyContinuesWithinTheFile() throws IOException {
        PartCopy interrupted = createCopy();
        for (int index = 0; index < 4; index++) {
            assertThat(interrupted.copySlice()).isTrue();
        }
        assertThat(fileSystem.exists(DIRECTORY.getPart(PART_NAME))).isFalse();

        PartCopy resumed = createCopy();
        while (resumed.copySlice()) {
            assertThat(resumed.getProgress().isComplete()).isFalse();
        }

        assertThat(resumed.getProgress().copiedBytes()).isEqualTo(content.length - 3 * MIB);
        assertThat(fileSystem.readAllBytes(DIRECTORY.getFileDirectory().resolve(FILE_NAME)))
                .isEqualTo(content);
        assertThat(SavedView.read(fileSystem, DIRECTORY.getPart(PART_NAME)).fileNames())
                .containsExactly(FILE_NAME);
        assertThat(runCopy().copiedBytes()).isZero();
    }

    @Test
    void keepsSavedFileIfPartialCopyWasDeletedMeanwhile() throws IOException {
        Path partialFile = SAVED_FILE.resolveSibling(FILE_NAME + "." + PART_NAME);
        // The snapshot is completed through another replica during the second open.
        InvocationHandler handler = (_, method, arguments) -> {
            if (method.getName().equals("open") && fileSystem.exists(partialFile) && !fileSystem.exists(SAVED_FILE)) {
                fileSystem.replaceAtomically(SAVED_FILE, content);
                fileSystem.delete(partialFile);
            }
            return method.invoke(fileSystem, arguments);
        };
        var mount = (FileSystem)
                Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {FileSystem.class}, handler);
        var delayed = new PartCopy(mount, links, DIRECTORY, PART_NAME, CopyPosition.START);

        Throwable failure = catchThrowable(() -> {
            while (delayed.copySlice()) {}
        });

        assertThat(Arrays.mismatch(fileSystem.readAllBytes(SAVED_FILE), content))
                .as("first differing offset")
                .isNegative();
        assertThat(failure).hasMessageContaining("was deleted");
    }

    @Test
    void copiesNothingOfIntactFileThatTheSnapshotHas() throws IOException {
        fileSystem.replaceAtomically(SAVED_FILE, content);

        assertThat(runCopy().copiedBytes()).isZero();
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 0.2, 0.5, 0.99, 1})
    void replacesFileWithFlippedBitThatTheSnapshotHas(double relativeOffset) throws IOException {
        byte[] damaged = content.clone();
        damaged[(int) (relativeOffset * (content.length - 1))] ^= 1;
        fileSystem.replaceAtomically(SAVED_FILE, damaged);

        runCopy();

        assertThat(fileSystem.readAllBytes(SAVED_FILE)).isEqualTo(content);
    }

    @Test
    void replacesEmptyFileThatTheSnapshotHas() throws IOException {
        fileSystem.replaceAtomically(SAVED_FILE, Bytes.EMPTY);

        runCopy();

        assertThat(fileSystem.readAllBytes(SAVED_FILE)).isEqualTo(content);
    }

    @Test
    void refusesSavedPartWhoseFileWasDeleted() throws IOException {
        runCopy();
        fileSystem.delete(SAVED_FILE);

        assertThatThrownBy(this::runCopy).hasMessageContaining(FILE_NAME + " is unusable");
    }

    @Test
    void linksAndCountsFileOnceThatHasTwoEntries() throws IOException {
        Manifest single = links.usePart(PART_NAME).manifest();
        var ranges = new BitSet();
        ranges.set(0, 8);
        var view = new SavedView(single.importFiles(single, ranges, id -> id + 1), List.of(FILE_NAME, FILE_NAME));
        Path path = links.getPath(PART_NAME, FILE_NAME);

        links.linkPart("0-2", new CapturedView(view, List.of(path, path)));

        assertThat(links.usePart("0-2").getSizeBytes()).isEqualTo(content.length);
    }

    @Test
    void linksExpireOnlyWhileNobodyCopiesThem() throws IOException {
        Duration mostOfExpiry = Duration.ofNanos(LinkStore.EXPIRY_NANOS).minusMinutes(5);
        assertThat(links.deleteExpiredParts()).isEmpty();
        simulation.runFor(mostOfExpiry);
        createCopy().copySlice();
        simulation.runFor(mostOfExpiry);
        assertThat(links.deleteExpiredParts()).isEmpty();

        simulation.runFor(mostOfExpiry);

        assertThat(links.deleteExpiredParts()).containsExactly(PART_NAME);
        assertThatThrownBy(() -> createCopy().copySlice()).hasMessageContaining("no longer has");
    }

    private PartCopy createCopy() {
        return createCopy(CopyPosition.START);
    }

    private PartCopy createCopy(CopyPosition position) {
        return new PartCopy(fileSystem, links, DIRECTORY, PART_NAME, position);
    }

    /** Uses a new instance for every two slices, as requests do. */
    private CopyProgress runCopy() throws IOException {
        var total = new CopyProgress(0, false, CopyPosition.START);
        while (!total.isComplete()) {
            try (PartCopy copy = createCopy(total.position())) {
                if (copy.copySlice()) {
                    copy.copySlice();
                }
                CopyProgress step = copy.getProgress();
                total = new CopyProgress(total.copiedBytes() + step.copiedBytes(), step.isComplete(), step.position());
            }
        }
        return total;
    }
}
