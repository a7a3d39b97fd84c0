# Keeping other threads off the loops' processors

## Problem

With a rack down at 120,000 operations/s, the write p99 per second was 4.8 ms in the median although nothing was stalling. A
trace timed every iteration and task of the two survivors' loops. In seconds with a catch-up or a collection, a loop was off
its processor for up to 140 ms. An earlier look at the run queue had found that wait negligible, but only in steady
load, and it could not see what a migration costs in cold caches.

## Measurements

Three nodes of two virtual CPUs on a quiet machine, a 15 s outage, one run per line. Lines in one group ran on one host.
Threads were bound by hand with `taskset`. Latencies are the medians of the one-second windows, read and write p99 in ms.

| Operations/s | Placement | Iterations/s | Outage | Catch-up | Seconds above 5 ms |
|---|---|---|---|---|---|
| 120,000 | Left to the kernel | 5,757 | 4.1, 4.8 | 3.4, 4.0 | 24 of 69 |
| 120,000 | Loop on one CPU, all else on the other | 9,349 | 2.5, 3.4 | 2.8, 3.4 | 3 of 45 |
| 120,000 | Two shards, left to the kernel | 6,561 | 4.9, 5.9 | 4.9, 5.7 | 34 of 44 |
| | | | | | |
| 140,000 | Loop on one CPU, all else on the other | 3,696 | 6.7, 7.5 | 3.4, 4.1 | 34 of 70 |
| 140,000 | Only the loop and the log thread bound | 5,722 | 9.4, 9.9 | 5.6, 6.5 | 32 of 46 |
| 140,000 | The first, with syncs 400 µs apart instead of 800 | 6,243 | 4.4, 5.1 | 4.2, 4.5 | 17 of 44 |
| 140,000 | The second, likewise | 4,876 | 6.8, 7.7 | 7.9, 8.1 | 36 of 47 |
| | | | | | |
| 125,000 | Workers bound, loop free, 400 µs: **the choice** | 6,044 | 4.9, 5.3 | 3.0, 3.5 | 23 of 71 |
| 125,000 | The same with the loop bound too | 4,468 | 5.1, 5.9 | host overloaded | |
| 125,000 | The choice, with `MaxTenuringThreshold=1` and huge pages for code | 4,916 | 5.3, 6.3 | 9.5, 7.9 | 26 of 43 |

The second line looked like a 30% gain, and I expected the target to follow from it. It did not repeat at that size. The
speed of a virtual CPU varies by about a third between runs, and within one: in the last line the loop slowed for seven
seconds with no collection, catch-up or lost processor time. What did repeat is that the loop's time off its processor
disappears once *all* workers are kept away; binding only the log thread leaves it.

## Choice

Workers are bound and loops are not. A loop then stays on the free processor by itself. Binding it showed no gain, its
threads for TLS handshakes and passwords would inherit its processor, and two nodes on one machine would put all their loops
on the same ones. The cost is that background work on an idle node has half of the processors.

A sync interval of 400 µs had the lower write latency in all three comparisons at equal settings, so it is the default.

## Three shard threads on four processors

With [data ten times memory](../measurements/ten-times-memory.md), a node of four CPUs ran three polling shard threads. Only two processors were reserved, so the third thread
shared one with the collector and the background work. Preemption caused 30 to 55% of the slow requests.

The reservation now follows the number of active threads, up to all processors but one. The loops are confined to it, and every other thread to the rest.
The two lines are single runs of one build on the same files, at 55,000 operations/s. The first had the change and the log's priority patched out. Cells are the write p99 of each 10 s, in ms.

| Reservation | Healthy | Outage | Catch-up | Converged | Refused in the first 20 s of a cold start under load |
|---|---|---|---|---|---|
| Half of the processors | 7.7 | 9.8, 6.5, 5.0 | 10.9, 6.2, 11.6 | 4.5 | 70,500 |
| One per active thread, and the log at nice -20 | 3.6 | 12.2, 4.5, 3.5 | 7.4, 5.2, 8.6 | 3.2 | 136,500 |

**The cost is the last column.** A cluster that starts without a warm-up has one processor for its compilers, and is overloaded for up to twice as long.

Preemption of the loops remained, in bursts of two or three seconds that began with a collection. The suspected cycle: two loops wake on one processor, lose 15% of 100 ms, take that for
another program, and move onto the workers' processor for 2 s. So threads that fill the reservation are now bound to one processor each, and only 500 ms of losses release them.
While the reservation has room they stay unbound, because several nodes on one machine would all choose its first processor.

### The log's priority

The workers are entitled to their weight's share of the time in which the log could run, and a kernel with a tick of 4 ms gives it to them a tick at a time.
A probe slept for 300 µs and worked for 40, beside two busy threads on its processor. Each figure is one run of 4 s.

| Nice value of the busy threads | 9 | 12 | 15 | 19 |
|---|---|---|---|---|
| The probe's time lost in delays above 0.5 ms | 3.7% | 2.2% | 1.0% | 0.5% |

Other slice lengths gave 0.6 to 1.9% at nice 12. Workers at nice 19 or `SCHED_IDLE` would starve beside any other program, and loops wait for them at each safepoint.
So the log takes nice -20 where it may. Its gain on a node was not measured apart from the reservation's.
