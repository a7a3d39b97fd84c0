# Reads from data larger than memory

## Problem

With data at ten times memory, a replica's point read should cost about one disk read and delay no other request. Two things
stood in the way.

## The index cache was too small

Indexes and filters are 2.3% of `zolt`'s files, which is 23% of memory at that ratio. Their cache had 4% of the heap, so a
read would have fetched an index from almost every file before its data block.

| Design | Verdict |
|---|---|
| Leave indexes to the page cache | Works while it has room, but costs a copy and a checksum of about 8 KiB per file and read |
| A compact form in memory, about a third of the size | A second index representation; not built |
| A larger fixed share | Wastes the partition cache's memory when the data is small |
| Let indexes take memory from the partition cache, up to seven eighths | Built |

With 988 MB in 8 files, a 256 MiB heap, uniform keys and no page cache, all 23 MB of indexes stayed loaded, where 10 MB had
been allowed. A read then took 1.07 disk reads of 6.3 KB. The old split was not run on this data.

## The loop submitted the disk reads

The wrong guess was that `preadv2` with `RWF_NOWAIT` only looks at the page cache. It does not wait, but on this kernel it
starts the I/O. The per-thread counters showed it: the loop had read 509 MB and the read threads 70. Submission was a quarter
of the loop's time, and it blocks when the device's 256 request slots are taken.

The loop now asks `cachestat` first. It then read nothing, and fell from 50% to 37% of the node's CPU samples. Throughput on
busy processors did not change measurably (4,700 and 5,700 operations/s, one run each). The price is one more system call per
block that comes from the page cache. Since the read threads now bound the queue depth, there are 32 per shard instead of 16.

## A block from every layer

Under overwrites, a partition has a few rows in most layers, and a miss loaded all of them for the cache.

| Design | Verdict |
|---|---|
| Leveling, or merging pairs | 14% and 10% fewer blocks for 3 and 1.7 times the writes ([compaction](compaction.md)) |
| Row hashes in every filter | Would double the base run's indexes, which already fill their cache |
| Row hashes in newer runs, for partitions with at most eight rows in a block; a full cache loads a whole partition only at its second miss | Built, in 9c409bef |
| Skip the base file if a newer row is above all its timestamps | The older row may have other columns, and replicas compare results, so summaries would need each table's columns. By calculation it saves about 0.2 blocks per point read. Not built |

| Blocks per cache miss | Before | After |
|---|---|---|
| Point reads, `StorageBenchmark DIRECTORY 30 60000 20 60000 overwrite` | 2.4 | 1.37 |
| The `zolt` mix on one node with a 512 MiB heap, 22 million rows, four samples between 13 and 30 million overwrites | 1.55, 1.88, 1.81, 1.94 | 1.44, 1.39, 1.36, 1.50 |
| The same per read, hits included | 1.47 to 1.83 | 1.15 to 1.36 |

A fifth of the mix's reads are slices, which still take every layer. Saturation with cached data, on three nodes of one core, could not tell the builds
apart: 52,000 to 97,000 operations/s in six runs before, and 64,000 to 87,000 in five after.

## Ten times memory

One node on four vCPUs, uniform `zolt` keys. A process that held the rest of the machine's memory kept the node's resident size plus the page cache
near the limit. The JVM takes 370 MiB beside its heap, so the page cache had only 100 to 160 MiB. The disk does 74,000 direct reads/s.

| Run | Operations/s | CPU µs | Blocks, disk reads per read | p99 at saturation |
|---|---|---|---|---|
| 354daa0, 7.8 GB in 890 MiB, 448 MiB heap, no overwrites | 16,000 | 180 | 1.2, 1.8 | 190 ms |
| 17.2 GB in 1.5 GiB, loaded with an 8 GiB heap, 7% overwritten, 2% to 6% steal | 16,000 | 180 | 1.29, 1.65 | 220 ms |
| The same after `tutti compact` with the 1 GiB heap, and another 6% overwritten | 35,000 | 104 | 1.16, 1.16 | 46 ms |
| Cassandra with the same rows and memory, 768 MiB heap, no mapped files | 14,700 | 260 | 3.2 disk reads | 72 ms |

In the second run, 15% of the CPU loaded indexes: files that are written under a large heap get 4 KiB blocks, whose indexes did not fit the small one.
In the third, the four processors were 91% busy: 34% in `pread`, 10% in sockets, 6% in LZ4 and checksums, 4% in index searches and 4% in waking the loop.
Five times Cassandra would need 50 µs per operation, and the read call alone takes 35 on this virtual disk. The next design to try is io_uring from
the loop, which would save two thread switches and the second search of the filters.
