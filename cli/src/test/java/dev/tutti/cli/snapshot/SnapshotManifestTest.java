package dev.tutti.cli.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tutti.cluster.metadata.ColumnKind;
import dev.tutti.cluster.metadata.ColumnMetadata;
import dev.tutti.cluster.metadata.Replication;
import dev.tutti.cluster.metadata.TableMetadata.ColumnDrop;
import dev.tutti.cluster.metadata.TableOptions;
import dev.tutti.replication.snapshot.SnapshotException;
import dev.tutti.replication.snapshot.SnapshotProtocol.Catalog;
import dev.tutti.replication.snapshot.SnapshotProtocol.Keyspace;
import dev.tutti.replication.snapshot.SnapshotProtocol.KeyspaceRanges;
import dev.tutti.replication.snapshot.SnapshotProtocol.Part;
import dev.tutti.replication.snapshot.SnapshotProtocol.Source;
import dev.tutti.replication.snapshot.SnapshotProtocol.Table;
import dev.tutti.server.api.AdminJson;
import dev.tutti.server.backup.SnapshotManifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import net.jpountz.lz4.LZ4FrameOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotManifestTest {
    @TempDir
    Path directory;

    @Test
    void noFlippedBitChangesWhatIsRead() throws IOException {
        Path file = directory.resolve("manifest.json");
        SnapshotManifest expected = createManifest();
        expected.writeDurably(file);
        assertThat(AdminJson.format(SnapshotManifest.read(file))).isEqualTo(AdminJson.format(expected));
        byte[] content = Files.readAllBytes(file);

        for (int offset = 0; offset < content.length; offset++) {
            byte[] damaged = content.clone();
            damaged[offset] ^= 1;
            Files.write(file, damaged);
            SnapshotManifest actual;
            try {
                actual = SnapshotManifest.read(file);
            } catch (SnapshotException e) {
                assertThat(e).hasMessageContaining(file.toString());
                continue;
            }
            assertThat(AdminJson.format(actual)).as("offset=%d", offset).isEqualTo(AdminJson.format(expected));
        }
    }

    @Test
    void refusesPageFileWithMorePagesThanItsManifestCounts() throws IOException {
        Path file = directory.resolve("pages");
        try (var output = new LZ4FrameOutputStream(Files.newOutputStream(file))) {
            output.write(new byte[2 * Integer.BYTES]);
        }

        PageFile.readPages(file, 2, page -> assertThat(page).isEmpty());
        assertThatThrownBy(() -> PageFile.readPages(file, 1, _ -> {})).hasMessageContaining("more than pageCount=1");
    }

    private static SnapshotManifest createManifest() {
        var table = new Table(
                1,
                "music",
                "likes",
                List.of(new ColumnMetadata(2, "id", ColumnKind.PARTITION_KEY, 0, "int", false)),
                new TableOptions(10, 20, "naïve \"comment\"")
                        .withTuningValues(
                                Map.of("compaction", new TableOptions.TuningValue(null, Map.of("columns", "x")))),
                List.of(new ColumnDrop("track", 30, 30)),
                40);
        var keyspace = new Keyspace("music", new Replication(Replication.Strategy.SIMPLE, 3), List.of());
        var part = new Part(
                "0-1", "10.0.0.1", List.of(new KeyspaceRanges("music", new byte[] {-1})), List.of("a.sst"), 50);
        return new SnapshotManifest(
                SnapshotManifest.FORMAT_VERSION,
                "id",
                "2020-01-01T00:00:00Z",
                List.of("music"),
                true,
                new Source("cluster", 8, new Catalog(List.of(table), List.of(keyspace), List.of()), false),
                List.of(part),
                null);
    }
}
