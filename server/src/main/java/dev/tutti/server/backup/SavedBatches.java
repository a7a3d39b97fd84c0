package dev.tutti.server.backup;

import dev.tutti.core.runtime.FileSystem;
import dev.tutti.replication.snapshot.SnapshotDirectory;
import java.io.IOException;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The logged batches that a snapshot's parts may hold in part; see {@link SnapshotBatches}.
 *
 * @param retentionEpoch identifies the retention under which all parts were captured
 * @param pages null until they are saved after the last capture
 */
public record SavedBatches(long retentionEpoch, @Nullable List<Page> pages) {
    /** @param name of a file beside those of the parts */
    public record Page(String name, long checksum, List<Integer> tableIds) {
        /** Blocks, and fails if the file is missing or damaged. */
        public byte[] readMutations(FileSystem fileSystem, SnapshotDirectory directory) throws IOException {
            byte[] content = fileSystem.readAllBytes(directory.getPart(name));
            if (computeChecksum(content) != checksum) {
                throw new IOException(directory.getPart(name) + " is damaged: its checksum does not match");
            }
            return content;
        }
    }

    static long computeChecksum(byte[] content) {
        var checksum = new CRC32C();
        checksum.update(content);
        return checksum.getValue();
    }
}
