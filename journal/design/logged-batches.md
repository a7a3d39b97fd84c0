# Logged batches

A logged batch over several partitions was refused, although `BEGIN BATCH` is the default kind in every driver and object mapper.
[The internals](../../docs/internals/batches.md) describe the result. This entry has the options.

## Where the entry is stored

| Option | Result |
|---|---|
| On two nodes of other racks, unreplicated, as in Cassandra | Not built. It needs its own rules for lost disks, moves and removals |
| In an internal table of one keyspace | Not enough. Dropping that keyspace leaves the batch partial in the others: `LoggedBatchTest` shows it with the other copies removed |
| In an internal table of each keyspace of the batch | Chosen. Repair, rebuilds, moves, `verify` and purging needed no change |

The entry's token lies in the range of the first mutation. A random token would make a batch depend on replicas that it does not write, and would rarely be local to a token-aware driver's coordinator.

An entry is split into rows of 64 KiB, because a batch can have 32 MiB and one read ends at 16 MiB.

## Consistency levels

The entry may be deleted only when each mutation has a majority. Answering at ONE and tracking the majority in the background would need a second callback in every write.
The entry needs a majority anyway, so the mutations are written at QUORUM too. The cost is `Unavailable` where a partition has one live replica of three.

## Age

Replays obey the refusal of backdated writes, so a batch has a deadline. A replay cannot tell an entry that a majority had from one that a single replica had, since repair copies both.
If the second kind starts just before the deadline, an ordinary failure makes it partial. So an entry must be marked as started within half the grace period.

A first draft let the coordinator start at any age below that half, unmarked. A batch with `USING TIMESTAMP` just inside it was then abandoned by the replay 2 s later.
The coordinator now marks such a batch itself. Only batches older than a request timeout pay that write. [A quarter of the period was too much](../bugs/replication/backdated-batch-abandoned.md).

An abandoned entry stays for a day, as expiring cells. A counter in memory would lose the report at the next restart.

## Changes that miss a node

With `cql.allow_changes_with_silent_nodes`, a coordinator can send a batch by a schema that a `TRUNCATE` has ended. Skipping the truncated table then shows a part of a batch that began after the `TRUNCATE`.

| Option | Result |
|---|---|
| Replicas refuse entries by an old schema | Not enough. The coordinator's own replica stores the entry, and replays it later |
| A replay compares the batch's timestamp with that of the `TRUNCATE` | Statement records expire after 10 minutes, and a dropped table cannot take the mutation |
| The coordinator reads from each table at QUORUM first | Chosen. It costs one round trip, and only with that setting |

## Snapshots

Each shard is captured at its own moment. Saving the batch log with the files does not help: a batch can begin after its entry's range is captured, and end before another range is.

| Option | Result |
|---|---|
| Delay logged batches during the captures | They would be unavailable for 4 s or more, and again when a range is captured anew |
| One cut through all shards of all nodes | One slow node would suspend the whole cluster, and a failed copy would restart everything |
| Keep every finished entry for a day | Every batch would be stored twice, with or without snapshots |
| Keep finished entries during a snapshot, and save them after the last capture | Chosen |

The price is that a restored partition can hold a batch without the plain writes that preceded it during the capture.

Two first attempts were wrong:

- Replicas fenced stale coordinators by the epoch of the roles. That outlives the snapshot, so a node that cannot store epochs could never coordinate again. The fence now ends with the retention.
- A replica without the retention's epoch refused to take part in a cut, and the capture chose it again twelve times. A capture now prefers the replicas that have not failed it.

A restore skips a mutation by the purge floor of the part that has its range. The table's floor is that of the snapshot's end. With a grace period of 30 s it would skip most of the saved batches.

## Ballots that stayed open

Three simulator seeds ended with a ballot that nobody settled. One replica had stored a promise, repair had copied it, and that replica's disk was then restored from an old copy.
Replicas knew only the ballots that they had voted on, and scanned for others only after a start or a new epoch. An entry of the batch log could have been stranded in the same way.

A periodic scan would cost every cluster CPU time. Instead `RowImporter` counts the transfers that have brought rows of an internal table, and the one scanner of both kinds of table follows that count.

## Speed

Three nodes and the Java driver shared three CPUs of a loaded 32-CPU virtual machine and one disk, at QUORUM with fsync. Batches alternate between two tables, and write new keys.
Each cell is the range of three alternating runs of 1.5 to 3 s. A sample of each run's last batch was read back. Cassandra 5.0.9 ran afterwards on the same CPUs, with only 60 s of warm-up,
so its figures are too low for a ratio.

| Partitions × bytes, in flight | Unlogged | Logged | Cassandra, logged |
|---|---|---|---|
| 2 × 100, 1: median latency | 0.66 to 1.10 ms | 1.34 to 2.01 ms | 1.8 to 3.2 ms |
| 2 × 100, 64: batches per second | 21,200 to 30,700 | 10,900 to 21,000 | 1,040 to 1,290 |
| 100 × 100, 8: batches per second | 1,670 to 1,790 | 990 to 1,080 | 33 to 130 |
| 10,000 × 100, 1: median latency | 80 to 118 ms | 96 to 123 ms | Refused as too large |
| 15 × 1,000,000, 1: median latency | 103 to 123 ms | 389 to 411 ms | Not run |

A small logged batch takes two syncs in turn, so twice the latency is its floor. The largest take 3.5 times as long, because their entry is one write of 15 MB, which no step overlaps.
The project's own case is `tutti bench breadth --cases batch-logged`.

## On real processes

A coordinator was killed under 256 batches in flight, and stayed down. The other nodes replayed 39 batches, and none of 154,714 was partial.
Snapshots to a directory and to a bucket were taken under load, the first with batches of 16 MB. Their restores had 25,006 and 74,437 batches, and none was partial.
The first such run failed: the JSON parser refused a page of over 20 million characters.
