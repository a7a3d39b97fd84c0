# A memtable without an object per partition

## Problem

With uniform keys nearly every write adds a partition to the memtable, and each was a byte array that survived young collections. In a profile of a saturated node with data on disk, the collector had 5.0% of the CPU time,
the flush's loads of those arrays 1.5%, and the growth of the hash tables, which passes every reference through the collector's barrier, 0.6%. Reads spent another 1.4% to find that their partition was not in the memtable, in about five dependent cache misses.

## Options

| Option | Verdict |
|---|---|
| Every version in slabs | A hot partition of 1 KiB would fill the memtable 20 times as fast as its writes do. Not built |
| Slabs outside the heap | Scans and reads hold partitions on other threads, so freeing needs reference counts, and every cursor reads arrays. Not built |
| **The first write in a slab, later versions as objects** | Built, for entries of up to 256 bytes. A partition that is written again leaves its entry behind, which counts toward the memtable's size |
| **Hash tables of primitive words** | Built. A hit on a rewritten partition has one more load, from the arena's list of objects |
| Tables of the previous memtable's sizes | It would save half of their allocation, but an empty memtable would hold megabytes that its size does not count. Not built |
| **A Bloom filter with one word per key** | Built. It takes at most 1/64 of the memtable's size |

## Measurements

`MemtableBenchmark` ran the old and the new code at the same time on one processor, twice, on a busy machine. Figures are CPU time in ns per write, for memtables of 40 MiB in a heap of 600 MiB.
Each write has one lookup. "Other threads" are mostly the collector. The changes were not timed apart, but only the filter affects the lookups of the first line.

| Keys | Write: old; new | Lookup | The flush's scan | Other threads | Allocated by a write, bytes |
|---|---|---|---|---|---|
| Uniform over 15 million | 803, 810; 749, 936 | 413, 429; 81, 96 | 776, 879; 409, 468 | 1,507, 1,338; 54, 111 | 310; 179 |
| Zipf over 15 million | 1,676, 2,091; 1,697, 1,947 | 885, 1,132; 643, 716 | 585, 695; 420, 457 | 1,378, 1,833; 130, 188 | 417; 310 |
| Zipf over 40,000 | 2,025, 2,295; 1,982, 2,406 | 774, 817; 828, 1,015 | Too few flushes | 997, 1,219; 414, 588 | 564; 458 |

The write itself is no faster. Earlier pairs, on different processors and with the filter among the prefetched loads, ranged from 30% faster to 50% slower.
A lookup that finds its partition is 7 to 25% slower, but such a partition is usually served by the partition cache, which comes first.

## The rest of a write's allocation

Cursors were 30% of what the write path allocated, because the compiler does not inline the decoding of an atom. The coordinator, the replica's server and the memtable now reuse theirs.
The log also keeps its list of open segments between frames. With 4,000 writes/s on three nodes, the write path's stacks allocated 1,320 bytes per write and node on commit b57029c0, and 890 with these changes and the slabs.
Each figure is one sampled profile of 15 s, and the second build also had other work on the path. **The goal of half is missed.** No remaining site has a tenth, and the CPU time outside the memtable was not reduced measurably.
`RecentWrites` still keeps four objects for each of a shard's last 8,192 writes.

## A suspected leak

A storage test's heap had grown by about 10 MB across a flush. Twelve rounds of that test's writes and flush left 337 or 338 MB each time, so nothing accumulates.
The heap grew only across the first flush, in which the log prepared a fifth segment of 8 MiB. The simulated disk keeps its files in the heap.
