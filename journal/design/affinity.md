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

### A real-time log, and a collector above the other workers

At nice -20 the log still waited for the workers' processor. And a flush or a catch-up starved the collector there, so collections took seconds and safepoints waited for its threads.
The two survivors of a headline run are symmetrical, so each got different settings. Each line is one run at 110,000 operations/s on a slow host, over 60 s.

| Change | Counted | Without; with it | The nodes also differed in |
|---|---|---|---|
| The log has `SCHED_FIFO` | Preemptions of the log above 1 ms | 234, of 640 ms in all; no longer among the nine largest causes | Two background threads instead of seven; earlier compilation |
| The collector has nice 0 instead of 9 | Time of young collections; of full ones | 13.8 s and 8.1 s; 6.9 s and 2.6 s | The same, and the log's policy |
| The same run | The longest safepoint | 104 ms; 7 ms | |

In another run, two background threads without the collector's priority still had a safepoint of 195 ms, so the pool keeps its size. One of 39 ms has occurred with the final settings.
The collector is raised only beside a promoted log, which it would otherwise delay.

**The first version made the cluster far slower.** A real-time thread's I/O has the real-time class, and `mq-deadline` dispatches no other read while such a write is in flight. Three logs on one disk
saturated it at 55,000 operations/s, with a read p99 of over 100 ms, and two logs did not. I first blamed a slow host. Alternating with the old build showed the truth.
The log now takes the best-effort I/O class first, and the saturation is gone.

| Tried and dropped | Result |
|---|---|
| Compiling methods after 16 calls instead of 200, for the tasks that run once a second | No visible gain. Up to half of such a task's stall is the collector's entry barrier, which only compiled methods have |
| No [fill interval](node-log.md#padding) for the log | The median write fell from about 1.9 to 1.4 ms in an outage. It allows 2.5 times as many syncs, mostly of padding |
| Having the kernel populate the block cache's chunks, outside Java | A profile of the waits for safepoints showed scans and the collector, and no chunk |
| A pre-touched heap of 20 GiB for the generator | No visible gain |
