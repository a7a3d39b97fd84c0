# Profiles of varied seeds, conditional updates and counters

## Problem

Saturation on `varied` seeds is [6.6 times Cassandra's](varied-workloads.md#twelve-new-seeds), against a target of 15. Conditional updates reach 32,800/s against 40,000,
and counters 109,700/s against 120,000. I looked for a waste that a small change removes, without a change of protocol or format.
**I found none, and all three targets are still missed.**

All runs are of commit d58a63a1 on a busy Xeon virtual machine. Three nodes with heaps of 2 GiB shared three processors, and the client had two others.
So the rates and the CPU times do not compare with those of other entries. Every answer was checked, and none was wrong. The `varied` and `zolt` runs had no final read of all rows.

## Where the time goes

async-profiler sampled all three saturated nodes for 6 s, after a warm-up of 8 s on each seed, 25 s on conditional updates and 14 s on counters. Each column is one run.
A sample of a shard counts for its innermost component. Cells are percent of the CPU time without the compiler.

| Work | 5101 | 5102 | 5103 | 5104 | 5105 | 5106 | Conditional | Counters |
|---|---|---|---|---|---|---|---|---|
| Coordination and the replica's checks | 19 | 12 | 15 | 16 | 19 | 14 | 17 | 21 |
| Paxos and counter rounds | | | | | | | 10 | 6 |
| CQL | 10 | 12 | 16 | 11 | 15 | 17 | 5 | 4 |
| Reading storage | 22 | 13 | 15 | 13 | 6 | 25 | 4 | 6 |
| Applying writes to the memtable and the cache | 6 | 19 | 20 | 19 | 21 | 7 | 14 | 10 |
| The log on the shard | 0 | 1 | 1 | 1 | 1 | 0 | 2 | 1 |
| Writing to sockets, and copying their input | 9 | 3 | 6 | 6 | 4 | 6 | 5 | 7 |
| The loop, polling and framing | 7 | 8 | 9 | 12 | 7 | 11 | 12 | 14 |
| Repair rounds and other control messages | 3 | 6 | 3 | 4 | 4 | 3 | 7 | 5 |
| The log's thread | 4 | 5 | 10 | 13 | 7 | 11 | 13 | 12 |
| Background and read threads | 13 | 16 | 0 | 3 | 11 | 0 | 5 | 5 |
| The collector and other threads | 6 | 6 | 5 | 2 | 4 | 5 | 7 | 9 |
| **Server CPU per operation in µs, with the compiler** | 319 | 253 | 72 | 97 | 116 | 58 | 269 | 80 |

The costliest seeds, 5101, 5102 and 5105, write batches of 20 to 28 rows of 0.5 to 1.6 kB. Apart from system calls, the largest methods on the seeds are
`Bytes.getLong` and `ByteReader.decodeVarInt`, with up to 7% each. I took them for cache misses, since they are the first loads from a row list.

No method of the Paxos or counter code has more than 1.1% by itself. Reading clocks takes 5% of both workloads, at more than 15 call sites of under 1% each.

## Method for small changes

Separate runs of one build differed by up to 60% in CPU per operation. So a temporary build switched each change on or off at random in each iteration of a shard's loop,
independently of the other changes. It summed the iteration's CPU time, the elapsed time of applying each write, and that of each read on the loop.

Each number below is the mean with the change divided by the mean without it, in one run of 12 to 16 s at a fixed rate. Its standard error is mostly 0.01 to 0.02.
A switch that affects nothing gave 0.96 to 1.05, so a single number shows little. Applying writes took 4 to 24% of a shard's time, and reads 3 to 28%.

## Each change by itself

The first five changes load cache lines with independent loads, so that their misses overlap.

| Workload | Writes: the list that a write is merged into | Writes: the children of a memtable's tree node | Writes: the memtable's rows of a whole batch | Reads: each chunk or leaf | Reads: a cached partition beyond 1 KiB |
|---|---|---|---|---|---|
| 5101 | 1.02 | 0.98 | 0.99 | 0.99 | 1.02 |
| 5102 | 0.99 | 0.98 | 0.99 | 1.01 | 1.00 |
| 5103 | 0.94, 0.91, 0.95 | 0.91, 0.94, 0.96 | 1.00, 0.96, 0.97 | 0.96, 0.96, 0.95 | 0.85, 0.79, 0.86 |
| 5104 | 1.00, 0.97, 0.99 | 0.94, 0.95, 0.96 | 0.96, 1.01, 1.01 | 0.97, 0.99, 0.99 | 1.00, 0.97, 1.03 |
| 5105 | 0.98 | 1.02 | 1.01 | 0.99 | 1.00 |
| 5106 | 1.01, 0.98, 1.00 | 0.95, 0.93, 0.97 | 1.01, 0.98, 0.99 | 0.96, 0.94, 0.96 | 1.01, 1.00, 1.01 |
| 5107 | 0.91, 0.96, 0.97 | 0.97, 0.98, 0.97 | 0.99, 1.01, 0.98 | 0.97, 0.99, 0.99 | 0.97, 0.94, 0.95 |
| 5108 | 1.00, 0.99, 0.97 | 0.96, 0.97, 0.97 | 0.98, 1.01, 1.01 | 0.94, 0.96, 1.00 | 0.99, 0.96, 0.97 |
| `zolt` | 1.03, 1.01, 0.98 | 1.02, 0.99, 0.99 | 1.04, 1.00, 1.04 | 0.99, 1.00, 0.99 | 1.00, 0.98, 1.01 |
| Counters | 1.01, 0.98, 0.98 | 0.96, 1.02, 0.99 | 1.02, 1.05, 1.04 | 0.98, 1.02, 0.97 | 1.01, 1.04, 1.02 |
| Conditional | 1.00 | 1.01 | 1.04 | 0.97 | 0.97 |

None shows in the time of a whole iteration: the means over the 18 `varied` runs are 0.996 to 0.998, and that of a switch without effect is 0.996.

The sixth change saved two of a counter round's clock readings, by reusing that of the deadline check. An iteration took 0.99, 0.99 and 1.02. It was not committed.

## Four prefetches together

Commit 35dc1de5 has all prefetches but that of a whole batch. Seeds 5109 and 5110 were not used to select them.

| Workload | Applying a write | A read | A whole iteration |
|---|---|---|---|
| 5103, rows of 136 bytes | 0.90, 0.90, 0.88 | 0.82, 0.83, 0.82 | 0.96, 1.01, 0.87 |
| 5109, rows of 3.5 kB | 1.06, 1.06, 1.04 | 1.04, 1.02, 1.05 | 1.02, 1.00, 1.01 |
| 5110, one row per partition | 0.99, 0.98, 1.02 | 0.96, 0.96, 0.96 | 1.02, 1.00, 1.00 |
| `zolt` | 0.99, 1.00, 1.00 | 1.04, 1.01, 1.04 | 1.02, 0.98, 0.95 |

A test suite shared the processors during these runs. The client therefore dropped requests with `ClientOverflow` in the last two runs of seed 5103 and in the last run of `zolt`.
The standard error of an iteration is 0.05 to 0.07 in those two runs of seed 5103.

By the first two columns, the prefetches save about 4% of a shard on the best seed, and cost 1.5% on seed 5109. There they probably load large values that a parser would skip.
Neither new seed gained, so commit 7a3be845 removes them. [An earlier attempt](cpu-per-operation.md) ended the same way.

## Not tried

| Candidate | Its limit, by the profile |
|---|---|
| Only the prefetch of a tree node's children, which does not depend on the size of rows | About 1% of a shard |
| Caching more wide partitions under frequent batches. The short warm-up may explain this share | 12% of seed 5102 is reads of uncached partitions, and 4% is loads |
| Cheaper encoding of the repair rounds' messages, for which Jackson uses reflection | 2% |
| Fewer scans for open ballots. They run on a background thread, which does not limit the rate | 3% of conditional updates |
