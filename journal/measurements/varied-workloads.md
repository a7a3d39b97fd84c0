# Traffic that Tutti was not tuned to

## Problem

On four schemas other than `zolt`, saturation was 4.6 to 16 times Cassandra's, 8.9 in the geometric mean. The targets were 20 in the mean
and 10 on the worst seed of a drawn family. **Both are missed**; [workloads](../../docs/internals/performance.md#drawn-schemas-and-mixes) has the result.

## The generator

`zolt` checks one version per row. To check partial updates, elements and range deletes with the same 24 bytes, a row is split into
registers that are always written whole, and each write reports the span of registers that it covers. A set element cannot carry its
version, so its presence counts as the earliest insert that is possible. Seeds 5 to 20 gave no false report against Cassandra.

Not drawn: scans, `COUNT`, constants in statements, and data that grows. Deletes are scaled so that inserts keep partitions filled;
otherwise the ratio would mostly measure Cassandra's tombstones.

## Profile

async-profiler on one of three 2-core nodes at saturation, seeds 1 to 8, on a busy Xeon virtual machine; shares of the node's CPU.

| Cost | Share | Change |
|---|---|---|
| Parsing and re-encoding atoms one by one, in about 18 passes per write | About 25% | Atoms that share a write's times are passed over in a loop on local variables, and copied as one run |
| Reading a partition above 16 KiB from every memtable and file | 20%; 49% on seed 5 | A cache of wide partitions |
| Flushes and compactions | 12% | None: they run on the second core, which is not the limit |
| A tree of range tombstones, built for each read | 1%; 11% on seed 9 | One sorted sweep |
| Decoding non-ASCII text to validate it | 1%; 3% on seed 8 | Validation in place |

The loop's thread was 70% of the CPU and was saturated, so a node used two thirds of its cores. After these changes no frame has more
than 5%. What remains is spread over hashing results, sockets, copies and cache misses.

**What each change gains in throughput was not established.** Single runs had up to 40% steal, and their rates varied more between runs of one
build than between builds. The evidence is the microbenchmark below and the profiles: on seed 5, slice reads fell from 49% of the CPU to 24%
with the first two changes together.

### Atoms

Nanoseconds for a row of 20 or 100 plain cells, best of 30 loops, with the launcher's flags on a busy host:

| Operation | Before | After |
|---|---|---|
| Merge with an overwrite, 20 cells | 1,700 | 584 |
| The same, 100 cells | 7,504 | 1,353 |
| Build a result, 20 cells | 1,022 | 690 |
| Find a write's times, 20 cells | 400 | 257 |

The first attempt made `AtomCursor.next` itself faster, with local variables and without `ByteReader`. A walk went from 208 to 179 ns,
against 65 for a bare scan: the callers' work per atom mattered more than the parsing. Hence `nextDistinct`, which spares that work.

The launcher's `PerMethodTrapLimit=0` made these loops 1.1 to 1.8 times slower, and has a side effect: a call that was unused when its
method was compiled is never inlined, since nothing triggers a new compilation. Code compiled before the first expiring cell took 708 ns
to find the times of such a row, against 274 when it had seen one. The fast path therefore uses no `VarHandle`. The flag stays, for the
sake of [outages](outage-latency.md); its cost to a whole node could not be told from the host's noise.

### Wide partitions

| Design | Verdict |
|---|---|
| Raise the whole-partition limit of 16 KiB | A hit scans and a write moves the whole array, and every cold read loads more |
| Cache the merge of the files only, so that writes cost nothing | Every flush, a few seconds apart, would invalidate it |
| Cache the spans that reads touch | Suits any size, but needs a searchable entry per point read, and the gaps between spans |
| Load the whole partition on a read thread, once its reads have paid for that | Built; the others were not |

The first version set the credit to zero after a load that met its size limit. One write then removed the entry and its record of the
size, so a large partition that was also written was never loaded. I first blamed the low hit count in its test on fragments.

## Large inserts: a miss, and not at the roofline

Of the CPU of 1 MiB inserts, copying and zeroing arrays within the process is 46%, in about ten places of 1 to 6% each; checksums and hashes
are 10%. The largest, a frame buffer that doubled from 9 bytes, now grows fourfold up to the frame's size; that was not measured by itself.
Removing every copy would gain less than twice, so three times Cassandra also needs values that flushes and compactions do not rewrite.
On an idle EPYC machine an insert now takes 574 µs at 64 KiB and 7,950 µs at 1 MiB; Cassandra's run beside it failed to start.

## Twelve new seeds

After the [cuts in CPU per operation](cpu-per-operation.md), at commit 0c065414. Each of six 8-core machines ran two seeds on Cassandra, then on Tutti,
then on 1441405: 15 s healthy, then 15 s with one node killed, without errors. Cassandra first warmed up for 120 s on all cores. Steal was under 8%, except 17% in
Tutti's run of seed 2004 with a rack down.

| Seed | Tutti ops/s | Cassandra ops/s | Ratio | Ratio of CPU | Ratio with a rack down | Over 1441405: healthy; rack down | Client's busy cores, of 2 |
|---|---|---|---|---|---|---|---|
| 2000 | 8,603 | 2,315 | 3.7 | 6.5 | 7.6 | 1.65; 1.63 | 1.9 |
| 2001 | 39,465 | 5,713 | 6.9 | 11.5 | 11.6 | 1.15; 1.17 | 1.7 |
| 2002 | 47,541 | 7,595 | 6.3 | 8.7 | 8.8 | 0.86; 0.89 | 1.3 |
| 2003 | 62,519 | 9,114 | 6.9 | 9.8 | 7.9 | 1.13; 1.24 | 1.4 |
| 2004 | 69,683 | 9,289 | 7.5 | 12.3 | 6.4 | 0.93; 0.88 | 1.7 |
| 2005 | 60,886 | 8,573 | 7.1 | 10.2 | 11.9 | 1.14; 1.07 | 1.6 |
| 2006 | 33,115 | 4,874 | 6.8 | 10.8 | 10.4 | 1.08; 1.40 | 1.7 |
| 2007 | 61,558 | 7,126 | 8.6 | 15.4 | 14.8 | 1.35; 2.60 | 1.7 |
| 2008 | 53,887 | 8,725 | 6.2 | 10.6 | 7.5 | 1.21; 1.40 | 1.7 |
| 2009 | 33,324 | 4,600 | 7.2 | 14.2 | 7.3 | 1.98; 1.98 | 1.8 |
| 2010 | 30,104 | 7,243 | 4.2 | 6.5 | 4.6 | 1.33; 1.52 | 1.2 |
| 2011 | 73,980 | 7,572 | 9.8 | 15.4 | 11.8 | 1.06; 1.02 | 1.8 |

The mean is below the earlier 9.3, although the code got faster. That figure came from other seeds, and from a Cassandra that lost a third of its time to steal.
Here the client limits Tutti instead. Seed 2010, profiled afterwards, has no frame above 7%: it is row walks and searches that miss the cache.

Two shards on a 2-core node raised the rates of seeds 1000, 1004 and 1002 by 17, 37 and 22% on a quiet machine, and by -7, 33 and -8% on one with steal.
The default stays one, for the [tail latency](../design/shard-threads.md).
