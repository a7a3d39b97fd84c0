# A merge's memory must not grow with its inputs

## Problem

With [the budget](memory-budget.md) in place, `tutti bench hostile` still ended a node with 512 MiB of heap within three minutes in four
runs, each on one machine of eight cores; three others had not failed when they were stopped after four minutes. Each heap dump had 418 to 457 MiB live. A script
attributed every array to its shortest path from a root:

| Held | By |
|---|---|
| 57 to 89 MiB, a compaction | One block of **each** layer, as stored and as decompressed. Up to 128 layers are legal, and each may hold a value of 15 MiB |
| 32 MiB a writer | A large row in the open block until the next row came, and again in the output buffer |
| 140 to 290 MiB | A map of 44 MiB, read whole: three copies in a replica, six in the merge of two answers |
| 16 MiB each | Cursors that had last seen a huge row: in idle readers, the fragment splitter and the merger |
| 55 MiB | Full caches |

## Options for the merge

| Design | Verdict |
|---|---|
| Refuse large writes while the layers' largest blocks add up to too much | Transfers add files too, and four merges at once would still hold the sum four times |
| Store large values in files of their own | The best for write amplification, but a new format, and old files would still need a bound |
| Put a reference in the value's place, and resolve it after the merge | Every comparison, size and hash would have to tell references from values |
| Keep only the key of a waiting source, and load the sources of one row in turn | Fails for fragments, whose merge needs the atoms of all sources at once |
| **Keep the row without its largest value, marked as a fragment** | Built |

The others were judged by reasoning. The readers of a merge share 8 MiB equally. A larger block is read, verified and reduced to its
row without that value. The fragment flag sends the row to `FragmentMerger`, so the usual merge has no new test. It loads a value only
if it wins, or if timestamps tie. The last large block stays in memory, so one source costs no second read; with several, the winner may be read twice.

A writer encodes a row of 64 KiB or more at once. If a sample of 8 KiB does not compress, the row goes to the file from where it is.

## The rest

- **Results.** A result above 32 MiB must fit the shared part of its pool, or the read fails with `Invalid`. 63 MiB needs 1.4 GiB of heap.
  Streaming such a row to the client would lift the limit, but a quorum read must compare and merge it first.
- **Caches** give up what the node has reserved beyond its pools. A smaller cache on small heaps would have cost every user, always.
- **Range tombstones.** Compactions and scans held all of a partition's. Applying only the first ones is unsafe: a scan would ship a
  shadowed row to a replica that has purged the tombstone. They now keep the deletions of as many rows as fit 4 MiB, and read the
  header again for the next rows. That is quadratic, at one pass per 40,000 tombstones.

## A misleading test

Heaps of 400 and 420 MiB were meant to show the margin, and failed with only 292 and 304 MiB live. Below 512 MiB, ZGC's medium pages
shrink to 8 MiB, so that an array just above 1 MiB probably takes a page of 2 MiB for itself. Their dumps still named two of the stale cursors.

## Result

Three nodes with 512 MiB and the client shared a virtual machine of eight cores in each run. The generator is unchanged.

| Build | Seed | Minutes | Rounds | Exits, wrong answers | Bystander: succeeded, failed, p99 |
|---|---|---|---|---|---|
| The merge, the writer and the results' limit only | 15 | 63 | 464 | 0 | 107,479, 0, 391 ms |
| The same | 16 | 63 | 385 | 0 | 89,342, 0, 475 ms |
| Commit e19678a6, with paced writes | 1 | 62 | 580 | 0 | 96,071, 0, 406 ms |
| The same | 17 | 62 | 411 | 0 | 109,504, **407**, 363 ms |
| Commit e19678a6 | 54 | 62 | 528 | 0 | 102,360, 0, 377 ms |
| The same | 55 | 62 | 487 | 0 | 105,111, 0, 375 ms |
| Commit c72302ee, before its last rebase | 119 | 30 | 237 | 0 | 49,074, 0, 352 ms |

Seed 17's failures were 406 of `WriteFailure` and one timeout. Their cause is unknown; replicas refuse even small writes at 128 layers, or
once the small writes' allowance is used up.

With the stock Java driver at QUORUM, on a build just before e19678a6 with two experiments in pacing, one run each, no node stopped and no client was disconnected:

| Case | Heap | Outcome |
|---|---|---|
| 4,096 reads of 1 MiB, 256 at a time | 512 MiB | All succeeded, in 9 s |
| The same, 2,048 at a time | 512 MiB | 811 succeeded; the rest got `Overloaded` |
| 6,000 `IN` reads at once | 512 MiB | 789 succeeded; the rest got `Overloaded` |
| A client leaves with 700 reads of 1 MiB in flight | 512 MiB | Replicas made 100 reads instead of 1,400 |
| A map of 580 MiB; a kill of all nodes, `verify`, deletion | 512 MiB | All succeeded; reading it whole gave `Invalid` |
| 8,000 writes of 256 KiB with 64 processors visible | 1 GiB | Two shards; all succeeded |

This is evidence and no proof. The pools' oversize reservations can still add up to more than 512 MiB, and a scan retains the memtables of
its view after their flush without reserving them. The writer's gain in CPU was not measured.
