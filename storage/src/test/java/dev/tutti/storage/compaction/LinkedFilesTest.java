package dev.tutti.storage.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowKeys;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.core.runtime.FileSystem;
import dev.tutti.storage.StorageSettings;
import dev.tutti.storage.catalog.Manifest;
import dev.tutti.storage.file.FileOptions;
import dev.tutti.storage.file.FileStore;
import dev.tutti.storage.file.LiveFile;
import dev.tutti.storage.file.SortedFile;
import dev.tutti.storage.file.SortedFileWriter;
import dev.tutti.testkit.simulation.Simulation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class LinkedFilesTest {
    private static final Path DIRECTORY = Path.of("/data");

    private final FileSystem fileSystem =
            new Simulation(1).addMachine("10.0.0.1").startProcess().getFileSystem();
    private final FileStore store = new FileStore(DIRECTORY, fileSystem, StorageSettings.createDefault(16, 0), 0, 1);

    @Test
    void takesNoSecondLinkOfTheSameEngineForASnapshots() throws IOException {
        fileSystem.createDirectories(DIRECTORY);
        SortedFile original = writeFile();
        fileSystem.createLink(store.getPath(2), store.getPath(original.getId()));
        SortedFile link = SortedFile.open(store, 2, original.getSizeBytes(), 2);
        List<LiveFile> files = List.of(describeFile(original), describeFile(link));
        var linkedFiles = new LinkedFiles();

        assertThat(linkedFiles.findIds(DIRECTORY, files)).isEmpty();

        fileSystem.createLink(DIRECTORY.resolve("snapshot.sst"), store.getPath(2));
        assertThat(linkedFiles.findIds(DIRECTORY, files)).containsExactlyInAnyOrder(original.getId(), link.getId());
    }

    private SortedFile writeFile() throws IOException {
        var rows = new RowListWriter();
        rows.beginRow(RowKeys.createRegularKey(Bytes.EMPTY));
        rows.writeTombstone(Atoms.ROW_TOMBSTONE_COLUMN, null, 1);
        rows.endRow();
        RowCursor row = new RowCursor().reset(rows.output().toByteArray());
        row.next();
        SortedFileWriter writer = store.createWriter(FileOptions.of(1024, false));
        writer.addRow(new PartitionKey(1, 0, new byte[1]), row);
        return writer.finish();
    }

    private static LiveFile describeFile(SortedFile file) {
        Manifest manifest = Manifest.createEmpty(new Manifest.Layout(16, 1 << 20, 512, 0, true, 0, 1, true), 0)
                .addFiles(List.of(file), 0, _ -> 0);
        return manifest.describeFile(manifest.files().getFirst(), file);
    }
}
