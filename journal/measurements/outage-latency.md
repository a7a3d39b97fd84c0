# Latency through a rack outage

All runs have three nodes with two virtual CPUs each and the `zolt` workload. Pairs of figures are read and write p99 in
ms. They are single runs unless stated, so small differences are noise.

## Problem

The first tuned version reached 163,000 operations/s at saturation, yet no rate passed the headline. At 130,000 a second:

| Phase | p99 |
|---|---|
| healthy | 3 to 4.6 |
| the window of the kill | 107 to 260 |
| the rest of the outage | 20 to 100 |
| catch-up | 10 to 125 |

With one of three replicas gone, every request needs both survivors. A stall on either is then seen by all requests, and
no hedge can hide it.

## The first failure discards the compiled code

The JIT compiler leaves out branches that were never taken. The kill took all the failure branches at once, and the
deoptimization log showed the request path falling back to the interpreter at peak load.
`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0 -XX:-UseTypeSpeculation` make it compile every branch. Compiled code
is also discarded when it reaches an uninitialized class, so `ClassPreloader` initializes the modules' classes at start.
String concatenation is compiled inline and RPC serializers are built at registration, because their first use took
milliseconds on the loop. Together, at 80,000 a second, the window of the kill fell to 15/17 and the log showed no
deoptimization.

## Thread priorities

Compaction, the compiler and the collector share two CPUs with the loop and the log thread. `ThreadPriorities` gives the
latter a 200 µs time slice, with which they preempt on wakeup, and moves the rest to `SCHED_BATCH` at nice 12. After that
the loop's wait in the run queue was negligible. Nice 19 starved catch-up on busy one-core machines, so those use nice 2.

## A killed process is silent first

A JVM with a 4 GiB heap keeps its sockets open for about 280 ms after SIGKILL, while the kernel frees its memory. Reads
are hedged around it within milliseconds. Thousands of writes wait for its third acknowledgement, and failing them all in
one task stalled the loop, so they are failed 32 at a time.

## Reads that repaired too much

The largest remaining cost was [read repair on hot partitions](../design/read-repair.md). With it fixed, two surviving one-shard nodes
saturate at about 200,000 operations/s instead of 110,000. Other collectors, huge pages and more shards
[did not help](../design/heap.md).

A slow replica was avoided for a fixed 20 ms and then read again, so by arithmetic 7% of reads waited for a hedge for as
long as it stayed slow. The avoidance now doubles, up to 500 ms. Attempts moved from a hash table to a ring, and the
fence check skips its lookup when the epochs are equal; each was about 3% of the loop's profile. These three were not
measured apart.

## What is left

Commit 3a6b04b on a quiet machine, a 20 s outage, write p99 of 5-second windows:

| Operations/s | Healthy | Kill | Rest of the outage | Restart until the port opens | After |
|---|---|---|---|---|---|
| 60,000 | 3.1 | 11 | 2.8 to 3.3 | 3.4, 7.3, 6.7, 2.9, 3.2 | 1.9 to 3.8 |
| 90,000 | 5.2 | 17 | 4.2 to 5.4 | 4.6, 12.5, 6.8, 4.4, 3.0 | 2.5 to 6.1 |
| 125,000 | 3.5 | 58 | 5.7 to 14 | 5.7, over 1% failed, 40, 6.1, 9.3 | 2.6 to 5.3 |

Steady phases are close to the limit at 90,000 and under it at 60,000. Two events break it even at 60,000: the kill, and
the ten seconds in which the survivors serve the catch-up. Reads and writes suffer alike, which points to the loop and
not to the disk. Both are the first time that the survivors run that code, so I guessed class loading and lambda linking on
the loop. A class-loading log of one survivor shows 21 classes on its loop in the first half second after the kill, and 28
as the catch-up begins, in bursts of 3 to 33 ms on a busy machine. That can explain the kill, but not ten seconds of
catch-up, for which interpreted code and the scans on the second CPU remain the suspects. The next thing to try is a second
outage in the same run and, if that one is clean, a rehearsal of a kill and a catch-up on the warm-up's scratch cluster at
every start.

A `min_sync_interval` of 400 µs instead of 800 lowered the healthy write p99 at 90,000 to 2.2 ms, but another run with the
default had 2.6, and the bad windows stayed.

These runs also found that three of six restarts skipped the warm-up. The node judged the load in its first second, before
its peers had learned that it was back. It now measures after catching up. The default `warm_up_timeout` rose from 8 to
25 s, scaled by the load: at peak the compiler went idle after about 12 s.

Full headline runs on commit fb384fe, with 10-second windows, narrowed it down. The kill no longer breaks a window at
60,000 a second. The first window after the restart has a write p99 of 8.2, 5.7 and 4.3 ms at 60,000, 35,000 and 20,000
a second, and every other window passes. The catch-up moves only 17 MB and has a minute for it, so spreading it thinner
is the second thing to try.

A joining node skipped the warm-up, because it gets ranges, and so traffic, only once it serves. At 40,000
operations/s its first clients then got 2,600 and 27,000 `Overloaded` errors in two runs. A node now asks three serving
nodes for their request rate instead of measuring its own.

## Tracing the loop

Guesses from percentiles had run out, so a temporary patch recorded each iteration above 2 ms with its processor time and a
stack, each task above 0.4 ms, and each log write. It showed three separate causes.

| Cause | Evidence | Remedy |
|---|---|---|
| The first failure links code on the loop | 5 to 10 ms each in the disconnect handler, the first hint, its serializer and the first failed call | Every start now fails a node of the scratch cluster. A class-loading log then showed no class in the 3 s after a kill, against 21 |
| Workers take the loop's processor | Up to 140 ms a second off the processor | [Affinity](../design/affinity.md) |
| The loop is nearly full | Long iterations with ordinary stacks, whenever the collector ran, a peer returned or the host slowed | [Cheaper mismatches](../design/read-repair.md#the-confirmations-themselves). The rest is the limit that remains |

The disk was not a cause: 99% of the log's time went to writes of under 0.7 ms.

The profile of a survivor's loop is flat. At 60,000 operations/s, sending is 29% of it, cache misses of the partition cache
9%, applying writes 10% and prefetching 6%. Comparing a fingerprint of the whole partition before building a replica's answer
would save about 3% by arithmetic, and was not built. Neither were full-data reads, since hashing is 1% of the loop.

## Full runs after these changes

On commit 3d1af4d, saturation rose to 275,000 to 307,000 operations/s against the baseline's 205,000 to 218,000, alternating.
The earlier margin was 6%. The kill now passes up to 100,000 a second. The first window after the restart had a write p99 of
5.7, 4.0, 5.4, 5.6 and 5.7 ms at 100,000, 85,000, 85,000, 70,000 and 55,000 a second. It does not depend on the rate, so
a full loop is not its cause.

I then blamed the catch-up's share of the processor, and cut the scheduler's limits from 0.2 and 2 to 0.05 and 0.1. That did
not help. The worst window of the catch-up had 7.0, 5.7 and 6.0 ms at 100,000, 85,000 and 100,000 a second, two or three
windows were affected instead of one, and `verify` took 40 s instead of 4. In one of these runs the kill's window had 19 ms, so
that does not always pass at 100,000 either. What remains to try: the restarted JVM touching its heap on the same machine, reads
that are hedged to it while it is cold, and the collections that a transfer's garbage causes.

## Naming the stalls

The loop now records every task above 1 ms under its name. I expected it to name convergence's sweeps, since every finished
round or pull swept all 4,096 ranges. It hardly did: in a run at 100,000 operations/s on a busy host, rounds had 5 ms of a
survivor's overruns, `verify` 640 ms, and status and metrics on the control loop 200 ms. Sweeps cost time, but in slices
below the threshold. They were [replaced all the same](../design/replica-state.md). A log of class loading and deoptimization
(`-Xlog:class+load,deoptimization=debug`) on a survivor explained more:

| Found | Remedy |
|---|---|
| The driver's control connection was on the killed node. Its `REGISTER` and its queries of system tables linked 15 lambdas on a survivor's loop, in a task of 52 ms, and discarded the compiled `handleFrame`. The first `OPTIONS` heartbeat did so again 36 s later | The warm-up's client does what drivers do |
| The first key whose tail was shorter than eight bytes, `'local'`, discarded three compiled methods that had inlined the token's hash. The loop had two exits, and the compiler had hoisted the range check for the longer one | One exit |
| The first return, audit step and read repair were linked and interpreted on the loop, at 4 to 7 ms each | The warm-up rehearses them, with 512 ranges instead of 64, and before the client port opens |
| Overruns of the shard with little processor time coincided with status requests. Linux wakes the control loop on the processor of the shard that answered it | The control loop stays on the workers' processors |
| `verify` encoded and decoded its pages on the loop, 5 and 12 ms each | Background threads do |

After the first two remedies, the same log showed no class and no deoptimization on a survivor's shard from the kill until
after the returning node had opened its port.

Latency was measured on a quiet machine only once, on commit dd03676. That has the rehearsal of the return and the change
to `verify`, and none of the other remedies. Single runs with a 15 s outage; the p99 of each second in ms, reads or writes,
whichever is worse:

| Cores per node, operations/s | Healthy | The kill's two seconds | Rest of the outage | Restart until the port opens | After |
|---|---|---|---|---|---|
| 2, 100,000 | 3.2 to 4.4 | 35, 16 | 6.2 to 58 | 6.8 to 47 until it is a replica, then 3.4 to 10 | 2.9 to 4.5, once 24 |
| 8, 150,000 | 3.5 to 5.7 | 57, 18 | 4.6 to 7.2 | 3.5 to 4.9, and 8.0 and 6.1 once each | 2.9 to 5.4 |

So the limit of 5 ms was missed in both. A run at 150,000 on two cores had 14% steal time and was overloaded throughout.

- On eight cores the return no longer stands out: the catch-up's p99 is 4.6 ms as a whole, against 4.8 when healthy.
- On two cores the one loop of a survivor is 81 to 90% busy during the outage, while the second core has 12% to do. Its
  p99 is then worse before the peer returns than after. What limits that shape is the cost of a request, not bookkeeping.
- The restarted process took 20 s to become a replica on two cores and 5.1 s on eight. About 17 s of the 20 were the JVM
  touching its 4 GiB heap on a fresh virtual machine, before `main`. Growing the heap in the background was not tried.

## The window of the kill on eight cores

A temporary patch logged every request above 5 ms in the client, every one above 4 ms at its coordinator, and every overrun and
change of the thread count. These were merged by time with each JVM's deoptimizations, class loads and safepoints, and with each
thread's processor time and run queue wait. Commit 354daa0, 3 × 8 cores, 165,000 operations/s, no steal to speak of. The window had a
p99 of 11.6 ms, and 24,600 slow requests in its first two seconds, where the whole window may have 16,500.

| After the kill | Slow requests | What happened |
|---|---|---|
| 0 to 260 ms | 320 | The process is silent while the kernel frees its memory. The driver soon avoids it, and only its own requests wait |
| 260 to 400 ms | 17,900 | Its sockets close. Each survivor handled about 90 disconnects in 50 ms, and each copied every waiting attempt of its shard: 30 tasks of up to 5 ms, and requests of 80 ms |
| The same time | | Three compiled methods of the survivors were discarded, and four of the client. The client's compiler then took processors from its senders, which ran 8 ms late |
| 1,250 to 1,350 ms | 5,500 | Drivers move their control connections, and a survivor compiles their queries in the interpreter, at 4 to 5 ms each. Both survivors had just gone down to two threads |
| Throughout the outage | 500 to 2,000 each time | The thread count changed about once a second. [Its policy](../design/shard-threads.md) was changed for that |

I had expected deoptimization to be the main cause. It was the bookkeeping: 6 shards times 6 endpoints, each reported several
times, is 36 times what one shard per node has, which is why two cores never showed it. Collections, safepoints and logging had no part.

| Cause | Remedy | By itself |
|---|---|---|
| A copy of all attempts per disconnect | `DisconnectSweep`: one pass over the ids, for all endpoints | No such overrun is left |
| `unreached` traps in Netty's `flush0` and the JDK's socket read. Since JDK 22 the compiler prunes exception handlers that never ran, whatever the trap limits | `-XX:-ProfileExceptionHandlers` | Gone from the log |
| `unloaded` traps at `new SlowRequest` and `new WouldBlockException`. Initializing the class is not enough: the compiler traps at any allocation whose entry in the constant pool is unresolved | `ClassPreloader` resolves the entries, through the JDK's internal `ConstantPool` | Gone from the log. The preloader takes 1.2 s of CPU on a slow machine |
| An `uninitialized` trap at a lambda in `ShardLog` that only a backlog reaches | Created with the log | Gone from the log |
| The first decoding of each kind of message generated 18 to 51 method handle classes, in up to 9 ms | Native reflection, and no customized handles | Not measured |
| The load generator's own traps and compiler | The same preloading, and a low priority for its compiler and collector | Eight deoptimizations at a kill became none |
| Statements compiled in the interpreter | The warm-up prepares one per batch | Not measured. Compiling off the loop was not tried |

The throughput cost of the new JVM options was not measured.

Lambdas that first run in a rare event still link on the loop, at up to 1 ms each. On eight cores the warm-up reaches most of them. On two
cores a first start has time for only 11,000 requests and no join, and a later join then linked over 30. Rewriting each
`invokedynamic` into a factory method at build time would let the preloader link all of them; that was not built.

The benchmark's own polling shows too: each scrape of status and metrics made 300 to 900 requests slow on two client cores.
So `--window 1s` overstates the p99 of `tutti cluster bench`. `bench/replica-faults` polls only after a fault has ended.

### After these changes

With the new policy for the thread count too, and the tracing patch, on a quiet machine. One run each.

| Nodes × cores, operations/s | Healthy | Kill's window | Rest of the outage | First window of the catch-up | Later | Result |
|---|---|---|---|---|---|---|
| 3 × 8, 165,000, before (shortened) | 3.0 | 11.6 | 5.0 | 6.9, with 2% steal | 4.7 | Fails |
| 3 × 8, 165,000, full length | 4.3 | 4.9; p99.9 of 13.7 | 4.0 | 4.7 | 3.1 | **Passes**, for the first time |
| 3 × 2, 80,000 (shortened) | 2.9 | 4.3; p99.9 of 10.3 | 3.6 | 5.7 | 4.1 | Fails one window |

The kill's slow requests fell from 24,600 to about 7,500. The return of the replica now costs as many, within two seconds: the survivors
scan their backlog, compile the transfer's code and, on two cores, have a loop that is 89% busy already. The restarted process served as a
replica 6.1 s after its launch on eight cores and 6.6 s on two, of which 2 to 4 s pass before `main` while the JVM touches a heap of 4 GiB.

### Clients that do not avoid a silent coordinator

Three `varied` seeds ran at 6,000 operations/s on 3 × 2 cores of busy virtual machines. The kill's window had 9.9 ms with seed 15, and 98 and
116 ms with seeds 16 and 17. Those two send unprepared statements, and the driver kept sending a third of them to the killed node for the 290 to
330 ms in which its sockets stayed open. That is 1% of a window, whatever the survivors do. Linux closes a process's files only after it has
unmapped its memory, so only a smaller heap or huge pages could shorten it. Neither was measured.

## The figures of release 0.1.0, commit 1441405

They stood in `docs/internals/performance.md`, for three 2-core nodes unless stated.

### Saturation

Arguments: `--seed 27 --warm-up 25s --duration 15s`. Tutti alternated with its [baseline](baseline.md), and Cassandra
ran in between, [tuned and warmed up](cassandra-reference.md).

| | Operations/s | Server CPU per operation, all nodes, µs | p99, ms |
|---|---|---|---|
| Tutti, three runs | 306,715; 275,047; 292,942 | 11.8; 13.1; 12.3 | 3.3; 3.8; 3.4 |
| The baseline, three runs | 218,065; 212,377; 205,063 | 17.8; 17.9; 19.1 | 6.3; 6.0; 6.5 |
| Cassandra 5.0.9, three 15-second windows of one run | 14,263; 15,535; 15,685 | 373; 342; 339 | 61; 54; 56 |

One loop per node is the limit, so Tutti uses 3.6 of its six cores. The speed of such a machine varies by about a third
between sittings, so compare only figures of one table. TLS everywhere with logins (`--secure`) gave 115,000 operations/s
against 189,000 in one run of an earlier build, perhaps limited by the client.

#### The floor

```sh
java -XX:+UseZGC server/src/test/java/dev/tutti/server/benchmark/RooflineProbe.java /tmp
```

| Cost, three runs on the same machine | CPU, µs | Per client operation | µs per operation |
|---|---|---|---|
| A request and its response, in batches of 8 (alone: 35 to 36; of 64: 0.6) | 4.2 to 4.7 | 3.54 | 15.6; 2.1 in batches of 64 |
| A sync, shared by 32 writes | 58 to 64 | 0.81 writes | 1.5 |
| A load that misses the cache | 0.15 to 0.24 | 3 for each of 2.27 replica operations | 1.1 |

Batching decides the floor: about 5 µs with batches of 64, and 18 µs with batches of 8, before any work on rows. That is why
an operation costs 12 µs at saturation and 35 to 60 µs at the rates below.

### The headline

Arguments: `headline --rate N --warm-up 30s`. Cells are the worst read or write p99 of the phase's 10-second windows, in ms.

| Operations/s | Healthy, 60 s | Rack down, 60 s | First 10 s after the restart | Later | Identical after | Result |
|---|---|---|---|---|---|---|
| 100,000 | 2.4 | 4.8 | **5.7** | 3.4 | 22 s | Fails one window of 18 |
| 100,000, in another sitting | 2.7 | **5.2** | **7.6** | 3.9 | 28 s | Fails two; the host withheld 36 CPU seconds, against 1 to 8 |
| 85,000 | 2.8 | 4.2 | 4.0 | 2.6 | 21 s | Passes |
| 85,000 | 2.0 | 3.9 | **5.4** | 4.2 | 22 s | Fails one window |
| 70,000 | 2.2 | 3.7 | **5.6** | 2.4 | 22 s | Fails one window |
| 55,000 | 1.9 | 3.4 | **5.7** | 2.3 | 25 s | Fails one window |

The highest rate that has passed is 85,000 operations/s, but **no rate passes reliably**: the failing window does not depend
on the rate, and a slower catch-up does not cure it. After the warm-up phase, in which the cold nodes refuse requests from 85,000 a second, the only errors were 18 to 42
requests in flight at the killed node. At 85,000, the write p99.9 of each phase was at most 9.7 ms.
Convergence is first checked when the restarted node's client port opens, so the times are those of the restart, which
**misses its target of 10 s** because of the [warm-up](../../docs/reference/configuration.md#warm-up).

From about 120,000 operations/s the two survivors' loops are nearly full, and the outage itself exceeds 5 ms.
[The journal](outage-latency.md) has the analysis.

### Shapes

Saturation per core, against three 2-core nodes. One run each; the target is 70%.

| Shape | Operations/s | Per core | Notes |
|---|---|---|---|
| A client that is not token-aware | 200,000 | 86% | An earlier build, against its 234,000 |
| 3 nodes of 6 cores | 517,000 | **59%** | Against 293,000; 20 µs per operation. Two thirds of the requests change loops |
| 12 nodes of 2 cores | 477,000 | **41%** | Against 293,000 in another sitting; 26 µs per operation, with only 8 CPUs for the client |

### Hot keys, a paused replica and overload

One run each unless stated; misses are in bold.

| Case | Result |
|---|---|
| `--rate 65000 --hot-playlist-share 0.2` | p99 of 2.4 ms for reads and 2.9 ms for writes |
| `bench/replica-faults DIRECTORY 50000 pause cut join`, with faults of 8 s; the worst second of each of three runs | p99 was 4.0 to 4.2 ms when healthy, 4.8 to **6.6** with a replica paused and 4.3 to 5.1 with one cut off. It was **8.8 to 15** on resuming, **5.8 to 7.8** on reconnecting, **22 to 26** in a join and **10 to 15** in a decommission; the targets are 2 ms more, and 5 ms for ring changes |
| `bench/OverloadProbe.java` at three times the saturation rate, on a busy host | 64-byte values, 27% writes: goodput of 128%, refusals in 5.7 ms at p99. 64 KiB writes: 117% and 3.4 ms. 64 KiB reads: 96% and **13 ms**. Both mixed: **79** to 95% and **2.5 to 5 s** |

