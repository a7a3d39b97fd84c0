# Shedding load

## Problem

Each shard refused requests above a fixed 8,192 in flight. That had three faults.

- A permanently full queue of that length is 200 ms of latency on a fast node, and gives no more goodput than a short one.
- On a one-core machine that serves 1,500 requests a second, the queue is longer than the 2 s timeout. A rack loss at 150
  such machines gave thousands of timeouts, whose outcome is unknown, and no refusal.
- The refusal came after the statement was decoded, evaluated and handed to the owning shard. At three times capacity,
  two refusals accompany each success, so goodput stays above 85% only if one costs under a twelfth of a success.

## Options

| Option | Verdict |
|---|---|
| A lower fixed limit | A stall of 100 ms at peak queues 4,000 requests, which would then fail for no reason |
| Only stop reading sockets | No error, but the queue moves to the client, where requests time out with an unknown outcome |
| A limit proportional to recent throughput | An idle node has no recent throughput, so the first burst of a bulk load is refused |
| The minimum latency over an interval, as in CoDel | Reads at ONE from the local replica are always fast, so the minimum never rises |
| **Two limits** | Below |

These were judged by reasoning; only the last was built. A shard admits 8,192 requests. When that limit is hit, or when
over a tenth of successes took 400 ms or more for three half-second periods in a row, the limit falls to 1,024 until
refusals have stopped for 100 ms. 1,024 is the stock Java driver's limit for one connection, so a single session is
never refused for its own queue. The refusal is written before the statement is looked at.

## The client is the harder limit

The first trial offered 560,000 operations/s from nine client cores. The driver builds an exception for each refusal,
its CPU per success rose from 16 to 90 µs, and it dropped four million requests before sending them. Goodput was 49% with
the servers half idle. The measurement needs small servers and a large client.

With one-core nodes and 28 client CPUs, at three times a capacity of 94,000 operations/s, goodput was 123%. But the p99 of
refusals was 1 s, the client still dropped requests, and the p99 took 9 s to recover.

The client had 13 sessions. With 26, and with the later read coalescing, it dropped nothing, goodput was 134% and the p99 of
refusals 389 ms, at 133 µs of client CPU per success. So much of that queue was in the driver's threads. The p99 was 2.3 ms in the
second second after the overload.

## Refusals at the server

The 389 ms said nothing about the server, so `bench/OverloadProbe.java` offers the load without a driver. It showed two waits.

| Wait | Remedy |
|---|---|
| A refusal was flushed at the end of its iteration, after the 1,024 requests that the iteration had admitted | What is answered while a socket is read goes out at once |
| A large read or write was refused only when its queue timed out, after 5 s or 2 s, and those that succeeded had waited almost as long | Each queue estimates a newcomer's wait from its recent pace, and refuses beyond a second. A connection may always queue 256 reads |

Three nodes of two CPUs on a busy host with a shared disk, at three times the saturation rate. Semicolons separate runs.
Other changes to the loop and the log landed between the runs.

| Values, share of writes | Refusals before, p50/p99 ms | After | Goodput before | After |
|---|---|---|---|---|
| 64 bytes, 27% | 4.7/20; 4.9/21 | 1.3/7.4; 1.7/5.7 | 119%; 117% | 132%; 128% |
| 64 KiB, none | 1.5/15, successes after 2.0 s | 1.3/13, successes after 1.0 s | 89% | 96% |
| 64 KiB, all | 0.9/5.0, successes after 1.5 s | 0.7/3.4, successes after 1.2 s | 109% | 117% |
| 64 KiB, 27% | 2,030/13,100 | 26/3,100; 25/2,500; 1,470/5,000 | 108% | 79%; 84%; 95% |

The last case is a miss; only its third run had the change to the writes' queue. A profile showed the loop a third busy, and
storage was refusing writes. The late refusals probably wait in the socket: an iteration reads at most 256 KiB from a client,
four such writes, and large reads make iterations long. The next section confirms that.

A lower limit in overload would shorten iterations too, and was not built: a client with a fixed concurrency between that limit
and 1,024 would keep hitting it, so the overload would never end.

## Mixed large values

The probe with 64 KiB values and 27% writes, on a virtual machine of eight cores with up to 18% steal: three nodes of two CPUs, and two for the
probe. Latency is the probe's, so it includes the probe's own queues. Each figure is the range over runs and kinds of refusal. All rows but the first had
30 s of warm-up instead of 10, and other changes landed between them.

| Design | Runs | Refusals, p50 in ms | p99 | Goodput |
|---|---|---|---|---|
| Before | 2 | 65; 1,650 | 2,400; 2,600 | 135 to 159% |
| Sixteen reads of the socket per iteration instead of two, while requests average 2 KiB or more | 4 | 6 to 10 | 41 to 89 | 125 to 149% |
| Also start at most 128 KiB of writes per iteration | 2 | 6 to 9 | 40 to 57 | 119 to 141% |
| **Instead, a backlog of large reads starts one per iteration and connection** | 3 | 2.4 to 3.7 | 18 to 76 | 85, 95 and 132% |
| That, and replicas run large reads for 1 ms per iteration | 3 | 1.8 to 3.1 | 17 to 64 | 69 to 94% |
| The replicas' slices alone | 3 | 3.1 to 5.1 | 19 to 95 | 70 to 86% |

The first step removed the seconds. In the second and third rows up to 1.6% of refusals still came after 2 s in the writes' queue; they are left out of the ranges.
Pacing writes gained nothing: a profile had reads at about 70% of the loop, since each loads a block from every file with its key.
Pacing reads lowers the goodput, probably because the admitted mix shifts toward writes, which cost more. Commit f9716548 has the replicas' slices, and c72302ee removes them.

**The p99 of 10 ms is still a miss** for this mix, and for small values on this machine. The chosen design, one run per figure:

| Values, share of writes | Refusals, p50/p99 ms | Goodput |
|---|---|---|
| 64 KiB, none | 0.6/5.7; 2.3/13 before | 105% |
| 64 KiB, all | 0.7/4.8 | 105% |
| 64 bytes, 27% | 4.0/16; 6.3/199, at 730,000 offered a second from the probe's two CPUs | 103%; 86% |

## One gate

With a rack down and three times the capacity offered, 43% of the capacity was served. The probe reproduced that with 51% and 46%, on two nodes of one CPU.

**The first guess was wrong.** It blamed the cost of refusals, but a queue in front of the limit gave only 65%. A light client was fast meanwhile, which pointed at a queue per connection.
A burst of 8,192 reads exhausts the result memory. From then on each read of the connection took a turn in its `ResultQueue`, a turn took a task, and an iteration runs few rounds of tasks.
The backlog therefore outlasted the shortage. Now the small reads behind a turn start with it.

| Option for the excess | Verdict |
|---|---|
| Stop reading the socket | Not built. A request's age in the socket is unknown, so nothing bounds the time to its refusal, and heartbeats wait too |
| Refuse at once | The former design. Its refusals are fast, but the Java driver then spent 104 µs per success, against 70 µs |
| **Queue the undecoded frames per connection, for 0.5 s** | Clients that bound their concurrency see no error. Under open-loop overload, a heavy client's successes and refusals both take 0.5 s |

Each row adds one change. Two nodes with two shards and one CPU each, 64-byte values, 27% writes; semicolons separate runs.

| Design | Goodput | Light client, p50 ms | Refusals, p99 ms |
|---|---|---|---|
| Before | 51%; 46% | 10; 23 | 11; 19 |
| The gate | 65% | 13 | 549 |
| Small reads start together | 145% | 100 | 594 |
| An iteration starts waiting requests for 0.5 ms | 136% | 34 | 557 |
| The final code | 47%; 157%; 55%; 95% | 39 to 43 | 541 to 553 |
| The same, with one shard and a JVM that knows of one CPU | 233%; 229% | 19 | 524; 533 |
| The same after a minute of load, at a saturation rate of 100,000/s | 143% | 17 | 553 |

In the last row the probe ran out of stream ids, and did not send a third of its requests.

The other shares are rough. The nodes had no warm-up, and the compiler still took a third of the CPU at saturation, which understates the capacity. With two shards, the saturation rate of both builds
was either about 17,000/s or about 35,000/s. In the runs with 47% and 55% it seems to have changed midway, since the nodes stayed slow afterwards. The cause was not found. Those nodes were pinned after their start, so two threads may have competed for one CPU.

| Other cases | Before | After |
|---|---|---|
| 64 connections: goodput; light client's p99 | 148%; 385 ms | 182%; 136 ms |
| Disks limited to 2,000 reads a second: goodput | 123%, probably by refusing the reads that need the disk | 97% |
| The same: share of the light client's requests served; their p50 | 41%; 4 ms | 99%; 324 ms |
| The Java driver, itself short of CPU: successes a second; p99 of errors | 17,100; 0.6 s | 21,500; 1.7 s |
| 64 KiB values: goodput | 51%; 53% | 31%; 41%; then 66% |

The limit on the disk was measured with a threshold for slow requests of 400 ms, which is now 200 ms. In the last row, 66% came from counting the reads that wait for memory toward the limit.
**64 KiB values remain a miss** on such nodes: storage refuses writes already at saturation, and some refusals take 5 s.

The coordinator's and storage's own limits remain, because they bound memory. Their refusals now lower the gate's limit.
