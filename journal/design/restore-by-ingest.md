# Restoring by ingesting files

## Problem

A [restore](snapshots.md) sent every row through a coordinator, the network, the log and a memtable of each replica. The target is 200 MB/s per node.
Writing files is easy. The difficulty is that repair, moves and disk proofs all assume that a row entered through an admitted write with a recent HLC time.

## Options

| Option | For | Against |
|---|---|---|
| Link or copy the snapshot's files unopened | The speed of the disk for any rows | Table ids, column ids and HLC times are inside the blocks, and the format is fixed. The old times lie below every watermark |
| Rewrite with an old HLC time, on all replicas | No timing | Rounds never see such rows. A replica that is down, rebuilt, joining or restored from an image lacks them until an audit, and its reads count |
| Rewrite with the present time, and hold the closed timestamp meanwhile | No estimate | Every table of the shard loses its watermarks for the whole restore, and reads can no longer be confirmed from memory |
| **Rewrite with a future HLC time, and admit the files when it comes** | The batch is an ordinary write, so no other protocol changes | The coordinator must estimate the staging time, and a late replica is left to repair |

Only the last was built. A replica has 2 s from the HLC time, so the lead is 1.5 times the decaying maximum of recent staging times, less a second.

## Measurements

Cold nodes with heaps of 2 GiB, the command and the snapshot shared three cores and one disk of a machine with a load average of about 40. Times include about 2 s for the command's start.
"Writes" is the same build with `anti_entropy.transfer.min_ingest_size: 1GiB`.

| Snapshot | Nodes | Writes | Ingest through the background scheduler | Ingest, unpaced |
|---|---|---|---|---|
| 1.5 GiB of 32 kB values | 1 | 9.8 s | 12.5, 11.5, 11.5 s | 8.9, 8.5, 6.8 s |
| The same | 3 | 19.0 s | 13.6 s | |
| 13.5 million `zolt` rows, 245 MiB | 1 | 12.6 s | 11.9 s | |
| The same | 3 | 41.8 s | 21.8, 29.0 s | 33.9, 36.3, 38.0 s |

Only the paced and unpaced runs of the first row alternated. Unpaced appends on the low-priority threads are faster for large values, which leave the processors half idle under the scheduler.
They were slower for small rows, for a reason that was not found, and in one run a late replica needed 124,300 rows from repair. The appends are paced, which also yields to live traffic.
An unpaced restore of the `zolt` rows during which one of three nodes was killed and restarted took 37 s, and `tutti verify` found all rows identical.

The target is missed: the best rates are 140 MB/s on one node of three cores, and 113 MB/s on each of three nodes of one core, with large values.

By a profile, large values cost about 2 s of processor time per GB. A `zolt` row costs 0.23 µs to read and convert, 0.39 µs to pack again, and 0.36 µs in the compaction that follows.
It has only 19 bytes in the snapshot, so a core restores 30 MB/s of such rows, and 200 MB/s would need seven cores before compaction. No run had that many, or 20 GB.

## What remains

- A batch's file is smaller than a quarter of a base file once the shard is large, so compaction rewrites it. Larger batches would join the base run at once.
- Each batch opens [the files that overlap it](../bugs/snapshots/restore-opens-all-files.md), at the coordinator and at each replica. In a distant bucket that is two requests per file.
