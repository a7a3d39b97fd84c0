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

These runs missed the target: the best rates were 140 MB/s on one node of three cores, and 113 MB/s on each of three nodes of one core, with large values.

By a profile, large values cost about 2 s of processor time per GB. A `zolt` row costs 0.23 µs to read and convert, 0.39 µs to pack again, and 0.36 µs in the compaction that follows.
It has only 19 bytes in the snapshot, so a core restores 30 MB/s of such rows, and 200 MB/s would need seven cores before compaction. No run had that many, or 20 GB.

## Waiting less for the disk

One cold node with three shards and a heap of 3 GiB restored 4.0 GB of random 32 kB values, or 26.4 million `zolt` rows in 0.85 GB. It shared five cores with the command and with
simulations, on a machine with a load average of 60 to 120. The snapshot was on the node's disk, probably in the page cache. Rates include about 2 s for the command's start.
CPU is the node's processor time per GB of snapshot. Compilation is 15 to 25% of it.

**Roofline.** By one run of `dd` each, the disk read 850 MB/s, wrote 960 MB/s with one sync, and wrote 390 MB/s with a sync per MiB.
Large values cost 5.5 s/GB, which allows 900 MB/s on five cores. Small rows cost 33 to 48 s/GB, which allows 100 to 150 MB/s.

**Profile.** With large values only 1.1 to 1.5 cores were busy. Of about 45 s in slices, 21 s were the [write-back of 256 KiB pieces](background-disk-use.md#choices), and 13 s were the sync per MiB.
Both protect live requests, and there were none. Small rows have a flat profile: packing is 19% of the processor time, scanning 18%, converting 8%, and assigning HLC times 4%.

| Variant, in unchecked runs | Large values, MB/s | CPU, s/GB | Small rows, MB/s | CPU, s/GB |
|---|---|---|---|---|
| Before; some runs were profiled | 198, 281, 230, 204\*, 226 | 5.5 to 5.9 | 53, 48, 40\* | 33, 41, 44 |
| Before, with `--concurrency` 12 for large values and 8 for small rows | 276 | 5.6 | 46\* | 51 |
| A: read the next rows during a write | 287, 216\* | 6.0, 5.9 | 49, 44\* | 46, 48 |
| A with `--concurrency 8` | | | 56\* | 46 |
| A without the sync per MiB | 288 | 5.8 | | |
| A without that sync and without write-back | 377, 381\* | 6.0, 5.6 | | |
| **A and B: without live traffic, no write-back, and a sync per 4 MiB** | 410, 408 | 5.2, 5.1 | | |

\* The background threads had nice value 0. The guess that their priority starved them was wrong: nothing changed.

B is the gain. A alone gained 2 to 10% over the adjacent run, which is within the noise. It stays because a stream otherwise cannot use more than one core, or read a bucket while it writes.
More streams make smaller files, and compaction then raised the bytes written from 1.03 to 1.14 times the snapshot, so the default stays 4.
B keeps a sync per 4 MiB, because metadata and rare requests share the disk, and syncing whole files was no faster.

These runs alternated, while test suites also used the cores and the disk. After each, `tutti verify` passed, and a scan had the source's row count and sum of row checksums.

| Snapshot | Before, MB/s | CPU, s/GB | A and B, MB/s | CPU, s/GB |
|---|---|---|---|---|
| Large values | 134, 137, 175 | 5.4, 6.3, 6.1 | 227, 271, 282 | 5.2, 5.0, 5.3 |
| Small rows, one pair, with more competition in the first run | 31 | 48 | 49 | 42 |

Three nodes on the same five cores and disk, with heaps of 2 GiB, each ingested all the large values at 150 MB/s for 6.1 s/GB, in one checked run of A and B.
One checked run without them reached 87 MB/s for 7.8 s/GB.

## What remains

- No run had 20 GB, a bucket, or live traffic. Under live traffic B is off, so the rates of A apply at best.
- A node that only receives other coordinators' writes has no live traffic by `LiveTraffic`'s definition. Its log then waits behind syncs of 4 MiB, and only the scheduler's disk budget yields.
- Small rows need about eight such cores for 200 MB/s. Rewriting the ids and times of a packed block without unpacking its rows might halve that, but the totals hash unpacked rows.
- A batch's file is smaller than a quarter of a base file once the shard is large, so compaction rewrites it. Larger batches would join the base run at once.
- Each batch opens [the files that overlap it](../bugs/snapshots/restore-opens-all-files.md), at the coordinator and at each replica. In a distant bucket that is two requests per file.
