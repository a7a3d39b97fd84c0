# One log per node

## Problem

Each shard had its own log. On three nodes of 8 cores at 110,000 operations/s, twelve logs synced the one disk until it
stalled, and the p99 was 48 to 151 ms against 2.1 ms with one shard. Every sync also wrote a whole 4 KiB block.

## Design

| Question | Options | Choice |
|---|---|---|
| Who syncs | A shard that leads for the others; a thread with a queue; a loop that hands writes to a blocking thread | A loop of its own, whose blocking tasks run on its thread. The simulator then runs the same class. Under load it wakes for its timer and the disk, and each shard in the frame gets one task |
| Who encodes | Each shard, into pooled buffers; the log | The log. Records are immutable, so a batch is a list, and there is one frame buffer instead of several per shard |
| Manifests | One per node; one per shard | Per shard. Flushes and compactions need no order among shards, and a lost manifest costs one shard |
| The log's description | A header file; a copy in every manifest | Every manifest. There is no further file to lose, and the log's existence proves that a missing manifest was lost |
| Replay | One pass that dispatches; one pass per shard | Per shard, in parallel, from its own checkpoint. Rows that it purged or discarded stay below that checkpoint, however long an idle shard retains their segment |
| Backpressure | Pause the log; hold batches in the shard | In the shard, so one shard's compaction debt delays no other |
| Upgrade | Flush the old logs during recovery; copy their records; replay both until the first flush | The last. It is one atomic manifest write per shard, and needs no second flush path. The new log starts above all old ends, because peers have witnessed those |

A shard may now be applying one frame while the next is durable. Its checkpoint must then be its own frame and not the end
of the log. Removing that distinction passed 600 simulator seeds, so `SharedLogTest` forces the case.

## Measurements

Three nodes of 8 virtual CPUs and 4 shards on one disk, `zolt` at 110,000 operations/s with 40,000 listeners, 15 s. The
payload is 2.04 MB/s per node. The runs alternated, but **the host withheld 2 to 35% of the CPU time, so the latencies compare
nothing**; it also lowers the sync rates. The last line of each group shows what that does.

| Build | Steal | Syncs/s per node | Log MB/s | Write p99 ms |
|---|---|---|---|---|
| A log per shard | 12% | 3,700 | 15.2 | 47 |
| | 21% | 2,298 | 9.5 | 22 |
| | 35% | 474 | 3.1 | 154 |
| One log, 400 µs | 2% | 1,605 | 6.6 | 5.2 |
| | 19% | 778 | 3.8 | 20 |
| | 35% | 125 | 2.3 | 243 |
| One log, 1 ms | 12% | 747 | 3.3 | 22 |
| | 13% | 754 | 3.4 | 17 |
| | 33% | 155 | 2.4 | 209 |

## Padding

The fill interval of this section has since been removed, and the rule for stalls of the next one narrowed; see [the interval between syncs](sync-interval.md).

One log still wrote 3.2 times its payload.

**512-byte frames.** The JDK's direct I/O takes only multiples of the file system's block, so the log calls `pwrite` itself.
Synchronous direct writes of 1,536 and 4,096 bytes both took 100 to 120 µs and about 35 µs of CPU, so this saves bytes only.
A device with larger physical sectors rewrites acknowledged bytes along with each small write, so it keeps 4 KiB frames. I
expected this to settle the target, but the test machine's disk reports 4 KiB physical sectors. Forced to 512 bytes, with
400 µs between syncs, the log wrote 1.25 times its payload (one run at 110,000 operations/s, 1,329 syncs/s, a busy host).

**A fixed 1 ms** meets the target, but a client with a few writes in flight waits for nothing. So the interval grows from
400 µs to 1 ms only while frames are under 3 KiB and a write arrived in the last third of the interval. At 110,000
operations/s the log then wrote 3.6 MB/s in 797 syncs/s, 1.8 times its payload (one run, 2 shards on 3 CPUs, a busy host). A
log that reaches 1,000 syncs/s would write 2.0 times.

The rule does not recognize every closed loop, since answers that leave in two groups keep writes arriving. With 16 writes in
flight, alternating on a host with 12 to 16% steal, it gave 8,158, 7,518 and 7,164 writes/s against 8,058, 9,674 and 7,573
without it.

## A disk with a cap on operations

Such a disk serves its quota and then stalls until the next period. With one write in flight the log already follows the cap
on average, but at 2,500 syncs/s against a quota of 100 per 100 ms it stalls for 60 ms of each period.

| Rule | Why not |
|---|---|
| An interval of twice the mean sync time | Settles where the disk stalls half of the time |
| A fraction of the longest recent stall | One 30 ms stall slows every write for seconds |
| Add a 64th of each stall above 1 ms | The first version. A shared disk's 99th percentile of 2 to 3 ms alone would have tripled the interval |
| **Add a 256th of each stall above 3 ms, and decay over 4 s** | The choice |

The first three were rejected by calculation. On a modelled disk with that quota (`SyncPacerTest`), the choice keeps stalls under
10 ms and uses over 90% of the quota. It has not run on a real capped device.

## Reads

Only the second phase of a read with differing answers waits for the log. It waited whenever the partition had any pending write,
which a hot one always has. It now waits only for a write whose stamps overlap the atoms that it asks about. The gain was not measured by itself.

## Direct writes and power loss

Emulated power loss on real machines keeps direct writes, so it would not notice a missing `O_DSYNC`. The simulated disk drops or
tears a direct write until its sync, and `DiskFileSystemTest` reads the flags of the real descriptors.
