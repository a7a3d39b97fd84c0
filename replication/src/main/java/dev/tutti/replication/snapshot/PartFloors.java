package dev.tutti.replication.snapshot;

import dev.tutti.core.runtime.FileSystem;
import dev.tutti.replication.convergence.round.ClosedTimestampPublisher;
import dev.tutti.replication.snapshot.SnapshotProtocol.Catalog;
import dev.tutti.replication.snapshot.SnapshotProtocol.Part;
import dev.tutti.storage.snapshot.SavedView;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;

/** The timestamps up to which the shards of a snapshot's parts had purged. A manifest of an earlier release has no others. */
public final class PartFloors {
    private PartFloors() {}

    /** Blocks, and fails if a part is missing, damaged or misplaced. */
    public static Catalog raiseTimestampFloors(
            Catalog catalog, FileSystem fileSystem, SnapshotDirectory directory, List<Part> parts) throws IOException {
        var floorsByTableId = new HashMap<Integer, Long>();
        for (Part part : parts) {
            SavedView view = directory.readView(fileSystem, part);
            ClosedTimestampPublisher.decodeTimestampFloors(
                            view.manifest().checkpoint().state())
                    .forEach(floor -> floorsByTableId.merge(floor.tableId(), floor.timestamp(), Math::max));
        }
        return catalog.raiseTimestampFloors(floorsByTableId);
    }
}
