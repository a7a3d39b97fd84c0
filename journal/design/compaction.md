# Compaction strategy

This choice was later replaced; see [bounded files](bounded-files.md).

## Problem

Every file that holds a partition costs a block read on a cache miss, and every merge costs about 0.45 µs of CPU per row,
taken from the same budget as repair. Catch-up adds 140 million rows in minutes, so the cost of rewriting matters most just
when the node can least afford it.

## Options

Both merge a run of files in which each is at most a ratio times the size of the smaller ones together.

- **Size-tiered**: at least four files, ratio 1.25.
- **Leveled**: at least two files, ratio 10, which keeps one file per level. Added in 80d854a and removed in be2b5b9.

`StorageBenchmark` with 200 MiB of memory and 9 million rows (320 MB), three runs, CPU µs per operation:

| | Size-tiered | Leveled |
|---|---|---|
| Loading, per row, all threads | 3.4, 3.2, 3.1 | 4.4, 4.5, 4.3 |
| Point read, on the loop | 3.5, 3.2, 3.4 | 2.8, 3.0, 2.5 |
| Blocks per point read | 0.29 | 0.25 |
| Slice, on the loop | 4.3, 4.0, 4.4 | 4.5, 4.5, 4.2 |
| Zipf overwrites, all threads | 3.7, 4.5, 3.9 | 2.8, 3.2, 3.5 |

The last row is unreliable: compactions ran on into the read phases, and few happened at all. At this size the two are
about even for zolt's mix. The difference grows with the data, which a calculation of the two rules over equal flushes
without overwrites shows:

| Flushes | Size-tiered: times written, mean files | Leveled: times written, mean files |
|---|---|---|
| 30 (1 GB) | 2.6, 3.0 | 8.9, 1.4 |
| 1,200 (a 40 GB shard) | 5.7, 5.4 | 19.3, 2.4 |

## Choice

Size-tiered. Leveled would write a production shard three times as often to save a sixth of the block reads, since filters
already exclude most small files and the partition cache absorbs the partitions that are in all of them.

The price is space: a compaction needs room for its whole output, up to one shard's size. Runs of bounded files would remove
that, and were not built.

## Amplification under overwrites

A sustained uniform load took 2.4 blocks per read, and the comparison above had hardly any overwrites. It was repeated with
3 million uniform overwrites of 2.7 million rows, each followed by a point read, on a RAM disk; the arguments of `StorageBenchmark`
were `DIRECTORY 30 60000 20 60000 overwrite`. A third rule lies between the two: at least two files, ratio 2.5. It was added in
4b96c1f and removed in 82b1e69. Three runs each:

| | Size-tiered | Pairs | Leveled |
|---|---|---|---|
| Times a flushed byte is written | 3.5, 3.5, 3.4 | 5.5, 6.3, 6.1 | 10.6, 10.5, 10.6 |
| Blocks per cache miss | 3.39, 3.44, 3.41 | 3.11, 3.09, 3.04 | 2.89, 2.96, 2.95 |
| Space over live data, mean | 1.32, 1.32, 1.32 | 1.28, 1.26, 1.26 | 1.19, 1.20, 1.19 |
| The same, greatest sample | 1.60, 1.60, 1.63 | 1.58, 1.55, 1.55 | 1.28, 1.31, 1.31 |
| CPU µs per write and read, all threads, busy processors | 41, 38, 37 | 34, 38, 35 | 43, 41, 41 |

The guess that leveling would bring reads near one block was wrong. A partition whose rows are overwritten one at a time is in every
level as it is in every tier. Leveling saves 14% of the blocks for three times the writes, and pairs 10% for 1.7 times. CPU is about
even at this size, and the cost of rewriting grows with the data, so size tiers stay.

## Debt under a bulk load

Loading `zolt` rows into one node with a 256 MiB heap, on busy processors, left 73 files after 160 s, and rising. The
scheduler steers by latency, a saturating load always has slow requests, and so compaction stayed at its floor of a fifth of
a core. At 128 files the engine would have refused writes. The strategy was not the cause: the same load's compactions
wrote only 1.3 times the flushed bytes, and leveling would have tripled that.

From 36 files on, compaction now bypasses the scheduler as a flush does. Transfers stop at 32, so a catch-up alone cannot
trigger it. Above 48 files the log also slows writers down; see [large writes](large-writes.md).

## Garbage

Size tiers never reach the largest file of an idle table. Per-file tombstone thresholds were rejected, because a compaction
that cannot purge (the shadowed rows are in another file) is chosen again at once. A full compaction can always purge, so the
only question is how often to pay for one. It runs at an average rate proportional to the estimated share of garbage, which
bounds the cost of a wrong estimate and still removes all garbage in the end.
