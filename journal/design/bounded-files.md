# Sorted runs of bounded files

## Problem

Size-tiered files spanned all tables and ranges of a shard, so every job cost as much as the shard was large. Writes failed on a
disk that was 60% full, adding nodes freed nothing, purging 47 MB rewrote 1.9 GB, and a fill ran at 36 to 90 MB/s.
The last commit with size tiers throughout is 1441405 ([compaction](compaction.md)); 6cb487c replaced them.

## Options

| Design | Verdict |
|---|---|
| Cut size tiers into runs, and delete each input file once the merge has passed it | Needs little space to merge, but a tombstone's file may go before its victim's, and overwritten data still reaches half of the disk |
| Leveled | Written 10 to 19 times, by the earlier measurements |
| Files at fixed power-of-two boundaries | Small recent files still span everything, so a merge of one span needs a way to consume a part of them anyway |
| Punch holes for departed ranges | Destroys the hard links of a snapshot, and pinned views |
| One base run; tiers above it; the manifest hides the spans that a compaction has replaced | Built |

Hiding spans makes any span of any set of files a legal compaction, so correctness does not depend on the policy. The same
mechanism, with hidden ranges, lets a file be partly owned after shipping or resharding.

Spans are merged in turn, so at any time they hold between none and all of the merge ratio. A garbage budget of 15% therefore
pays for merges at 30%, which write each byte 3.3 times instead of 6.7. The ratio follows the free space.

## Wrong guesses

The policy was tuned on the simulated disk (4,000 rows of 1 KB, 64 KiB memtables, uniform overwrites), and then on a volume of 8 GB.

| Guess | What happened | Fix |
|---|---|---|
| A file's rows are spread evenly over its tokens | A tier of partly merged runs is dense ahead of the sweep and empty behind it. Spans were merged again at once: compaction wrote 10.6 to 15.2 times the flushed bytes (with the purge allowance, which is huge at that scale) | Estimate by the root index: 5.5 to 5.8, without the allowance |
| Tiers of four | 5.5 to 5.8 times, 4.3 layers | Six: 4.7 times, 5.0 layers. Eight gave 4.3 to 4.6 with 6.3 layers |
| A lower threshold for joining a sweep avoids holes | At 0.3 of the ratio, a tight disk cost 9.0 to 11.0 times | 0.6: 8.5 to 10.0 |
| Each shard can account for space by itself | Two tiers took the same reserve, failed halfway, and left no room to finish either: the volume stayed at 100% | One account; large jobs leave half of the reserve |
| Hidden spans soon become free space | A flush file spans all keys and is freed only by the last merge of a sweep. With 20 of them, 500 MB per shard was replaced but not freed, and 305,000 writes were refused | On a limited disk, cut flushes and tiers into quarter-sized files, and rewrite a wide file once a quarter of it is replaced |
| Slowing writers to a twentieth is enough | Starved compaction was slower still | The pause grows with the cube of the missing space |
| A full disk can always write a manifest | With more files, the manifest no longer fit the simulator's last 2 KB, the log could not be recycled, and watermarks stopped | Spare files |
| A tier is always worth its work | With little space, one of 400 MB withheld its inputs from the merges that free space | No tiers below 24 layers while space is scarce |
| A new `Peer` may start with `fullUntilNanos` at the present | A request that began just before saw the disk as full, so every coordinator refused its first write. The simulator's clock stands still within a task and hid it | No disk counts as full before a refusal |
| Manifest writes can queue | A flush waited behind compaction steps, and writes were refused | Waiting edits share one write, and steps pause while flushes lag |

## Results

Single runs of `bench/space`, with incompressible rows of 4 or 16 KiB. All but the 5 and 50 GB nodes ran on a busy host, at times with
three runnable threads per processor. No answer was wrong.

| Measure | Size tiers | Bounded files |
|---|---|---|
| Loading 81% of an 8 GB volume | 140,707 of 1.6 million writes refused | None, in five runs |
| Then 30 minutes of 2,000 overwrites and deletes a second | Compaction had stopped for lack of space; run for one minute | **34,785 of 3.6 million refused**, within 36 s in which the host was most overloaded. Before the last fix above |
| The same for 9 minutes, after that fix | | None of 1.1 million refused. Not repeated for 30 minutes |
| `tutti compact` on that volume, under writes | | 89 s, none refused |
| Write amplification there, the log included | | 9.3 |
| Write amplification of a load, the log included: 2 GB in 2 shards | 4.1 | 4.8 |
| 5 GB in 4 shards | | 4.9 |
| 50 GB in 8 shards, 17 s after the load, with merges still running | 6.7, calculated for a 40 GB shard | 6.0 |
| Purging half of a 100 MB table, beside 2 GB | Had not begun after 65 s | 61 MB rewritten |
| The same beside 5 GB | | 50 MB. The 50 GB run ended before this step |
| Dropping the large table | Within 4 s, and 50 MB rewritten | Within 4 s, and nothing rewritten |
| Three nodes of 1.5 GB become six | | The observed node halved within 35 s of the new nodes' start, and rewrote 65 MB |
| Rebuilding 3 GB of 16 KiB rows, three cores a node, under 2,000 reads/s | About 14 s; p99 3.6 ms | About 9 s, or 330 MB/s; p99 4.6 ms |
| `StorageBenchmark DIRECTORY 30 60000 20 60000 overwrite`: times a flushed byte is written | 3.5 | 4.5 |
| Its blocks per cache miss | 3.4 | 2.4 |
| Its space over live data, mean and greatest | 1.32, 1.60 | 1.24, 1.39 |
| Indexes and filters of `zolt` rows, when their cache is small | 2.3% | 1.1% loaded after 900,000 reads, with base blocks of 8 KiB |

The last four figures for size tiers are from earlier entries. In the 50 GB load, compaction had written 2.2, 3.1, 3.5 and 3.8 times
the flushed bytes at 12, 25, 36 and 50 GB. Each sixfold growth adds a tier, and so about one write: 300 GB in 8 shards should
come to about 7, and to 8 with the padding of the log, which none of these figures includes.

The rebuild misses 400 MB/s. Its first six seconds, in which the new node warms up and batches grow from one range, moved 0.6 GB, and the last
three 2.4 GB. Rows of 16 KiB favour streaming; small rows, where it ran at 36 to 90 MB/s, were not measured again. Nor were three nodes
of 15 GB: the outage, rebuild and purge ran with 2 and 3 GB each.

Throttling has a floor, since the log pauses at most 100 ms per batch. A node whose compaction gets less than about
eight times that floor's bytes still fills its disk, refuses writes and recovers.

## Choice

Bounded files. They write more than size tiers, most of all on a tight disk, and in return a node can use four fifths of its disk.

## Reads under overwrites

The target of 1.3 disk reads per read is near for tables with one row per partition (1.05 blocks after a load, 1.07 after a full compaction
under overwrites; a steady state was not measured), and missed by `zolt`, whose partitions of 5 to 20
rows have a part in most layers. Leveling saved only 14% of the blocks when it was tried. A filter per row in the newer runs would
bring single-row reads near 1.3, but such a read could no longer fill the partition cache, and slices would gain nothing. It was built later; see [cold reads](cold-reads.md).

## Full-size runs

Single runs of `bench/space/scenario`, on virtual machines of 4 or 8 AMD EPYC vCPUs with one loop device per volume; the 5 and 50 GB
nodes shared a busy 32-vCPU host. No answer was wrong. Amplification includes the log, without its padding.

| 30 minutes of overwrites and deletes, live data at 80% | Writes | Refused | p99 | Amplification |
|---|---|---|---|---|
| 8 GB volume, 2 shards, rows of 4 KiB, 354daa0 | 3.6 million | 0 | 6.7 ms | 8.3 |
| 12 GB, 4 shards, 1 KiB, 354daa0 | 9 million | 0 | 6.8 ms | 7.6 |
| 24 GB, 4 shards, 4 KiB, 354daa0 | 5.4 million | 0 | 4.5 ms | 8.4 |
| The same with 92b2b758, below | 5.4 million | 0 | 8.0 ms | 7.6 | |

### Write amplification

One engine on the simulated disk, with uniform overwrites, as merges + tiers + 2 for the log and the flush. Its reserve is 6% of the
disk, so it is tighter than a real one.

| Policy | 100 memtables, 80% full | 300 memtables, 40% full |
|---|---|---|
| Before | 10.05 = 6.6 + 1.4; 13.9 layers | 7.63 = 1.7 + 3.9; 11.2 layers (7% more data) |
| Tiers of eight | 9.77; 15.5 layers | |
| Tiers only from 12 layers on | 9.82 | |
| No input above a quarter of its tier | 9.61 = 6.7 + 0.9; 15.7 layers | 6.79 = 2.0 + 2.7; 12.7 layers |
| Above a sixth | 9.95 | 6.41; 14.4 layers |
| A quarter, and sweeps from 0.8 of the ratio | 9.61 | |
| A quarter, and a merge ratio of nine times the free share | 8.87 | |

The guess had been that tiers cost one write per sixfold growth. But a run joined a tier if it was at most 1.25 times the others
together, so five flushes took the last tier's output along. A quarter, and eight times the free share, were kept. The load of 50 GB
fell from 6.6 to 5.9 and 6.0, all after compaction had ended; the 6.0 of the table above was read before that. 6 GB in the same 8 shards
took 4.6 and 4.5. That is 1.5 per tenfold growth, or 7.1 at 300 GB; the simulation gave 6.8 at half of that size per shard.

A load of new rows into a tight disk still merges at the low ratio, although that frees nothing.

### Purging was not flat

Deleting half of a 1 GB table rewrote 541 MB beside 5 GB, and 980 MB beside 50 GB. In the larger shards several of the table's files
share a span. A merged file is smaller, so it shared the next span too, and was rewritten again. Neighbours now share a span only
if they lie under equally many runs.
Then 558 MB were rewritten beside 5 GB, and 1,222 and 523 MB in two runs beside 50 GB. The second logged its compactions, and each
file of the table was an input once. The first did not; its excess may have been tiers of the other table that the tombstones' flush made due.

### Files that stay after they are replaced

A snapshot's links and an export's open files were not counted. On a tight disk, less space raised the merge rate, each merge of a linked
file took more space, and the disk filled without any write. A compaction now reserves such inputs too, and below the largest merge ratio
linked files are left alone. Shards share links after resharding, so a file counts as linked if it has more links than engines that hold it.

On a volume of 6 GB that was 79% full, all files were linked, and then 80,000 rows were overwritten. 354daa0 filled the volume and refused writes.
Now it reaches 91% and refuses none.

### Freeing a full disk

`full`, with three nodes on volumes of 4 GB that were filled until they refused writes before each step:

| Step | Observed node | Rewritten |
|---|---|---|
| Deleting 480 MB; none failed | 3,362 to 2,892 MB within 60 s, of which 30 s are the grace period | 2.0 GB |
| `TRUNCATE` of 490 MB | Back within 10 s | 47 MB |
| `DROP` of 490 MB | Back within 11 s | 530 MB, with the merges that the fill had left due |
| Doubling the cluster | 3,475 to 1,738 MB, 48 s after the new nodes' start and within 11 s of the first freed byte | 1,350 MB, 530 of it before any range left |

The last figure is large because a range had 0.8 MB and a file 16 MB, and a full disk rewrites whatever is partly dead. A range gets
files of its own from a quarter of a file on, which is 64 MB of one table at most, or about 260 GB per node with 4,096 ranges.
A second run, after the changes above, took 70, 10, 11 and 42 s, and rewrote 3.4 GB, 550 MB, 500 MB and 1.1 GB.

### Three nodes of 15 GB

On three machines of 4 vCPUs, joined by tunnels with round trips of 2 to 3 ms (354daa0): one was down for 240,000 writes and caught up
14 s after opening its port, then lost its disk and was rebuilt under reads and writes, in 135 s. A quarter of the rows were deleted, and each node
went from 16.4 to at most 12.0 GB; the first within 60 s. No request failed, all 3.7 million rows were right, and `tutti verify` found the copies identical.
The tunnels use the nodes' processors, so p99 was 109 to 162 ms during the rebuild.

### Rebuild rate

6.3 GB of 4 KiB rows under 2,000 reads/s, with three nodes and the client on one machine of 8 vCPUs, whose disk copies 0.7 to 1.9 GB/s.
The new node opens its port after 13 s.

| Processors and shards of the new node | From launch | While files flow | Worst p99 of 5 s; healthy |
|---|---|---|---|
| Two, and one shard | 39 and 35 s | 230 and 260 MB/s | 8.6 and 6.8 ms; 1.2 to 3 |
| Three, and two shards | 22 s | 480 MB/s | 13.7 ms; 1 to 3 |
| All eight shared, and six shards | 22 and 21 s | About 700 MB/s | 50 and 37 ms; 4.5 |

With six shards, 97% of the bytes came as files. The rate follows the processors that the scheduler may use, and none of these machines had enough for
400 MB/s and a p99 under 5 ms together. A run of 3 x 15 GB on 8 cores a node did not end within its time limit, and left no figures.
