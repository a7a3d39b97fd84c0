# CPU per operation after the robustness work

## Problem

With the memory budget, fragments, the schema fence, the cluster clock and one log per node, `zolt` seemed a fifth slower than on 1441405,
and drawn workloads had half of their target. Runs of one build differed by more than that.

## Measuring on noisy machines

Consecutive runs of one build on 8-core virtual machines gave 43,000 to 143,000 operations/s, and the machines have no performance counters.
So two clusters of three nodes now run **at the same time** on the same eight processors, each under its own closed loop, after 12 to 40 s at a low
concurrency for the compiler. Both then meet the same noise. The figure is the CPU time of the shard threads per operation over 18 s. Two clusters of one
build differed by 2%, so smaller differences below mean nothing. These are not saturation figures: batches are smaller, and they compare only within a line.

## Changes

| Change | Evidence by itself | Together, µs of shard time |
|---|---|---|
| Bisection of a round's links. `Collections.binarySearch` iterates over a list of 5,000 elements that is not `RandomAccess` | 6.3 to 7.1% of a shard with two keyspaces, then nothing | With the next two: seed 1004, 227 to 183; seed 10, 222 to 205; seed 1000, 97 to 101 |
| A wide partition's credit grows with the rows that reads visit | On seed 1004 merging sources was 31% of a shard | |
| The second phase of a read asks only about the rows that were lacking | It was 9.5% of a shard on seed 1004 and 29% on seed 10 | |
| Fewer passes over atoms | A result of rows with a collection: 644 to 559 ns per row | With the next two and the prefetch below: 1 to 6% less on six workloads, up to 4% more on four |
| Key prefixes for a cached partition's chunks | The search: 2.5% of a shard in the mean of 14 seeds, 2.0% in that of ten afterwards | |
| Key prefixes in a memtable's tree | The search: 4.3%, 3.4% afterwards | |
| Cursors on local variables, with a path for short plain cells | A walk of 21 cells: 152 to 174 ns, then 124 to 133; without that path, 200 | |
| Merging runs of untouched atoms | With the cursors, a merge of 21 cells: 241 to 330 ns, then 170 to 174; with a collection, 609 to 702, then 439 to 535 | |
| No capturing lambda for a prepared read, and keys compared by words | They were 2.2% and 2.6% of a shard on `zolt` | `zolt`: 24.0 to 23.6, and 22.4 to 22.2 |

Seed 1000 has 89% writes of 1.6 KB, and lost with the new credit. A write now costs one credit per KiB, not per 2 KiB.

Apart from the first three, each change gained less than its share of the profile promised. Much of such a share is a cache miss, which the next
access pays instead.

## Against 1441405

| Workload | 1441405 | Before these changes | After |
|---|---|---|---|
| Seed 1004, shard time relative to 1441405 | 1 | 0.64 | 0.59 |
| Seed 1001 | 1 | 0.71 | 0.75; but 0.90 of "before" in a direct pair |
| `zolt` | 1 | 1.09 | **1.05 to 1.14** in seven pairs |
| Reading a set of 200,000 elements, all CPU | 1 | 2.7 in an [earlier run](../design/large-rows.md) | **1.4** |

**The regression on `zolt` remains**, and in the CPU time of whole nodes it is 16 to 39% at these small batches. Differential profiles show:

| Where | Excess, as a share of 1441405's shard time |
|---|---|
| The log's thread: the same system calls, but it encodes the records, and runs a loop's and a future's code from cold caches for each frame | 5 to 8% |
| Reservations, the plan's fence and per-table tallies | 2.5% |
| The thread's CPU clock, read in each iteration, and waking the log | 2 to 3% |
| Collections, since a third more is allocated | Up to 7%, in the windows that have one |

None of these was removed.

## What lost

| Option | Result |
|---|---|
| Touching each cache line of a row list before walking it | The time moved into the prefetch: 0.7% of a shard became 3.1%, and the totals did not change. Not committed |
| Huge pages for the heap, by `shmem_enabled` | 1 to 4% on three workloads. The launcher uses them where the system allows |
| Larger allocation prefetch distances | 5% in one pair, and 0 to 2% in four |
| Forcing the byte readers and cursors inline | 3%, 1% and -2% |
| The compiler's default trap limits | **4 to 9% on every workload**, but see below |
| A shorter log interval | Not built. At 180,000 operations/s the half millisecond holds 24 of 512 requests in flight, by Little's law, and more syncs cost more CPU |
| Merging a write into the memtable only when it is read or flushed | Not built. It would move about 10% of a shard to the flush, but overwrites would fill the memtable |

### The trap limits

`PerMethodTrapLimit=0` does more than compile untaken branches. It also turns off every intrinsic that might trap, among them the allocation
behind a lambda: creating one that captures a value is a native call. One of three nodes was killed at 35,000 operations/s:

| Flags | Shard time | Deoptimizations on a survivor | Write p99 of those 2 s, ms |
|---|---|---|---|
| A limit of 0 | | 1 | 21 |
| A limit of 1 | 5 to 9% less | 33 | 72 |
| The default limit | 4 to 9% less | 12 | 27 |
| The default limit without branch profiles | 5 to 8% less | 27; 28 | 39; 27 |

The default limit discards the code that sends every message, at the moment of a failure. The headline is judged in that window, so the limit stays 0.
