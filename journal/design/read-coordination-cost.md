# What coordinating a read costs, and hedges on busy disks

## Problem

With data ten times memory, an operation cost twice its target of 45 µs. In a profile of b57029c0 at saturation, routing, coordinating and confirming
reads took about 7% of a node's CPU and 22% of its allocation. No method had 1%: the time is cache misses on small objects and per-range state.
With a node down, summaries alone took 3% of an in-memory node. So this layer could not close the gap, but its counters showed a larger waste, the hedges.

All runs were on a virtual machine whose other processors ran builds, which made it about half as fast. No answer was wrong.

## Hedges

At 55,000 uniform operations/s, three nodes on one disk hedged 6 to 9% of their reads. Nearly all of those waited for the disk, and the hedge added a read to it.
A patched build changed its policy at random every 3 s. The table has the windows after the compiler had finished, 10 or 11 for each policy.

| Hedge of a read that has no rows yet | Disk reads per read, median | Read p99 in ms: best, median, worst | Hedges that won |
|---|---|---|---|
| After 1.5 ms or three medians, up to a tenth of the reads (before) | 1.53 | 51, 89, 249 | 27% |
| Only after 250 ms | 1.37 | 5, 28, 107 | |
| Later by up to 20 ms, as far as hedges lose | 1.44 | 12, 92, 199 | 14% |
| Later by up to 20 ms, until 1% of the reads hedge | 1.43 | 15, 84, 281 | 8% |

**A longer delay failed.** Once a queue has formed, many reads pass any tolerable delay, and their hedges keep the queue long. Neither variant was committed.
Never hedging would leave each read of one stalled disk waiting for 250 ms.

So `SourceHedgeLimiter` bounds their number. A hedge costs the credit of 200 reads, and one that wins earns 250. At a win rate of 27% that allows 0.8% of the reads,
and above 80% it allows all. Reads wait for credit in order, so a burst behind one stalled disk is hedged 16 at a time.
A read that has rows, and lacks only the second answer, is hedged as before, since that needs no disk.

A second run, at 45,000 operations/s and on a later commit, alternated in the same way:

| Policy | Windows | Disk reads per read, median | Read p99 in ms: best, median, worst | Write p99 in ms, median |
|---|---|---|---|---|
| Before | 11 | 1.54 | 25.1, 53.8, 94 | 8.6 |
| Only after 250 ms | 12 | 1.42 | 2.0, 4.0, 21 | 7.6 |
| With the limiter | 13 | 1.43 | 2.7, 4.5, 23 | 8.1 |

With the limiter, 8% of its hedges won. Both runs had `disk.max_concurrent_reads` at 8. Nodes with a disk each were not measured.

A first version counted a hedge as useful only if it also answered within the hedge delay. `HedgeTest.hedgesEveryReadOfStalledDisk` failed with it, since a healthy disk can be slower than that.

A [later fix](../bugs/replication/reads-wait-until-overdue.md) added one hedge per 50 ms, which these runs did not have.

## Steps of one confirmed read

Counted in the code, for a coordinator that is a replica and a connection on another shard. Storage and `cql` are not included.

| | Before | After | Change |
|---|---|---|---|
| Clock readings | 12 | 3, and 2 per batch | A batch shares one `RequestTime`. A response is first judged by the attempt's start time |
| Objects at the coordinator | 19 | 12 | No list of callbacks or answers until there are two; the returning callback is its own task |
| Objects at the second replica | 14 | 4 | A request for the summary alone, and a reused fence |
| Lists and lambdas per batch | About 15 | 4 | Reused lists, and classes for lambdas |
| Dependent loads of a summary | 3, or 5 with a node down | 1 | `SummaryIndex` |
| Hashes of a result from memory | 1 | 0 | The request for a summary has none |

Sampled allocation of this layer per read was 1,211 and 1,491 bytes before, and 841 and 882 without the index, in memory with uniform keys.
The same runs were too starved of processors to show a difference in CPU time.

So in the second run above, half of the reads took each old path, and a profile of one node told them apart. Each cell is one profile's share of the node's CPU, doubled.
The node polled, so its shares are lower than at saturation. A sample can be attributed to the code after a cache miss, which may flatter the index.

| Work | Healthy, before | After | One node down, before | After |
|---|---|---|---|---|
| Finding a range's bounds, with the upkeep of the index | 0.46% | 0.07% | 1.16% | 0.09% |
| Encoding, decoding and answering the second replica's request | 1.3% | 0.7% | 1.7% | 0.9% |

The shared clock reading and the removed objects were not timed by themselves. **The aim of halving this layer's CPU is not shown**, and a third or more of its allocation is gone, not most.

The request for a summary is used only if the coordinator's own summary has a margin of 1.5 s, because a failed proof costs a round trip.
That second request no longer waits for the coordinator's disk. At first the request had no flags, so a provisional replacement could not confirm. `ReplicaExclusionTest` found that.

## Not built

| Option | Why not |
|---|---|
| Confirming hot partitions by sums of their recent writes | By estimate it saves 0.5 µs per Zipf operation and costs 0.1 µs, with a new proof. Their second read is nearly always from the cache |
| A lower bound for the whole keyspace, or pair watermarks only for a partition above the complete HLC time | A replica does not know the other's greatest HLC time, and the tables of a large cluster evict differently |
| A summary that a read caches | A range is read 2 to 10 times per second, so an entry that is fresh enough would miss often |
| Pooling requests and attempts | They are 300 of the remaining bytes. A late response or timer could reach a reused one |
| Sparing mismatches their second phase | It is what keeps reads from going backwards. Merging took 0.5% of an in-memory node under Zipf |
