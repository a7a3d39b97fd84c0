# Reads as plan, load and merge

## Problem

A read on the event loop that lacked a block threw `WouldBlockException`, and a read thread repeated the whole read with blocking
calls. The exception said nothing about what was missing, so nothing could batch disk reads, share them, or replace the threads.
That matters, because [with data on disk](cold-reads.md) the read call is the largest cost:

| One 4 KiB random read | CPU, µs |
|---|---|
| `pread`, buffered or direct; io_uring, one at a time | 37 to 39 |
| io_uring in batches of 4; 16; 32 | 10.6; 4.7; 3.3 |
| The same through Java's FFM API | 13.4; 6.1; 5.8 |
| The read threads of 052ba24f, per read that reaches them | 51 |

A prototype with io_uring cut a cluster's CPU per operation by 21% to 45%. This change builds only the structure for that.

## Who finds the blocks

| Option | Verdict |
|---|---|
| A planner beside the merge, as in the prototype | It must repeat the merge's choices: whole partition or slices, header, row filters, summaries, direction. It also searches each index twice when everything is in memory. Not built |
| A merge that suspends and resumes | Every iterator would become a state machine. Not built |
| The merge's first step is the planner | Built |

A merge positions every source before it returns a row. A file that lacks its block adds the block to the `ReadPlan`, and reports
that it has no more rows. So one attempt names the first blocks of all layers and slices, and stops before it has merged anything. Its
result is discarded unless the plan is complete. A read from memory plans and merges in one pass, as before.

The price is that an attempt's sources may end early. Nothing of an incomplete attempt may reach a cache, a summary or a caller, so
`PartitionReader.read` returns null for it.

## Decisions

| Question | Choice | Why |
|---|---|---|
| Which view does a later attempt merge? | The one that the read began with | The prototype took the current view. A range may be discarded during a load, and the read would then answer "no rows" after the replica had checked that it holds the range |
| How far does a plan read ahead? | As far as the row limit reaches at the file's mean row size | A block too few costs a round and a repeated merge. A block too many costs a disk read |
| How many rounds? | Three, then a read thread | Each round repeats the merge, so the cost is quadratic |
| What does a failed load mean? | Nothing: a read thread repeats the read | Retries by sector and damage reports stay in one place. A block that was only read ahead is never reported |
| One thread per block, or per batch? | Per batch | A thread is woken once per round, as it was once per read |
| Range scans | A read thread at the first miss, as before | They learn their blocks one after another |
| Index keys that stay on the disk | A read of such an index always takes a thread | A comparison inside a binary search cannot return "missing". This is slower than before when the page cache has the key. It needs keys of 512 bytes in an index of 256 KiB |
| Memory of loaded blocks | 128 KiB per read and 6 MiB per shard | It replaces a pool of idle readers of the same size |

## Measurements

One engine with 128 MiB, 455 MB of `zolt` rows in 8 layers, uniform keys, 10% cache hits, and up to 128 reads in flight. Slices have a limit of
50 rows. For "disk", the files were evicted from the page cache before every 30,000 reads; 38% of the point reads and 74% of the slices then waited.
The builds ran alternately on four vCPUs of a busy machine. Process CPU per read, in µs:

| | Before | After |
|---|---|---|
| Disk, point | 33.0, 41.9, 36.9 | 33.9, 29.3, 32.4 |
| Disk, slice | 57.9, 74.4, 66.9 | 63.0, 45.5, 57.6 |
| Page cache, point | 7.7, 8.5, 7.9 | 8.4, 8.7, 8.2 |
| Page cache, slice | 15.2, 17.6, 16.2 | 15.6, 15.9, 14.4 |

Point reads from the page cache looked 5% worse. Four further pairs ran at the same time, on two vCPUs each, so that they shared the noise:

| | Before | After |
|---|---|---|
| Page cache, point | 8.9, 10.1, 9.1, 8.4 | 9.8, 10.4, 7.7, 8.7 |
| Page cache, slice | 17.4, 17.9, 16.0, 14.0 | 15.9, 18.8, 14.3, 15.3 |

Their means are equal within 2%, but the noise would hide a change of 5%. A hit in the partition cache runs the same code as before.

The loop now decompresses and merges what the threads used to. Its own CPU per slice from disk rose from 16.7, 19.6 and 19.3 µs to 25.7, 18.0
and 24.8 µs. For point reads it stayed near 13 µs.

The expectation was that the source would shrink. It grew by about 500 lines: the loader, the plan and the sharing of loads are
new, and the blocking merge has to stay for large reads.

## What io_uring needs

`EventLoop.createBlockLoader` returns the loader, so a ring belongs to the shard and moves with it. `loadBlocks` may queue its reads and
submit them once, before the loop sleeps. A block cache off the heap fits behind `FileHandle.tryRead`, where the page cache is now, and the loader
fills it. Storage needs no change for either. `DescriptorCache` may close an idle file's descriptor, so the loader must hold it during a read.

## Two merge loops stay

`FragmentMerger` and `RowMerger` share the rule for conflicts (`AtomCursor.comparePrecedence`), and the removal of shadowed atoms (`AtomRun`).
`RowMerger` takes two rows in memory, and copies runs of atoms without comparing them. `FragmentMerger` takes any number of streams, skips columns,
loads values on demand and pauses. One loop would put those checks on each atom of every write to a cached partition. That was judged from the code, not built.
