# How many reads a shard keeps in the device

## Problem

With data ten times memory, some windows had a read p99 of 12 to 18 ms and a write p99 of 10 ms, only while all three nodes ran. They were attributed to `RingBlockLoader`.
At saturation a block took 3.1 ms, the log made 151 syncs a second, and the kernel's `iou-wrk` threads used a fifth of a processor on each node.

## Cause

fio read 4 KiB blocks of the nodes' files through io_uring, for 2 s a line, on the disk that the three nodes share. It has one queue, 128 tags, `mq-deadline` and 256 requests.

| Threads × reads in flight | Reads/s | p50; p99, µs | CPU for each, µs |
|---|---|---|---|
| 1 × 1 | 7,900 | 87; 173 | 53 |
| 3 × 8 | 74,000 | 272; 436 | 15 |
| 9 × 4 | 87,000 | 382; 634 | 22 |
| 9 × 8 | 100,000 | 675; 970 | 20 |
| 9 × 16 | 70,000 | 2,072; 3,293 | 35 |
| 9 × 32 | **27,000** | 9,764; 33,423 | 49 |

Nine shards with 32 reads each exceed the kernel's 256 requests, and six do not. A read that gets no request moves to a kernel thread, and the log's writes wait with it.
The disk then serves less than the load, so a short delay keeps itself alive. One node with 12 shards would do the same to its own disk.

## Options

| Option | Verdict |
|---|---|
| A fixed limit of 8 | A loop with iterations of 2 ms could start only 4,000 reads/s, and a network volume would be left mostly idle |
| A limit from `nr_requests` | It does not know of other users of the disk, and the throughput falls well before that limit |
| `RWF_NOWAIT`, with `EAGAIN` as the signal | It comes only at a full queue, where a sync already takes milliseconds |
| A thread that submits for all shards | It would take a fifth of the shards' work, but needs a processor, and adds two wakeups to a read. Not built |
| Submit nothing while reads are overdue | After the delay every shard submits its whole backlog at once. Not built |
| **A window that follows the latency** | Built |

[An adaptive limit](direct-reads.md#the-loader) had been rejected, because a busy loop looks like a slow disk. The window therefore uses a lower bound: a read's age at the last poll that did not find it.
Reads that have completed, and that the loop has not taken yet, do not count toward the window. The reference is the least mean latency of a round, since one that forgets would rise under lasting overload.

The first version never raised its reference. A model-run tester then gave a device with reads of 10 ms five fast ones, and the node refused half of 1,500 reads/s until its restart.
So a device that takes over 2 ms for 250 ms under the smallest window now sets a new reference, and a greater `disk.max_concurrent_reads` raises the smallest window too.
One shard cannot tell a parallel device of 1 to 2 ms that was once much faster from a disk that other shards saturate. On such a device the window stays at its minimum.

## Result

Commit b57029c0 and fcea348a ran alternately on an idle machine, at 55,000 operations/s with uniform keys, and with phases of 20 s. The second has the window, the two changes of
[the loops](slower-processors.md) and the first change of [uncached reads](uncached-reads.md). Cells are the read/write p99 of the two healthy windows, in ms.

| Run | b57029c0 | With the window |
|---|---|---|
| 1 | 18/12, 11/10 | 1.6/2.9, 1.6/2.6 |
| 2 | 9.4/10, 14/12 | 19/5.7, 1.4/3.0 |
| 3 | 1.8/3.5, 1.7/3.1 | 1.5/3.0, 1.6/2.9 |

The writes no longer follow the reads, but the reads' bursts remained. The disk's counters, sampled every 5 ms, then showed 80,000 to 108,000 small reads/s for up to 8 s, under a load that needs 50,000.
No large read, write or discard came with them. My guess had been compaction. The extra reads were [hedges](read-coordination-cost.md), which are also sent only while three nodes run.
