package dev.tutti.replication.snapshot;

import dev.tutti.core.data.Tokens;
import dev.tutti.core.runtime.FileSystem;
import dev.tutti.replication.convergence.purge.PurgeRules.TimestampFloor;
import dev.tutti.replication.convergence.round.ClosedTimestampPublisher;
import dev.tutti.replication.snapshot.SnapshotProtocol.Catalog;
import dev.tutti.replication.snapshot.SnapshotProtocol.Part;
import dev.tutti.replication.snapshot.SnapshotProtocol.Table;
import dev.tutti.storage.snapshot.SavedView;
import java.io.IOException;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;

/** The timestamps up to which the shards of a snapshot's parts had purged. A manifest of an earlier release has no others. */
public final class PartFloors {
    private final IdentityHashMap<Part, List<TimestampFloor>> floorsByPart = new IdentityHashMap<>();

    /** Blocks, and fails if a part is missing, damaged or misplaced. */
    public PartFloors(FileSystem fileSystem, SnapshotDirectory directory, List<Part> parts) throws IOException {
        for (Part part : parts) {
            SavedView view = directory.readView(fileSystem, part);
            floorsByPart.put(
                    part,
                    ClosedTimestampPublisher.decodeTimestampFloors(
                            view.manifest().checkpoint().state()));
        }
    }

    public Catalog raiseTimestampFloors(Catalog catalog) {
        return catalog.raiseTimestampFloors(floorsByPart.values().stream()
                .flatMap(List::stream)
                .collect(Collectors.toMap(TimestampFloor::tableId, TimestampFloor::timestamp, Math::max)));
    }

    /** Returns the function from a token of table to the replay floor of the part that has it. */
    public LongUnaryOperator indexByToken(Table table, int rangeCount) {
        var floorsByRange = new long[rangeCount];
        floorsByPart.forEach((part, floors) -> {
            long floorMicros = floors.stream()
                    .filter(floor -> floor.tableId() == table.id())
                    .mapToLong(TimestampFloor::getReplayFloor)
                    .max()
                    .orElse(Long.MIN_VALUE);
            part.ranges().stream()
                    .filter(ranges -> ranges.keyspace().equals(table.keyspace()))
                    .flatMapToInt(ranges -> BitSet.valueOf(ranges.rangeBits()).stream())
                    .forEach(range -> floorsByRange[range] = floorMicros);
        });
        return token -> floorsByRange[Tokens.getRange(token, rangeCount)];
    }
}
