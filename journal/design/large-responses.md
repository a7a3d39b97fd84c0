# One response shows each write whole, at any size

## Problem

A response that needs several reads of one partition [was checked](../bugs/cql/torn-large-response.md) by reading its rows again. The check took equal digests to mean that
nothing had changed in between. That is true only if a change cannot disappear, and it could in four ways:

| Way | Known from |
|---|---|
| The reads reach different replicas, and only one has the write | An expected failure |
| Rows are written and deleted, and later reads omit the repaired tombstones | An expected failure, and real nodes; see below |
| Compaction purges those tombstones | Reading the code |
| The only replica that had the write rebuilds | Reading the code. The first plan for the fix missed it |

Since tombstones vanished during a response, the digest counted only those of the last 2 s. It needed a rule that passes which only lost tombstones do not count, up to ten.
Since the end of a pass moved with each write at the head, it also needed reads beyond the response's end, with a margin.

## Options

| Design | Verdict |
|---|---|
| Bind the reads to the same replicas and the same omitted tombstones | Built. It needs nothing from a replica of 052ba24f |
| Pin a view of the partition on each replica | The only design that succeeds under any writes, in one pass. It is now feasible, since a memtable's partitions are immutable. But it puts leases and unbudgeted memory on the replicas, and those of 052ba24f cannot do it, so the check would have to stay beside it. Not built |
| Mark the HLC time of a write that changes one row, and check only the others | Stored atoms and those from older coordinators carry no mark. Not built |
| Take from the second pass only the cells that changed | A cell that was written twice hides the first write, so it is not exact |
| Bind the first read already, to avoid discarding it | Every read near the limit would lose its hedges and its coalescing. Not built |

## The design

`ReplicaBinding` records the first read's replicas, their incarnations, the range watermark and the two bounds below which dead atoms are omitted. Under it, the merge of those
replicas only grows, and every growth shows in the rows or in the sum of the omitted hashes. Any failure of a bound read starts a pass with a new binding.
Replicas [report what they have purged](../bugs/cql/response-outlasts-grace-period.md), since that is the one way in which the merge shrinks.

`ReadVerifier` keeps the boundaries of the first pass as fixed segments. A segment is found with a limit of 4 MiB and read again with one of 16 MiB, so it has room to grow. One rule then replaces the two
proofs for the first and the last read: the last changed segment is the pivot, and those before it are read again. The check stops at the first difference, so a spoiled pass costs one
scan instead of two. Five passes therefore cost no more than three did, and they also have to cover failed replicas.

Range tombstones enter the digest by their effect within the segment. Equal replicas do not return equal tombstones, because a read leaves out superseded ones only when memory is short.

A replica of 052ba24f reports no incarnation. In the simulator, a count at ONE showed one of a write's two rows when such a replica lost the only copy of that write and rebuilt between two reads.
So while a range has such a replica, bound reads at ONE use a majority, whose read repair gives the write a second copy. They then need that majority to be up.
Reading the pivot twice would not be exact, since a hint can bring the write back. Nor would a bound on the time between two reads, since a rebuild has no least duration.

### Wrong guesses

- That bound reads could do without hashing, so that the digest would not depend on boundaries. With a replica down, that would ship every unrepaired tombstone twice.
  Fixed segments made it unnecessary. They did need `Reconciler` to keep the sum of the omitted hashes, which it used to drop.
- That the purge horizon should be compared with the bound for omitted tombstones. During a move that bound is 0, so every response would fail. What matters is the watermark at the first read,
  since every atom that arrives later is above it.
- That a response must also fail once it is older than the grace period, because expired cells then lose their values. That change never reverts, so the digest sees it. The rule would have failed every long scan.
- That the sum of the omitted hashes changes only with what a statement sees, and that a bound read could end at the first quorum of its replicas.
  A [model-run test](../reviews/responses-test.md) refuted both.

## Result

`count(*)` of 600,000 rows at QUORUM through the Python driver, on three nodes that shared four CPUs of a busy machine with the client. Each write changes two rows. Each cell is one run of 12 s, so small differences in time mean nothing.

| Writes | 052ba24f | Bound reads |
|---|---|---|
| None | 32 right, median 0.37 s | 34 right, 0.34 s |
| At the head, up to 100/s | 20 right, 0.62 s | 28 right, 0.43 s |
| At the tail, up to 100/s | 33 right, 0.36 s | 35 right, 0.35 s |
| In the middle, up to 100/s | 11 refused | 20 right, 0.63 s |
| At both ends, 1/s | 32 right, 0.35 s | 30 right, 0.40 s |
| At both ends, up to 100/s | 11 refused, 1.2 s | 11 refused, 1.2 s |

The response now discards the read of 16 MiB that showed the partition to be too large. For this partition that is a fifth more rows read, which these runs cannot resolve.

To show the bug on real nodes, a count of 3 million rows ran for 60 s beside a writer that inserted a pair of rows every 2 s on average, and deleted it 150 ms later. Repair was made faster than a pass
(`tick_interval` 50 ms, `seal_margin` 300 ms). On 052ba24f, 1 of 19 counts was odd and 1 was refused; with bound reads, all 22 were right. That is one run each, and too few to show the fix by itself.
An earlier attempt paused the coordinator between two reads instead. It showed nothing, since the pause mostly ended the statement with an error.

Clusters of two upgraded nodes and two of 052ba24f were counted at ONE, QUORUM and ALL, once with a coordinator of each release. In two of the three runs of each, the other nodes were paused for up to 3 s or killed.
All 250 counts that succeeded were right. The 24 errors were at ALL, during those faults.

Each of the five safeguards is caught when it is removed: the check itself by the third random seed, and the four rules of the binding by a scenario in `LargeResponseTest`.
With the workload in every seed, random runs also catch unbound replicas, by seed 20. In 400 seeds they caught neither rule for tombstones, which needs a write and its delete around one read.
The unchanged code passed 1,200 ordinary seeds, and 1,200 with the workload in every seed.

## What still fails

Steady writes to two or more segments get `Invalid`, as before. No reader of current values can do better. If a cell differs between two reads, it may have been written twice, and
the first of those writes may be one that the response shows in another segment. That includes [some rewrites of an inexact key](../bugs/cql/exact-clustering-reports-change.md#what-remains).
A pinned view is the next step, once no supported release lacks it.

[Pages are read at different moments](../bugs/cql/torn-large-response.md), and no design changes that: the client already has the earlier page.

## The classes

`SelectExecution` had 594 lines and three jobs. `PageAssembler` now orders the partitions and ends the page, `PartitionCursor` takes the rows of one, and `ReadVerifier` decides without I/O.

Five levels could start a read over: `FetchAttempt`, the coordinator's request, `ReservingStore`, `SelectExecution` and the statement. Three remain: `ReadRequest`, `PartitionCursor` and `StatementRunner`.
Fewer would mean repeating more than necessary. A refused replica would repeat a whole statement, and a short result would repeat the other partitions of its page.
