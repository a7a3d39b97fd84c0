# Changing the shard count

## Problem

Files belong to shards, so the count was fixed for the life of a data directory. Using more cores meant replacing the node and
copying all its data.

## Options

| Option | Verdict |
|---|---|
| Rewrite the files by range at start-up | Takes as long as a full compaction, with the node down |
| Many fixed shards on fewer threads | Needs no format, but cannot exceed the first count, and every shard costs memtables and peers |
| **Hard links, with foreign ranges hidden in the manifest** | The choice. The cost is one flush and one link per file and new shard |

The `layout` file was the obvious commit point, but it has no checksum, and a wrong count in it would delete shards. The count is in
every manifest instead, and the commit is the rename of shard 0's staged manifest. A start syncs that directory before it believes the
rename: after a kill it could otherwise install the other manifests, and then lose the rename to a power loss.

## What a new shard inherits

| State | Rule | Reason |
|---|---|---|
| Replica states, obsolete ranges, damage | Those of its ranges | |
| Seal, timestamp floors | The highest | Peers rely on each old shard's refusals |
| Witnesses of peers | The latest of each | A peer must still learn of its rollback |
| Its own starts | Those of the old shard with its index, then a start numbered above all | A peer may hold a witness of an earlier shard with that index, after a shrink and a growth |
| Proofs of its disk | None | Its ranges come from shards with different proofs, and the flush raises the positions that the marker compares |

An epoch records the new count before shards start. A proposal of an earlier, killed start can be decided later, which stops the node.
Until it stopped, a starting shard would have taken the metadata's count and marked the wrong ranges obsolete, so it now takes the
storage's. That came from reading the code; no seed had reached it.

## Checks

`ReshardingTest` interrupts changes among 1 to 5 shards at random disk operations, and the simulator restarts nodes with other counts
among its faults (1,200 seeds, none failed). Three real nodes with 2.7 million rows were started by commit 1441405, killed together
under `tutti bench record`, upgraded, and changed from 2 shards to 3, 1 and 4, and from 4 to 2. No answer was wrong, the copies were identical, and
the shards' directories grew by under 1% at each change.

Not measured: large data, and a nearly full disk, where a file's space returns only once every shard that links it has replaced it.
