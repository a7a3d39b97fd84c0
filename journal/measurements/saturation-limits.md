# What limits saturation

## Problem

The targets on 3 × 2 cores are 10 µs of server CPU per `zolt` operation, and 15 times Cassandra's rate on new `varied` seeds.
The [last figures](varied-workloads.md#twelve-new-seeds) were 15 µs and 6.6 times. **Both targets are still missed.**

## Where the time goes

async-profiler on one of three saturated nodes with one shard each, at commit ca92202b on a busy Xeon virtual machine. Cells are percent of the node's
CPU time without the compiler. The mean is over seeds 2000, 2002, 2010 and 3001 to 3008; 2000 and 2010 had been the weakest.

| Work | `zolt` | Mean | Seed 2000 | Seed 2010 |
|---|---|---|---|---|
| Coordination and the replica's checks | 23 | 12 | 8 | 12 |
| CQL: decoding, planning, encoding rows | 15 | 12 | 21 | 10 |
| Reading storage | 11 | 19 | 31 | 26 |
| Applying writes to the memtable and the cache | 11 | 14 | 3 | 15 |
| Hashing and merging the replicas' results | 2 | 4 | 11 | 7 |
| Socket calls | 9 | 4 | 8 | 3 |
| Reading clocks | 6 | 2 | 1 | 2 |
| The loop itself | 5 | 5 | 5 | 4 |
| Repair rounds; here with up to 12 keyspaces | 2 | 5 | 2 | 2 |
| The log's thread | 12 | 5 | 5 | 3 |
| Flushes, compactions and read threads | 0 | 11 | 1 | 11 |
| The collector | 2 | 7 | 4 | 4 |

The shard's thread has all but the last three lines, 64 to 90% of the time, and is the limit. In the mean no method has over 4% by itself. The largest
are copies, and the first loads from a row list, which miss the cache. A `zolt` operation allocates 4.4 KB.

## The roofline

| Part of a `zolt` operation | Count | Cost, from [the probe](../../docs/internals/performance.md#the-floor) | µs |
|---|---|---|---|
| A request and its response, in batches of 64 | 3.54 | 0.6 | 2.1 |
| A sync, shared by 32 writes | 0.81 | 1.9 | 1.5 |
| Three cache misses per operation of a replica | 2.27 | 0.5 | 1.1 |
| **Without any work on rows** | | | **4.7** |

So 15 µs is three times the floor. Sockets and the log are at theirs: a fifth of 15 µs. The excess is the Java code between them, in six parts of 1 to 3.5 µs.
Reaching 10 µs needs each of those nearly halved, and no single redesign does that.

## Each change by itself

The three nodes of one cluster run different variants under the same load, from a round-robin client at a fixed rate that keeps them about 65% busy. So they meet the same noise.
A cell is the CPU time of the shard's thread over 10 to 12 s, relative to the unchanged node. One run each; two similar nodes differed by up to 1%.

| Change | `zolt` | Two `varied` seeds | Kept |
|---|---|---|---|
| [Huge pages](../design/heap.md#huge-pages-measured-again) | 0.92 to 0.94 | 0.92 to 0.94 | Yes |
| [Clock reports as plain messages](../design/ttl-clock-check.md), by profile | No TTLs | From 8% of a node's time to under 2% on seed 3005 | Yes |
| One word for an atom's header; fewer lambdas, streams and clock reads; together | 1.01 | 0.99, 1.00 | Yes, without a shown gain. One shard has no hops, which lost two lambdas |
| `MaxTrivialSize=20` | 1.00, 0.99 | 0.97 to 0.99 | No: the compiler works 15% longer, and a restart waits for it |
| `MaxTrivialSize=35` with `InlineSmallCode=4000` | 1.00 | 0.99, 1.00 | No: the compiler works 55% longer |
| The default trap limits | 0.93 | 0.92, 0.93 | No: they [deoptimize at a failure](cpu-per-operation.md#the-trap-limits) |
| Plain object headers, no safepoints in counted loops, and AVX2 | 0.99 | 1.01, 1.00 | No |
| More allocation prefetching | 1.00 | 1.00, 1.00 | No |

### The hash of long values

Under the launcher's trap limits, XXH3 took 3.8 µs for 8,000 bytes if it had been compiled on short inputs, against 0.8 µs under the default limits. Its loop's helpers had not been called
yet, so they were never inlined. That was 9% of seed 2000 on a node that had run `zolt` first. Forcing those helpers inline gives 1.3 µs.

I first blamed the bounds checks of `VarHandle`, but `Unsafe` was no faster. CRC32C with CRC32 takes 0.2 µs, or 0.8 µs without AVX-512. It would save about 2% more on that seed, and needs a new message flag.

## Two shards on two cores, again

Three clusters ran at once on a 32-vCPU EPYC machine, each with its own client of two sessions on four cores. Cells are operations/s, µs of server CPU, and percent of steal, over 10 s.

| Seed | One shard, small pages | One shard | Two shards |
|---|---|---|---|
| 2000 | 10,800; 301; 7 | 12,500; 279; 2 | 11,700; 358; 8 |
| 2002 | 40,100; 105; 6 | 51,800; 87; 3 | 43,400; 110; 7 |
| 2010 | 20,100; 174; 18 | 22,800; 159; 11 | 23,400; 189; 16 |
| 3001 | 18,100; 217; 2 | 18,000; 214; 0 | 19,100; 258; 2 |
| 3005 | 35,700; 108; 4 | 52,200; 78; 1 | 43,600; 113; 4 |
| 3008 | 52,900; 68; 0 | 58,000; 62; 0 | 59,100; 83; 0 |

I expected the second core to add a third. It cost 19 to 46% more CPU per operation and added no rate, so the default stays one shard. Steal favours the middle column, and the
client used both of its threads on seeds 2000 and 3008. Huge pages did not delay a restart of an 8-core node under load: 13.1 and 14.0 s, against 11.1 and 17.7 s.

## Against 052ba24f, and TLS

Two clusters ran `zolt` at the same time, each in a closed loop, on five processors that they shared with their clients. After 100 s of warm-up, the cells are µs of server CPU per operation over 30 s.
The runs are of commits fa7ded05 and 8f973463. One cluster ends a few seconds before the other, so the rates do not compare.

| Pair | First run | Second run |
|---|---|---|
| This build; 052ba24f | 23.4; 22.9 | 23.0; 23.2 |
| TLS everywhere; none | 25.5; 24.4 | 24.2; 23.1 |

Only this build has huge pages, so without them it would be about 7% behind. `MaxHlcTimeTable` was the suspect, but its prefetch, the largest part, is 0.7% of the profile.

A profile puts TLS at 5% too: 2.5% to wrap, and 1.7% to unwrap. So the server's cryptography does not explain the 69% of an earlier run. The client's JDK engine or the host may; neither was measured.

No run on separate processors followed these changes, neither of `zolt` nor beside Cassandra.

## Designs that were not built

| Design | Its limit, by the profile | Why not |
|---|---|---|
| Append writes to the memtable, and merge them at the flush | 6% of the mean | A read that misses the cache would merge a whole list on the loop. With a bound on that list, most merges return to the loop |
| Confirm a recently written partition by a digest of its recent writes | 12% of the mean is the second replica's read and the hash | At saturation a hot partition nearly always has a write in flight, and then both replicas read anyway |
| Keep the effect of unrepaired range tombstones with the partition | 3% of the mean, 7% of seed 2010 | Tombstones that arrive out of order would invalidate it |
| One clock reading per batch | 6% of `zolt` | The checks for a paused machine need a reading after each request's arrival |
| Routing by shard, for ScyllaDB's drivers | A prototype gained 34% on 8-core nodes, with a C client | Those drivers divide tokens evenly, which matches `range % shardCount` only for a power of two. The default on 8 cores is six. No gain was shown with such a driver |
