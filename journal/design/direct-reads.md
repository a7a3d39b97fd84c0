# Direct reads through io_uring, and a block cache off the heap

## Problem

With data at eight times memory, a QUORUM operation cost 155 to 224 µs of CPU in commit 052ba24f, against 15 in memory. 96 read threads shared two CPUs with the log
and the collector. Their queue's p99 was 4 to 78 ms, while a disk read took under 0.2 ms.

| One random read of 4 KiB | CPU, µs |
|---|---|
| `pread`, buffered or direct; io_uring, one at a time | 37 to 39 |
| io_uring in batches of 4; 16; 32 | 10.6; 4.7; 3.3 |
| The same through Java's FFM API | 13.4; 6.1; 5.8 |
| The read threads, per read that reached them | 51 |

A prototype without a cache saved 21 to 45% of the cluster's CPU. No well-kept library does file reads through io_uring, so `IoRing` makes the system calls itself.

## The loader

A ring belongs to a shard and is registered with its sockets, so it moves between threads with them. A ring per thread would give larger batches, and was not tried.

- A descriptor is reference-counted while a read uses it. Otherwise the descriptor cache could close it, and another file could take its number before the submission.
- A failed or short direct read is repeated on a thread, which alone decides that a block is damaged.
- Reads are aligned to 512 bytes until a device answers `EINVAL`, and then to 4,096.
- A shard has at most 32 reads in the device. An adaptive limit was rejected: the loop sees a completion only at its next poll, so a busy loop looks like a slow disk.

A read whose blocks were missing searches again when they arrive, but only the files whose filters admitted its partition. The first guess was that a second search
of all files is cheap, because the first has paid the processor's cache misses. On a busy machine it was not: the filters took 4.1% of a node's CPU in first attempts, and 3.7% in second ones.

## The cache

| Option | Verdict |
|---|---|
| Buffered reads through the ring | The kernel allocates and reclaims whole pages for each unaligned block, a hit needs system calls, and compaction evicts the hot set. Not built |
| A cache of fixed size, from the memory limit | Data that fits in memory would be held twice, and be cold after a restart. Several nodes on one machine would each take all of it |
| Pages of 4 KiB | A block of 1.5 to 2.5 KB would take up to two |
| A circular log of stored blocks with CLOCK, which grows by what is loaded from the disk | Built |

A node whose files fit in the page cache loads nothing, so it has no block cache and takes the same path as before. That case was not timed again. Otherwise the cache grows in chunks of 2 MiB, which a background thread
touches first. Forty times a second, a thread of its own measures the free memory of the machine and of each cgroup, and shrinks if less than an eighth is left.

That eighth is page cache, and flushes and compactions leave their files in it. A read that finds a block there copies it to the block cache. So the hot blocks of a new
file need no disk read, and no code has to map old blocks to new ones. Asking the page cache costs a system call, so a file that hits less than once in 16 times is only sampled.

The cache holds unverified bytes, so a file with a damaged block is no longer cached. The test for that found that `BlockReader` also kept a corrupt block in its buffer.

Saving the list of hot blocks for a restart was not built. Loading them costs the same disk reads as missing them, and would compete with the catch-up.

## Measurements

Three nodes of four CPUs shared one disk on an otherwise idle machine. Each had 4.6 GiB of aged `zolt` rows, a limit of 1,200 MiB and a heap of 700 MiB, which leaves almost no
memory for blocks. Keys were uniform. The build was d627d7a4, and each line is **one run**, with the range of three windows of 5 s. Threads are `disk.io_uring=false`.

| Loader | Operations/s | Server CPU each, µs | Read p50, ms | Read p99 | Write p99 | Disk reads per read |
|---|---|---|---|---|---|---|
| Threads | 40,000, fixed | 227 to 231 | 1.4 | 4.4 to 6.0 | 5.2 to 7.7 | 1.26 |
| io_uring | 40,000, fixed | 220 to 222 | 0.65 | 2.1 to 2.4 | 3.0 to 3.4 | 1.26 |
| io_uring, with submissions at least 150 µs apart | 40,000, fixed | 217 to 224 | 0.8 | 2.7 to 3.1 | 3.5 to 4.0 | 1.37 |
| Threads | 62,000 to 65,000, saturated | 169 to 171 | 6.0 | 24 to 27 | 25 to 35 | 1.7 |
| io_uring | 68,000 to 70,000, saturated | 128 to 131 | 5.7 | 15 to 18 | 15 to 16 | 1.9 |

Delaying submissions to fill batches saved no CPU and raised the latency. It is in 1302538f, and the commit that adds this page removes it.

The goal of 60 µs is missed. At saturation the shared disk did about 95,000 reads/s, which is its limit. The disk reads per read rise with the load. The likely cause is a table for read confirmations that was too small; ad4817d1 enlarges it, and [a later run](../measurements/ten-times-memory.md) needed 1.11.
One node with one copy spent 49 µs per operation at 27,000 operations/s, in batches of 14. Submission was 9% of that, the filters 6%, and decompression 5%.

At 55,000 operations/s the headline failed in every window: the read p99 was 90 ms while healthy, 32 ms with a node down and 19 ms afterwards, and 6,840 reads were refused during the catch-up.
That rate is 80% of saturation. Most of the worst seconds were attributed to the collector and to preemption, and one to a stall of 109 ms in the ring's task. The limit left under 200 MiB for
the page cache, so reclaim was a suspect. A later trace found none in the shards' threads.
