# The storage engine's memory structures

## Problem

The roofline allows about 7 µs of storage work per client operation: 1.46 replica reads and 0.81 replica writes. The
targets were 1 µs per point read, 2 µs per 20-row slice and 2 µs per write with its flush and compaction. Reading one
compressed block from the page cache already costs 3 µs or more, so reads had to avoid files. A dependent memory miss costs
several hundred nanoseconds without huge pages, so the number of pointers followed decides the rest.

## Method

`StorageBenchmark`: one engine, 9 million zolt rows, Zipf 0.99, ZGC with a 2 GiB heap, two cores, a real disk. Each
figure is CPU time in µs per operation, for three runs. The variants ran side by side on a busy machine; identical read code
differed by up to 40% between runs, so only larger differences, or ones that repeat in every run, mean anything. The runs had a
time limit, which cut those without a cache to one round and most of those with 200 MiB to two.

## Cache of merged partitions, or none

| | Point read | Slice | Write, on the loop |
|---|---|---|---|
| No cache (`partition_cache_size=0`), all rows in one or a few files | 7.4, 6.2, 7.5 | 9.3, 9.1, 9.4 | 1.6, 2.0, 1.7 |
| 120 MiB, 84% hits | 3.5, 3.2, 3.4 | 4.3, 4.0, 4.4 | 1.8, 2.0, 1.8 |
| 528 MiB, 97% hits | 1.1, 1.2, 1.2 | 3.2, 2.6, 2.7 | 2.5, 2.6, 2.5 |

Keeping the cache current costs 0.7 µs per write and saves 6 µs per read. Invalidating on a write was not built: the
partitions that are read most are the ones written most. An entry is one array that a write changes in place, so overwriting a
resume position allocates nothing in the cache. Caffeine would add a key and a node object per entry, and its admission
policy draws unseeded random numbers, which the simulator cannot replay.

## Each change by itself

| Change | Write, on the loop | Write, all threads |
|---|---|---|
| First version: a partition is an object, a key array and a row array | 3.1, 3.3, 3.2 | 4.1, 4.4, 4.2 |
| One array for key and rows (89f3781) | 2.9, 3.2, 2.9 | 3.8, 4.2, 3.8 |
| Prefetching a batch's hash slots (a2d814c) | 2.4, 2.6, 2.4 | 3.3, 3.6, 3.3 |
| Least timestamp per table, for compaction (4189a40) | 2.5, 2.6, 2.5 | 3.5, 3.6, 3.4 |

The single array was expected to halve the loop's share, since it removes two of four dependent misses. It gained only
0.2 µs there, and as much again in the collector. The prefetch gained more, though it is only a loop of independent loads
before the loop that applies the batch. The last change is a cost, paid so that a long compaction does not keep flushed
memtables on a small heap.

For partitions of 2,000 rows, a cache of decompressed blocks (df785ac) cut block reads per 50-row slice from 1.5 to 0.2, but
the time only from 24, 25, 25 µs to 20 and 21 (the third run hit the time limit); point reads did not change measurably. The
profile showed why: a hot wide partition is in every file and the memtable, and merging its rows costs more than reading them.

## What is left

Writes miss their target: 3.5 µs. In the first version's profile, 60% of applying a write was the memtable and 35% the
cache, mostly in memory misses. The test machine has no huge pages for ZGC's heap; the roofline's probe measured them at
a third to a half less. An off-heap memtable was not built: immutable arrays are what lets scanners and disk reads take a
snapshot without locks or reference counts.

## Bugs, and what found them

| Bug | Found by |
|---|---|
| The smallest partition cache could fill all its slots, and removal then probed forever | The reference model test, as a hang |
| After a failed sync, a restart replayed the frame from the page cache and appended after it; a later power loss left a hole that was reported as corruption | The simulator. Recovery now rewrites the last frame |
| An ingest still counted as staged when it triggered a compaction, which therefore purged nothing | Removing each purge safeguard: two tests still passed |
| A fast transfer could raise the file count until live writes were refused | Review. Ingests now wait for compaction |
| A read through many tombstones, or many range tombstones, held the loop without bound | Review. It moves to a read thread after 1,024 rows |

After the first fix, 12,941 further seeds of the reference model test, of 1,500 operations each, found nothing.
