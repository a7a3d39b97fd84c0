package dev.tutti.server.backup;

import dev.tutti.replication.snapshot.BucketLocation;
import dev.tutti.replication.snapshot.SnapshotDirectory;
import dev.tutti.replication.snapshot.SnapshotProtocol.Part;
import java.io.IOException;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Where a {@link SnapshotRun} has the nodes save their parts. */
public interface SnapshotTarget {
    SnapshotDirectory getDirectory();

    @Nullable
    BucketLocation getBucket();

    /**
     * Has the part copied and verified, and returns it as the manifest lists it. Thread-safe.
     *
     * @param copyListener gets the bytes that each step has copied
     * @throws dev.tutti.server.api.AdminException if the part's ranges must be captured again
     */
    Part savePart(Part part, LongConsumer copyListener);

    /** Stores and verifies a page of {@link SavedBatches}, and returns its name as the manifest lists it. */
    String saveBatchPage(String name, byte[] content) throws IOException;

    /** Returns whether a repeated command continues a snapshot that has failed. */
    boolean isResumable();

    /** Lets a repeated command continue with the manifest, if {@link #isResumable}. */
    void recordProgress(SnapshotManifest manifest) throws IOException;

    /** Makes the snapshot complete. All its parts are saved. */
    void completeSnapshot(SnapshotManifest manifest, long copiedBytes) throws IOException;
}
