# The CPU of a read that misses the caches

## Problem

With data ten times memory, storage took 15% of a node's CPU in b57029c0, and made a third of its garbage. The submission of the disk reads took another 15%.
A read had two attempts, one before and one after its load, and both searched the filters and the index.

| Share of a saturated node's CPU, % | First attempt | Second attempt |
|---|---|---|
| Choosing the files | 0.8 | |
| Roots and filters | 2.9 | 1.9 |
| The index's entries | 0.7 | 0.6 |
| The memtable | 0.9 | 0.5 |
| The block cache and the page cache | 0.8 | 0.1 |
| Pins and the table of loads | 0.7 | 0.4 |
| Copying, verifying and decoding the block | | 2.0 |

The first guess was that decoding or the merge was the cost. But a packed block was already decoded only as far as the row, and a row of one source was not copied.
Nearly all of the rest is misses in the processor's cache. The virtual machine has no hardware counters, so they were counted from the code, and timed by a loop of random loads while other work ran:

| Nanoseconds for this many independent loads | 1 | 4 | 16 | 32 |
|---|---|---|---|---|
| In 8 MiB | 195 | 267 | 355 | 636 |
| In 512 MiB | 415 | 441 | 521 | 927 |

So the shared L3 cache keeps nothing. A dependent step costs 200 to 400 ns, and a further line in the same step about 30 ns.
The probe of one layer had about 11 steps and 30 lines, and a node has four layers or more.

## Changes

| Commit | Change |
|---|---|
| 235a2171 | A read keeps a `PartitionLocation` per file. A partition in one block is never searched for again. Cursors are reused. A block that is not compressed is decoded in the buffer into which it was loaded. A pin is a counter in the file, not a lookup in a map. An index is searched eight ways at a time |
| 72a2d3f7 | `SegmentTable` leads from a key to the filter's words without the root and the index's objects. `PartitionLocator` does each step for all layers, and for all keys that `prefetch` has announced and that miss the partition cache. It costs 20 more bytes per segment |
| a322f098 | The memtable's Bloom filter, which another change brought |

`UncachedReadBenchmark` times the loop's share without the I/O. It ran on 1.8 GB from `bench/load-files` with one shard, in six layers and a memtable, and evicted 512 KiB of the processor's
cache between batches. The builds took turns in one JVM, for 12 to 24 rounds. Each line is one run, with the median µs per read of its last two thirds. The machine was oversubscribed, so only a line's ratios count.

| Keys; reads per batch | b57029c0 | 235a2171 | 72a2d3f7 without the memtable's filter | With it |
|---|---|---|---|---|
| Uniform; 4 | 14.6 | 10.3 | | |
| | | 12.4 | 10.5 | |
| | 14.9 | 11.4 | 10.3 | |
| | 17.1 | | 12.0 | 10.8 |
| | 15.3 | | | 9.4 |
| Uniform; 1 | 15.2 | 12.6 | 10.8 | |
| Zipf; 4 | 9.0 | | 6.0 | |
| | 8.8 | | | 5.8 |
| Bytes allocated per uniform read, of which the result has 300 | 3,120 | 860 | 790 | 790 |

The time fell by 37 to 39%, and the garbage by 75%. **The goal of half the time is missed.** Two thirds of the rest precede the load. Locating the files is a third of the total, and no other step has a tenth.

In `StorageBenchmark`, a hit in the partition cache took 0.8 to 1.0 µs against 0.9 to 1.2 before, in one run. A scan took 160 to 290 ns per row against 190 to 280, but its first passes, before the compiler had finished, were up to twice as slow.

## On three nodes

One saturated run with uniform keys, on the [files of 20 GiB](../measurements/ten-times-memory.md) and the writes of many earlier runs, gave each node another build of the storage module.
Everything else was b57029c0, with `disk.max_concurrent_reads=8`. All three were profiled in the same 30 s, while other work loaded the machine's remaining processors. The submission is the control, since its code did not change.

| CPU per read, µs | Before the load | After it | Both | Submission |
|---|---|---|---|---|
| b57029c0 | 23.7 | 15.6 | 39.3 | 20.2 |
| 235a2171 | 19.5 | 8.0 | 27.5 | 19.2 |
| 72a2d3f7 without the memtable's filter | 16.6 | 7.2 | 23.8 | 20.0 |

That is 39% less, from 17% of a node's CPU to 11%. The builds were not rotated among the nodes, and the run shows no effect on throughput, since they served one load together. No answer was wrong.
Locating the files still took 8.4 µs, and over half of that was for reads that no batch had announced together with another.

## What failed, and what was not built

| Option | Verdict |
|---|---|
| Overlapping the steps over the old objects, with loads of each root's pivots | 10.7 µs against 10.3 without it. It added about 50 lines per read, and lines are not free. It became a gain only with the flat directory, and was never committed without that |
| Interpolation within a segment | Not built. A shard has every nth range, so about half of the segments span a gap in the tokens. A file spans many ranges, so its directory can interpolate |
| One directory of all segments for each layer | Not built. Each flush and compaction step would rebuild it on the loop |
| Keeping the index in the location | Not built. A thousand waiting reads could retain many times the index cache's capacity |
| A pool of waiting reads | Not built. A pooled object is as cold as a new one, and a late completion could meet a reused one. The state of a read has under 500 bytes |
| Skipping the base run when a newer run has the row | It would save 0.08 of 1.35 disk reads, but needs each file's columns, which the format lacks |

## The compaction policy

A disk read costs more CPU than all of the above, so their number matters most. In the benchmark's files, three newer runs hold a tenth of the rows. All figures here are calculated, not measured:

| Files | Blocks per point read | Per slice of 20 rows | Per read of the mix | CPU to get there, for a shard of 7 GB |
|---|---|---|---|---|
| Three newer runs | 1.12 | 2.1 | 1.33, and 1.35 measured | |
| One newer run | 1.11 | 1.5 | 1.19 | 10 s |
| Only the base run | 1 | 1 | 1 | 100 s |

With 20 µs per disk read, and 5,000 to 10,000 reads a second in the shard, the first merge repays itself in 6 to 12 minutes and the second in 25 to 50. Merging small runs saves no
blocks, since a partition is rarely in two of them. So the best policy would merge a run once the disk reads that it has caused have cost as much as its merge. That policy would
not act within a benchmark of a few minutes, and one that did would compete with the clients. It was not built.

Smaller tiers would not pay either. A layer costs a read about 0.35 µs. Merging three runs at a time instead of six removes two layers on average, and rewrites each row 1.5 more times.
In the `zolt` mix that saves 0.5 µs per operation, and costs as much.

## Tests

`SegmentTableTest` compares the directory and the search with a sorted set, for skewed and equal tokens. `ReferenceModelTest` now also announces batches, and changes the files before it reads them.
The storage tests fail when any of these is removed: forgetting a loaded buffer after an attempt, forgetting content when its buffer is refilled, the check of the view's sequence,
the check of the preceding entry for a partition in one block, and the comparison of the row key whose filter result is kept.
