# Test of reads as plan, load and merge

Model-made, by a tester who wrote none of [the change](../design/read-plan.md). It found no wrong answer, lost write, crash or leak.

## What was tried

Real nodes ran with caches of at most 2 MiB, and their files were evicted from the page cache every 5 to 10 ms. In the runs under load, a preloaded
library delayed each `pread` by up to 1 ms, and failed up to 1% of them with `EIO`. Clients compared every answer with an exact model.

The tables had small, wide and mostly deleted partitions, large rows, values of 2.5 MB and keys of 20 KB. Reads were reversed, paged, limited or
had several slices. In the first three runs, one read in five raced a write to its partition, and was repeated after that write.

| Run | Faults | Checked answers | Wrong |
|---|---|---|---|
| One node, blocks of 1 and 4 KiB | 4 kills, 4 stops, 28 `TRUNCATE`s, flushes and compactions | 44,478 | 0 |
| Three nodes, one or two of them at 052ba24f, blocks of 2 KiB | Two each of kills, stops, pauses, partitions and corrupted files | 65,884 | 0 |
| Three nodes after the fix below | Two kills, and one each of the others | 26,662 | 0 |
| One node, bursts of 600 reads that share blocks | `TRUNCATE`, compaction and `SIGTERM` during bursts | 74,612 | 0 |

In these runs, the nodes counted over 50,000 reads that waited for the disk. `tutti verify` found identical copies. After the bursts, no node held a deleted file open, and heap
histograms showed no waiting read or pending load.

Cold slices also approached a corrupt block and an unreadable block row by row, from both sides. They first failed at the same rows as
on 052ba24f, so a block that is only read ahead is not reported.

## Found and fixed

A burst that overflowed a shard's 1,024 waiting reads got `ReadFailure`: 423 of 4,500 statements, and none with the files in the page cache.
The coordinator reported the replica's `OVERLOADED` as it does for a write, whose outcome may be unknown. Reads now get `Overloaded` (`ColdReadBurstTest`).

## Changed tests

`EngineFixture.linkDataFiles` deletes a link that a power loss restored, and then links the current file as before. No assertion, seed or limit changed.
The other changes to existing tests only rename accessors.

## Open leads

- `ReferenceModelTest` ran 800 cases with 30% to 100% of cache misses instead of at most 30%. All answers matched. Seed 70356 failed its final assertion that
  `close` acknowledges all writes: the log was still waiting to retry after a full disk, and `close` then fails those writes by design. An unmodified seed could end the same way.
- The migration from format version 1 was only read, not run on real nodes.
- Not tried: kernels before 6.5, more files than descriptors, purging during loads, and tens of MiB of range tombstones in one cold partition.
