# A cause for every slow request

## Problem

The p99 of single seconds rose from 2.5 ms to between 5 and 25 ms at a kill, a catch-up and a flush. Each earlier search used a temporary patch,
and an operator had only `loop_overruns`, which names long tasks but not queues, lost processors or the log.

## Options

| Option | Why not |
|---|---|
| Timestamps in every request, returned by the replicas | Changes every message and costs every request, to explain 1% of them |
| JDK Flight Recorder | It knows neither the loop's iterations nor the run queue, and its stream is parsed by a thread that allocates heavily |
| A watchdog that samples a stalled thread's stack | Each sample is a safepoint, which itself stalled other loops for up to 16 ms. Commit b91c2c86 has it, for diagnosis |
| **Record stalls, and match slow requests to them by time** | Chosen. A fast request pays one comparison |

A loop thread records an iteration, a wakeup or a log write of over 1 ms. It reads its run queue time, the count of loaded classes and the
collector's counts every 2 ms while it has work, and at each stall. Their increase selects the cause. The node matches a sample of its slowest 1%
to its own stalls. The benchmark matches the slowest 1% of each second to the stalls of all nodes and of the driver's I/O threads, which a task probes every 500 µs.
The cost was not measured by itself.

Matching by time can name a stall that the request did not wait for. A restarting node is preempted all the time, so it is often named although
hardly a request waits for it.

## Two false causes of the first version

- A task from another thread that had run before the next poll left its time of arrival behind. The whole following sleep then counted as a late wakeup,
  and was named for 26 to 45% of a healthy cluster's slow requests.
- With samples every 10 ms, the run queue time of twenty ordinary wakeups could pass for a preemption. The period is now 2 ms.

## What it found

[The measurements](../measurements/tail-latency.md) have the runs.

| Cause | Evidence | Remedy |
|---|---|---|
| The client's I/O threads at 300,000 operations/s | 64 to 100% of the slow requests, with p99 of 7 to 500 ms. A request costs such a thread 12.5 µs and its sender 6.6, nearly all in the driver | None; the client needs more than eight processors |
| The client's I/O threads at a kill | 81 to 84% of that second's slow requests. The driver links about 25 classes there, and fails the requests in flight | None; it is the stock driver |
| A loop waited 10 to 24 ms for the lock of the compilers' queue | `SUSPENDED` at the kill, a join and the first pull; no safepoint; a wall-clock profile showed `CompileBroker::compile_method_base` | Compilers keep their priority on a node with spare processors |
| A loop waited for a worker pool's queue | The watchdog found it in `LinkedBlockingQueue.signalNotEmpty`, 21 times in two runs | A lock-free queue, and background threads that start with the node. Not measured by itself |
| A driver's control connection moves, 1.3 s after a kill | `TASK ClientSocket`: 17 stalls, 79 ms in all, the longest 16 ms | The warm-up compiled each of those statements once, since the cache then had it. It now does so 24 times: 7 stalls, 20 ms, the longest 4 ms |

I caused most of the third myself. Compiler threads come and go, and one that the fast compiler starts inherits its normal priority. I took that for a
leak in the demotion, and fixed their number. All six then ran at nice 12, and the kill's window rose from 4.7 to 5.5 ms in spite of more shard threads.

Computing `system.peers` on a worker was built and dropped: the event that removes a draining node's alias must follow that response, and then overtook it.

## Left

- [Adopting an epoch](epoch-adoption.md) and status requests have been shortened since. [Later runs](../measurements/latency-by-event.md) list what remains.
- Steps of repair take 1 to 3 ms until they are compiled.

## Rare and periodic tasks with data on disk

The two survivors of a headline run at 40,000 operations/s ran different builds, on a machine that other work had slowed by half. The [linker](call-site-linking.md#its-return) removed the cold code.

| Task | Cause | Change | Result |
|---|---|---|---|
| Status, up to 5 ms | A profile gave 38% to storage's statistics, and 21% to `countUncovered` | Three background steps. Ranges are counted only during an exclusion | In 30 s of outage, 40 stalls of 120 ms in all without it. With it, five of 24 ms, of which 20 ms were a purge survey |
| A purge survey, 1 to 7 ms on all shards of all nodes at once, every 30 s | An interpreted loop over the replica objects, by reading; it also runs at each epoch | It reads the column of ranges. So does the list of held ranges, for an exclusion | At most 1.5 ms on the survivors of a later run, at 25,000 operations/s |
| The schema queries of a control connection, 9 to 14 ms | Cold code, and rows that were built again at every epoch | The rows last for a schema version | Not measured by itself. The survivor with the linker and the warm-up had no such task, but may have got no control connection |
| A driver's query for a node that has returned, 5 to 9 ms | Probably the first compilation of that statement | The warm-up compiles its forms repeatedly | **No gain**: 5.4 and 8.5 ms in that later run. So the cause is probably another |

Left: an attempt to reconnect to a dead peer takes 1.5 ms each second on each shard. The compaction planner takes 1 to 3 ms every 4 s, and a seal 1.5 ms now and then.

## The client at a kill

The second of the kill was attributed to the driver's I/O threads. Five kills in one run at 30,000 operations/s gave that second a p99 of 43 ms the first time, and of 7 to 10 ms later. So most of it was a first use.

| Cause | Evidence | Change |
|---|---|---|
| The driver clears a map with a slot per stream id, and the generator asks for 32,000. Six threads ran `Arrays.fill` in profiling code at once | 61 of the 72 samples of 1 ms in the failure's handler | The generator has that loop optimized at its start |
| The first failure is recorded as 12 s, which made the histograms grow | 3 samples | They have a fixed size |
| Lambdas and classes of the driver and of Netty | About 25 in the 15 ms after the connections failed | They are linked and loaded at the start |

Two causes remain. The killed process keeps its sockets open for 70 to 180 ms, and the requests that it holds are the slowest of that second. One second later all sessions reconnect and read the ring, with a p99 of 8 to 14 ms.

With these changes, the first kill of one run at 25,000 operations/s had a p99 of 9.7 ms, and the next second 8.0. That run's survivors had no task above 4.2 ms in the outage.
