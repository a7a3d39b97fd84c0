package dev.tutti.server.monitoring;

import dev.tutti.server.api.Transfer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Sums the catch-ups of a node's shards. A shard stops reporting when it has finished, so its part is retained until the
 * keyspace's last shard has, and the sum never falls. Not thread-safe.
 */
final class CatchUpTally {
    private record Key(int shardIndex, String keyspace) {}

    private Map<Key, Transfer> runningParts = Map.of();
    private List<Transfer> finishedSums = List.of();

    /** Returns the node's catch-ups, by keyspace. */
    List<Transfer> updateCatchUps(List<List<Transfer>> catchUpsByShard) {
        var parts = new HashMap<Key, Transfer>();
        for (int shardIndex = 0; shardIndex < catchUpsByShard.size(); shardIndex++) {
            for (Transfer part : catchUpsByShard.get(shardIndex)) {
                parts.put(new Key(shardIndex, part.keyspace()), part);
            }
        }
        var finishedParts = new ArrayList<>(finishedSums);
        runningParts.forEach((key, previous) -> {
            Transfer current = parts.get(key);
            // A lower count belongs to a further catch-up of the same shard.
            if (current == null || current.completedRangeCount() < previous.completedRangeCount()) {
                int rangeCount = previous.totalRangeCount();
                finishedParts.add(
                        new Transfer(key.keyspace(), rangeCount, rangeCount, previous.receivedBytes(), -1, ""));
            }
        });
        finishedParts.removeIf(
                part -> parts.keySet().stream().noneMatch(key -> key.keyspace().equals(part.keyspace())));
        runningParts = parts;
        finishedSums = Transfer.combineByKeyspace(finishedParts.stream());
        return Transfer.combineByKeyspace(Stream.concat(finishedSums.stream(), parts.values().stream()));
    }
}
