# Warming up a restarted node

## Problem

A restarted node opened its client port after 2.4 s, and drivers sent it a third of the load at once. At 60,000
operations/s, the next two seconds had a read p99 of 569 ms. On two cores the JIT compiler needs about 15 s of CPU for
the request path. Replica traffic compiles storage, but not the CQL and coordinator code.

## Design

Three throwaway nodes start inside the process and take a synthetic load through real sockets, so that quorum reads,
replies from peers and TLS are compiled too. The real node was not used for this, because synthetic writes must never
reach real data. The load's tables and statements are generic.

## Measurements

Three nodes with two cores each, 60,000 operations/s, 30,000 listeners, a shared virtual machine, and anti-entropy not
yet running. Each row is one SIGKILL and restart within the same run, so small differences are noise: undisturbed
two-second windows had a read p99 of 3 to 6 ms.

| `warm_up_timeout` | client port opens after | worst read p99 while warming up | read p99 in the next three windows |
|---|---|---|---|
| 0s | 2.4 s | | 569, 20, 4.6 ms |
| 8s | 10.7 s | 33 ms | 5.8, 7.7, 10.1 ms |
| 16s | 20.3 s | 31 ms | 6.5, 3.7, 3.8 ms |

Times exclude the JVM's own start. Three mistakes showed:

- **The warm-up slowed the other coordinators' reads**, which is the 33 ms above: they still read from the busy replica.
  They now prefer replicas whose status is `SERVING`.
- **It starved the catch-up**, whose threads have a lower priority. On a real two-core machine the node warmed up for
  8 s and then waited 7 s more to become readable. It now catches up first, which also compiles the replica's code.
- **On one core it is useless**: 6.6 of the 8 s went to starting the scratch nodes, and 1,221 requests ran. It is now
  skipped there.

The gain of these three changes was not measured on its own. The wait for catch-up already helps by itself: at 100,000
operations/s, a node without the warm-up opened its port after 8.2 s, and read p99 then stayed between 8 and 15 ms for
16 s. With the warm-up a loaded node opens its port after about 20 s, which misses the goal of 10 s; it takes writes as
a replica after about 3 s. `warm_up_timeout: 0s` makes the opposite trade.

## Making the compiler faster

The warm-up alone, on two cores, until the compiler went idle. One run each, two for the defaults.

| JVM options | wall time | compiler time |
|---|---|---|
| defaults | 16.7, 16.7 s | 15.5, 15.6 s |
| `InlineSmallCode=1000` | 14.8 s | 13.2 s |
| the same with `FreqInlineSize=120` | 9.6 s | 9.3 s |
| `FreqInlineSize=100`, `InlineSmallCode=600`, `MaxInlineLevel=9` | 9.7 s | 8.0 s |
| no on-stack replacement | 15.2 s | 15.9 s |
| fewer loop optimizations | 19.9 s | 18.9 s |

The third row cost about 3% of the saturation throughput (166,000 to 184,000 operations/s against 170,000 to 190,000),
which is within the noise of one run each.

I expected JDK 25's AOT cache to solve the problem. It holds loaded classes and profiles, but no compiled code. A cache
trained on the warm-up (40 MB, 18 s to build) shortened the scratch cluster's start from 2.9 to 2.2 s, and 44,000
requests ran in 8 s instead of 41,000. That did not justify a training step in every build. A third compiler thread
made it worse, at 29,000 requests.

## When it runs

| Case | Warm-up | Ends at the latest, counted from when the JVM has its heap |
|---|---|---|
| 200 requests a second or more | After the catch-up, until the compiler goes idle | At `warm_up_timeout`; below 10,000 a second sooner, down to 40% of it |
| A new node, under any load | The same, at a low priority | At `warm_up_timeout` |
| Less load, on [reserved processors](../../docs/reference/configuration.md#processors) | Only the failure, the return and the join | 40% of `warm_up_timeout` after the warm-up began |
| A restart while no other node serves, with spare processors | After the port has opened, at a low priority | At 1,000 requests a second, or `warm_up_timeout` after the warm-up began |
| Less load otherwise; one processor | None | |

## Eight processors

On eight processors under load the warm-up ran to its timeout, and the port opened 28 s after the restart. By itself it needs 31 s of compiler time,
which kept the default three optimizing threads busy for 10 s; seven threads in all ended after 9 s. It also began only after the catch-up, and its test for an
idle compiler, 200 ms a second, ignored the number of threads.

A node with spare processors now warms up beside its catch-up, with seven compiler threads, and ends when they are 15% busy. Its own shards do not poll until it serves.
The first version ran the scratch cluster and the compilers at a low priority, to protect the catch-up. It opened the port after 16.7 to 21.7 s, because the
starved load then needed 11 to 14 s for its minimum of 50,000 requests. Both keep their priority now, and the batches are larger.
[The measurements](../measurements/tail-latency.md) have the result.

## Other statements

The load had only single rows and slices of simple tables. A node that returned to other traffic therefore interpreted collections, static columns, compound keys, batches,
`IN`, pages and unprepared statements. A tenth of the load now has these. These are the stalls of a restarted node in the 20 s after its port opened, under `varied` seed 9102, on a busy machine, one run each:

| Load | `COLD_CODE` | `TASK` | `QUEUE` | Their sum, ms | Port open after, s |
|---|---|---|---|---|---|
| Simple tables | 10 | 28 | 17 | 85 | 26.1 |
| With the other statements | 1 | 10 | 5 | 19 | 26.2 |

On eight idle processors the port then opened after 17 to 18 s, where it had taken 13 to 16. Conditional writes and counters are still not rehearsed.

Three further changes followed from [the runs on a quiet machine](../measurements/latency-by-event.md). They were not measured apart.

| Finding | Change |
|---|---|
| A new cluster's nodes spent about 4 of their 10 s waiting for its founding, and met the deadline during the rehearsals | A share of the timeout counts from the start of the warm-up |
| The scratch cluster wrote 260 MB with a sync for each log frame and each small file, which delayed the logs on the same disk | It runs without syncs |
| A status request took each shard 0.2 to 2 ms, 44% of it in the interpreter | The warm-up sends 300 |

## After a stop of all nodes

Such a node opened its port without a warm-up, so that the outage ended sooner. Once the load arrived, its optimizing compiler needed about 22 s of the one processor that three loops leave, and took 45 s for that.
Drivers reconnect with a backoff and applications start after their database, so the node is often idle first. It now uses that time, and reserves the shards' processors only afterwards.

The nodes of one run differed in this, and in the [linker](call-site-linking.md#its-return). They had four processors each, and 40,000 operations/s arrived 29 s after the ports had opened. The machine was busy.

| Node | Requests of the warm-up | Stalls of the shards in the first 10 s of load | The optimizing compiler from 5 to 40 s, % of a processor |
|---|---|---|---|
| b57029c0 | None | Over 13 s | 32 to 73 |
| With both; two nodes | 102,000 and 58,000 | About 3.1 s each | 5 to 17 |

The stalls that remain are those of reads from the disk, which the scratch cluster finds in the page cache. Making it read the disk would delay the logs on that disk.

If the load arrives at once, nothing is gained. These are cold starts with data in memory under 70,000 operations/s, from a generator that was cold too. The builds alternated on a busy machine.

| Build | Failed requests in two runs | p99 below 100 ms after, s |
|---|---|---|
| b57029c0 | 131,000 and 73,000 | 10 and 8 |
| With the linker and this warm-up | 42,000 and 126,000 | 6 and 8 |
| The same, and the compilers keep all processors until they are idle. Dropped | 61,000 and 62,000 | 8 and 10 |

## Four processors and a catch-up

A returning node's warm-up always met its timeout, in one run after only 5,100 requests, and the node's loops then queued for 14 s. The threads' times showed why. The rehearsals took a whole processor, mostly for anti-entropy at
ten times its usual rate. The real replica took two. One optimizing thread got a third of a processor, and the JVM never started the second. It counts free memory for that decision, and the page cache had filled the control group;
that cause is a guess.

One node was killed and restarted at once, five times in one run at 30,000 operations/s with data on disk, on a busy machine. Each line is one restart. The port opened after 25 s each time.

| Rehearsals | Optimizing threads | Scratch loops' priority | Requests of the warm-up | Stalls of the shards after the port opened, ms: first 2 s; next 8 s |
|---|---|---|---|---|
| Yes | As the JVM chooses | Normal | 10,300 | 1,250; about 1,800, without one stall of the disk |
| Yes | Two | Low | 3,300 | 830; 880 |
| No | Two | Low | 21,400 | 660; 180 |
| No | Three | Low | 19,400 | 350; 330 |
| **No** | **Two** | **Normal** | 48,000 | 240; 210 |

So such a node omits the rehearsals. The linker has taken over their main job. Its scratch cluster then has 64 ranges, larger memtables and the usual ticks.
The clients' p99 of single seconds did not tell the variants apart. The warm-up still meets its timeout, and the compiler is busy for over 10 s after it.
`HeapPageCollapser` took 6 to 8 s of processor time in the same 25 s, and the preloader 3 to 5 s.
