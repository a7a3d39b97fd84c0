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
