# Where the time goes at full size

Three nodes on one machine share a disk and have two peers each. What limits the main job on 150 machines, at Zolt's 5.5 million operations/s, with data ten times memory,
through a rack's outage and its catch-up?

## Method

| | Zolt | This run |
|---|---|---|
| Nodes | 150 of 8 cores | 150 virtual machines of 8 vCPUs (AMD EPYC, family 25), in three racks. Four shards each |
| Data | 300 GB a node | 13.2 GB a node, 2 TB and 20.4 billion rows in all. The disks have 32 GiB |
| Memory | A tenth of the data | 1,200 MiB with the page cache, and a heap of 700 MiB |
| Load | 5.5 million operations/s | The same: aged `zolt` rows, Zipf keys, QUORUM, fsync |
| Clients | Other machines | **One generator on each node's machine.** Fifty further machines could not be started |
| Network | A data center's | Tunnels in user space, with a round trip of 3 ms when idle and 15 ms under the load |

So no request can take under 5 ms here. The run shows where the processors' time goes and which nodes are last. It does not judge the latency target.

`tutti cluster write-files` loaded the data. Through CQL, six of these machines took 18,000 batches a second, which would have needed 50 minutes.
`bench/sample-machine` recorded each machine once a second, and `bench/summarize-fleet` made the figures. A rack was killed after 85 s of load, and restarted 60 s later.

## Run 1: the server of commit ca92202b

One run. No answer was wrong, and `tutti verify` found all copies identical afterwards. Times are for half of the machines, for 90%, and for the last one.
Shares are of the median machine's eight processors. "Sending" is the kernel and the tunnel outside the JVMs. A thread never blocks for the disk, so that column has the device's mean time for a read.

| Phase | Limit, and how it is counted | Half; 90%; last | Computing: node; generator | Sending | Disk | Waiting | Why the last were last |
|---|---|---|---|---|---|---|---|
| A request, healthy | 30 ms: two bare round trips under the load, and one disk read | Typical 58 ms; slowest 1% 313 ms | 38%; 18% | 18% | 19,000 reads/s of 0.8 ms | 17% idle, 4% stolen. Shards waited 1.2 cores for their own processors | Preemption caused 66% of the slow requests, the collector 16%, queues 10%. A tenth of the machines lost over 1.6 cores to the hypervisor |
| A request, rack down | The same | Typical 1.2 s; **32% are refused or not sent** | 38%; 25% | 18% | 21,000 reads/s of 0.8 ms | 12% idle, 4% stolen. The shards ran or were runnable 88% of the time | The survivors were full at 3.74 million operations/s, two thirds of the healthy rate. Drivers' retries of refusals took more processor time |
| The rack is known down | 1 s: one probe period | 9.0; 9.1; 9.1 s | | | | For the failure detector's timeout. Requests avoid the rack at once | No tail |
| It is excluded | 19 s: that, and the fixed delay of 10 s | 22; 22; 22 s | | | | For that delay and one epoch | No tail |
| Restart, until the admin port answers | 5 s: a start on an idle machine | 9; 11; 20 s | The compiler and class loading | | | For processors | Four cores were stolen |
| Restart, until the copies agree | 12 s: the start, 3 s to close and compare timestamps, and 22 MB at 90 MB/s | 22; **57; 118 s** | 40%; 28% | 14% | 2,400 reads/s | 14% idle. Catch-up threads ran 0.4 cores and waited 3 to 4 for a processor | The last four lost 3.3 to 4.4 cores. They opened their client ports after 34 s, and then caught up nothing until the overload ended |
| Restart, until the client port is open | 12 s | 28; 30; 34 s | The warm-up and the compiler took 1.7 cores | | | For the warm-up's timeout | Four cores were stolen |
| `tutti verify`, idle | 92 s: the time in which the median machine wrote the same files | 167 s in all | 44% | | 90 MB/s | Each shard hashes on one thread | |

With uniform keys and 1,000 requests in flight for each generator, the healthy cluster served 3.8 million operations/s.

A healthy node spent 82 µs on an operation: 60 in the shards, 10 in the collector, 4 in the log, and 4 in background work. The limit is about 26 µs. That is 15 µs in memory and
half a batched disk read of 5 µs, on processors that loaded the files 1.5 times slower than those of the rehearsal. **So the processors' time is three times its limit.**

## A rehearsal with separate generators

Six servers on faster processors had the same data and rate for each node, and two more machines ran the generators. One run.

| | Healthy | Rack down | First 30 s of its return |
|---|---|---|---|
| Read p50; p99, in the median window, ms | 13; 38 | 14; 58 | 16; 293 |
| Bare round trip: p50; p99, ms | 3.9; 16 | 2.9; 12 | 4.7; 50 |
| A survivor's cores: shards; collector; idle | 2.0; 0.20; 3.4 | 2.5; 0.34; 3.3 | 2.4; 0.40; 2.7 |
| Errors | 0 | 703 in flight at the kill | 20,654 `Overloaded` |

The copies agreed 13 and 20 s after the restart. So with their own processors the survivors hold Zolt's rate, and the return is the hardest phase. The collector then caused most slow requests.

## What follows

| Finding | Kind | Action |
|---|---|---|
| A slow node that opens its client port starves its own catch-up. One received under 300 rows/s for 55 s while it refused 20,000 requests/s, and 20,000 rows/s once the overload had ended | The tail | The port stays closed while a backlog is pulled, for up to two minutes |
| Shards wait for their pinned processors while others idle | Busy | See [the shards' threads](../design/shard-threads.md) |
| A read's completion is the longest task: those over 1 ms took 0.35 cores in the outage | Busy | See [ten times memory](ten-times-memory.md) |
| 45% of the Zipf reads were not confirmed from memory, because their partitions had just been written | Busy | None. The second replica has most of those in its cache: the disk reads per read were 0.7 |
| The status said that QUORUM was not served for 14% of the keys, while overloaded nodes only reported late | A wrong report | It now says that QUORUM depends on nodes that are not reporting |
| A cluster that starts cold under its full load refuses requests for 40 s, while its code is compiled | Busy | None. Nodes warm up only briefly if no peer has load |

## Run 2: commit eca45997, with separate generators

The question: with generators on machines of their own, do 150 nodes hold the rate through the outage, and has the long tail of the catch-up gone?

One run, with 50 further machines for the generators. The processors were newer, but the hypervisor withheld more: 0.9 cores of the median machine, and over 3 of a tenth of them.
**So the two runs differ in code, clients and machines, and no gain can be assigned to one change.** No answer was wrong. The copies were judged by their watermarks, without `tutti verify`.

| Phase | Limit | Half; 90%; last | Computing | Sending | Disk | Waiting | Why the last were last |
|---|---|---|---|---|---|---|---|
| A request, healthy | 21 ms | Typical 32 ms; slowest 1% 212 ms, beside a bare round trip's p99 of 117 ms | 33% | 17% | 17,000 reads/s of 0.6 ms | 33% idle, 12% stolen. Shards waited 0.9 cores for their own processors | Preemption caused 50% of the slow requests, and stolen time 13%. One disk took 12 ms for a read |
| A request, rack down | 26 ms | Typical 330 ms; **23% fail or are not sent** | 38% | 18% | 22,000 reads/s of 0.7 ms | 30% idle, 11% stolen | Slow machines: see below |
| The rack is known down; excluded | 1 s; 19 s | 9.0; 9.0; 9.2 s and 25; 25; 26 s | | | | For fixed timeouts | No tail |
| Restart, until the admin port answers | 5 s | 7; 10; 13 s | | | | For processors | Three cores were stolen |
| Restart, until the copies agree | 10 s | 14; 21; **88 s**. The last but one took 28 s | 49% | 9% | 3,100 reads/s | 24% idle, 15% stolen | The last lost 3.5 cores. One of its shards then received almost nothing for 45 s while the catch-up threads idled. The cause was not found; an overloaded source is the suspect |
| Restart, until the client port is open | 10 s | 27; 29; 86 s | The warm-up and the compiler took 2.1 cores | | | For the warm-up's timeout, and the last for its catch-up | |

The healthy cluster served 5.49 million operations/s at 72 µs each, which is about four times the 17.5 µs of the limit on these processors. Without the rack it served 4.25 million.

Of the five restarted nodes that lost three cores or more, four caught up in 17 to 28 s. In run 1, the four such nodes took 73 to 118 s.

### What stands in the way

With a rack down, every request needs both survivors of its range. A range then runs at the speed of the slower one, and no hedge can help.

| Survivors in the outage, by stolen cores | Stolen | Served/s, of 55,000 | Refused/s | Shards: running; waiting for a processor | Idle cores |
|---|---|---|---|---|---|
| First quarter | 0.2 | 48,000 | 10,000 | 2.8; 0.3 | 2.7 |
| Second | 0.7 | 50,000 | 8,900 | 2.4; 0.9 | 2.4 |
| Third | 1.3 | 45,000 | 11,000 | 2.2; 1.0 | 2.3 |
| Last | 2.7 | 32,000 | 30,000 | 2.0; 0.9 | 1.4 |

Twenty-one of the 50 generators kept 97,000 of their 110,000 operations/s or more, and the worst kept 20,000. Three things are left:

- **Four shards cannot use eight cores.** Their threads ran or were runnable for 80% of the time, beside two idle cores. The count came from the small heap. A node with Zolt's memory has six.
- **Fast machines refused requests too.** The refusals include drivers' retries from the slow partner. But requests that wait for one slow replica also count toward the coordinator's limit for all ranges.
  A limit for each replica would separate the two. It was not tried.
- **The network's own p99 is over 100 ms.** Only machines with a real network can judge the 5 ms at this size.

## What later runs change in the table

These results come from 3 to 12 nodes, between runs 2 and 3. Each changes one line of the tables above.

| Line | Later result | Consequence |
|---|---|---|
| A request, healthy: computing | With [a disk for each node](a-disk-per-node.md), an operation took 64 to 69 µs with Zipf keys and 82 to 92 µs with uniform keys, at saturation | The 72 to 82 µs above are not a cost of 150 nodes, nor of polling for a shared disk. The gap to the limit remains |
| The same, by component | [Profiles of other workloads in memory](saturation-profiles.md) are flat: no component has over 25%. Prefetches saved at most 4% of a shard, and nothing on new seeds | No small change closes the gap. None was kept |
| A request: disk | No disk did more than 36,000 reads/s, where fio did 70,000 to 169,000. A read took 1.3 to 1.4 disk reads with uniform keys, also with a node down | The shards are the likely limit, and the disk is not |
| A request: why the last were last | [A real-time log and a higher priority for the collector](ten-times-memory.md#four-further-machines) cut the log's preemptions from 490 to 610 ms a run to under 60, on different machines | The windows still miss 5 ms at 55,000 operations/s and above. The first obstacle is the second of the kill, mostly in the client |
| Restart | After a [power loss with a rack down](power-loss-with-a-rack-down.md), a node's ranges served QUORUM 10 to 13 s after its start. Its client port opened after 17 to 19 s | The warm-up still decides when the port opens. The ranges do not wait for it |

## Run 3: commit 3eaaf683, with six shards

Run 2 left two misses: 23% of the requests failed with a rack down, and the last node caught up after 88 s, where the median took 14 s. Since then, a coordinator limits its requests for each replica,
and the catch-up and the read path have changed. Three nodes cannot show whether that helps, because every range has the same replicas there, and no machine is the slowest of a hundred.

- With the six shards of Zolt's node, do 150 machines serve 5.5 million operations/s while a rack is down, with under 0.1% failed?
- Do the last node's copies agree within twice the median node's time?
- At that size and rate, does a power loss or one slow machine cause a wrong answer, or leave a difference that `tutti verify` finds?

The targets name 150 machines, so no smaller cluster answers them.

### The answer

One run. **Both targets were missed**, and no answer was wrong. **The run's sizes were badly chosen.** Six shards had a heap of 1,400 MiB under a limit of 2,000 MiB, so that the data was ten times memory.
Under overload the heap was too small, and so was the rest: [the kernel killed 44 nodes](../bugs/limits/native-memory-exceeds-limit.md) for exceeding the limit. Nothing restarted them before the power losses did.
A rehearsal on three machines had shown 495 MiB outside the heap, and allocation stalls on one node. The sizes should have been changed then.

| | Target | Run 2 | Run 3 |
|---|---|---|---|
| Rack down | 5.5 million/s, and under 0.1% fail | 4.25 million/s; 23% | **4.71 million/s; 14.2%** |
| Its first 25 s, before any node was killed for its memory | | | **4.91 million/s; 9.4%** |
| Until the copies agree: half; last | Twice the median | 14; 88 s | 24; **261 s**. Of 50 nodes, 27 took 17 to 27 s. Each of the others had a killed peer, and waited for it |
| Until a node has pulled its backlog from its live peers: half; last | | | 22; 28 s |

So the catch-up showed no tail of its own, but this run does not prove the second target. The two runs differ in code, shards, sizes and machines, and no gain can be assigned to one change.
**The network cannot judge 5 ms:** its bare round trip took 15 ms under the healthy load, with a p99 of 81 ms.

### Method

The 150 servers had 8 vCPUs (AMD EPYC, family 25) and 21.6 to 22.0 GB of files each, which is 33.6 billion rows in all. Fifty generators had machines of their own, with six sessions and 15.3 million listeners each.
They offered 110,000 operations/s each, with Zipf keys, through all of these faults. A failure is any request that did not succeed, including those that a generator dropped unsent.

| Second | Fault |
|---|---|
| 0 | After about 100 s of load, rack 1 is killed. It restarts at second 60 |
| 155 | One node gets 16 busy competitors for 25 s, and then a disk of 2,000 operations/s for 20 s |
| 210 | Rack 2 loses power. It starts at second 241 |
| 300 | All nodes lose power. They start at second 306 |

### Where the time went

Shares are of the median machine's eight processors, as in run 1. These processors wrote the files as fast as those of run 1, so its limits apply.

| Phase | Limit, and how it is counted | Half; 90%; last | Computing | Sending | Disk | Waiting | Why the last were last |
|---|---|---|---|---|---|---|---|
| A request, healthy | 30 ms: two bare round trips under the load, and one disk read | Typical 59 ms; slowest 1% 348 ms. Of 5.50 million/s, 647 requests failed in all | 42% | 23% | 15,000 reads/s of 0.3 ms | 31% idle, 3% stolen. Shards waited 1.2 cores for their own processors | Preemption caused 89% of the slow requests |
| A request, rack down | 27 ms | Typical 47 ms; **14.2% fail or are not sent** | 50% | 23% | 20,000 reads/s of 0.3 ms | 24% idle, 2% stolen. Shards waited 1.9 cores | Allocation stalls, slow machines and three killed survivors: see below |
| The rack is known down; excluded | 1 s; 19 s | 9.0; 9.1; 13 s and 24; 24; 25 s | | | | For fixed timeouts | The last one had allocation stalls |
| Restart, until the admin port answers | 5 s: a start on an idle machine | 9; 10; 14 s | | | | For processors | The last two lost 2.3 and 2.4 cores |
| Restart, until the backlog is pulled | 12 s, as in run 1 | 22; 25; 28 s | 62%, of which half was the warm-up and the compiler | 13% | 3,100 reads/s | 22% idle, 2% stolen. Shards waited 1.7 cores | No tail. Two of the last three lost over 2 cores. One node pulled three ranges again after 65 s |
| Restart, until the copies agree | The same | 24; **260; 261 s** | | | | For a dead peer | A fault: 11 survivors had been killed for their memory |
| Restart, until the client port is open | The same | 28; 29; 30 s | The warm-up and the compiler took 2.4 cores | | | For the warm-up's timeout | No tail |
| A request, in the first 30 s of the return | 30 ms | Typical 352 ms; **29% fail**, at 3.86 million/s | | | 17,000 reads/s of 0.4 ms | 96 of the 100 survivors had allocation stalls | Eight more survivors were killed within 34 s |
| `tutti verify`, idle | 150 s: the time in which the median machine wrote the same files | 210 s in all | | | 120 MB/s | | |

A healthy node spent 91 µs on an operation, polling included: 77 in the shards, 4 in the log, 2.4 in the collector and 8 elsewhere. That is 3.5 times the limit of 26 µs.
A survivor spent 82 µs, of which 60 were in the shards and 7.5 in the collector.

### The failures with a rack down

| Kind, at the generators | Requests | Cause |
|---|---|---|
| `ClientOverflow` | 27.8 million | A session had 16,000 requests in flight. It serves several replica sets, so one slow node also costs requests for the others |
| `Unavailable` | 10.4 million | Three survivors were killed after 28, 32 and 36 s, which left 6% of the ring with one replica. About 66,000 came earlier, for a reason that was not found |
| `Overloaded` | 6.9 million | The nodes refused 740,000 attempts a second, most of which the drivers retried |
| `DriverTimeout` | 1.3 million | No response came within 12 s |
| `ReadTimeout`, `WriteTimeout` | 87,000 | A replica took over 2 s |
| `ClosedConnection`, `ReadFailure`, `WriteFailure` | 107,000 | Nearly all were in flight at a kill. Another 59,000 fell into the window before the outage |

The nodes also counted 35 `invalid` errors a second, which no generator reported. They may be timestamps that were over 15 s old, of requests that the driver had given up.

The next table covers seconds 2 to 27, before any survivor was killed. Each is offered about 55,000 operations/s, and errors include the drivers' retries.

| Survivors | Stolen cores | Served/s | Errors/s | Shards: running; waiting for a processor | Idle cores | Collector's cores | Nodes with allocation stalls |
|---|---|---|---|---|---|---|---|
| First quarter by stolen cores | 0.03 | 54,200 | 4,600 | 3.1; 1.5 | 2.0 | 0.29 | 2 of 25 |
| Second | 0.1 | 52,900 | 4,900 | 3.0; 1.7 | 1.9 | 0.34 | 7 |
| Third | 0.2 | 51,400 | 8,400 | 2.9; 1.9 | 1.7 | 0.42 | 13 |
| Last | 1.0 | 39,200 | 20,200 | 2.6; 2.0 | 1.5 | 0.47 | 18 |
| The 60 without an allocation stall | 0.2 | 54,400 | 3,400 | 3.0; 1.7 | 1.9 | 0.31 | |
| The 30 whose threads stalled for over 1 s in all | 0.7 | 38,600 | 23,100 | 2.6; 1.9 | 1.6 | 0.51 | |

Ten nodes returned 46% of the errors. Six of them lost 1.4 to 3.3 cores, and all ten had allocation stalls. One more had a disk that took 6 ms for a read. Ten of the 50 generators lost under 0.5% of their requests, and the worst lost 58%.

### What stands in the way

- **An overloaded node with this heap collapses, instead of serving its share.** One lost only 0.3 cores, yet served 1,000 to 4,000 operations/s from the fifth second to the end of the outage, and refused 30,000 to 86,000.
  In the first ten seconds its young collections came to run back to back, and took up to 0.9 s. No survivor had an allocation stall while healthy. Whether the stalls begin the collapse or follow from its queues was not isolated.
- **Memory outside the heap is not bounded.** It was 480 MiB when healthy, and reached 580 MiB under overload. The block cache never got any memory.
- **Shards wait for their processors while two cores idle.** The tunnel and the kernel take 1.8 cores, and probably preempt the pinned threads. A run without pinning was not made.
- **The return is harder than the outage.** From 10 to 30 s after the restart, 3.54 million operations/s succeeded and 36% failed. That is while the survivors serve the pulls, and before the returned nodes take clients.
- **Six shards with a fitting heap need a larger disk.** The default is 512 MiB of heap per shard, with as much again outside it. Ten times that is 64 GB, and these disks hold 32 GiB. The next run should keep the memory, and give up the ratio.

### The search for wrong answers

| Check | Result |
|---|---|
| The generators checked each of 2.3 billion successful operations. They did not read their rows back at the end | No wrong answer |
| Two recorders, counters and conditional updates, at 3,500 requests/s from about second 150, with their final reads | No wrong answer |
| `tutti verify` | All 33.6 billion rows were identical |
| The slow machine | Its coordinated rate fell from 37,000/s to 19,000/s beside the competitors, and was 34,000/s with the slow disk. It refused under one request a second as overloaded. Its ranges' other failures cannot be told from those of the dead nodes |
| The power loss of rack 2 | **16% failed while it was down**, nearly all as `Unavailable`, because nodes of rack 3 were still dead. Its return overloaded the survivors: 49% failed for 20 s, and 31 more nodes were killed |
| The power loss of all nodes | The client ports opened after 10; 14; 15 s, and the copies agreed after 12; 15; 16 s. Under 0.2% failed from 45 s after the start. The drivers reported 4,365 `UnexpectedResponse` in the first 30 s, which was not explained |

The power loss dropped the unsynced writes of one volume of 8 GiB. On each node, that held `log/`, `cluster/` and `shard0/`, through symbolic links. **The data files and manifests of the other five shards lost nothing.**
The start script deleted the markers. An unsynced control file was gone after 198 of the 200 power losses. The [earlier limits](power-loss-with-a-rack-down.md#method-and-what-it-does-not-show) of this method apply too.

In the rehearsal, one of the two survivors lost 5.2 of its 8 cores to the hypervisor. The three nodes served 110,000 operations/s without an error, and 56,000 with a node down.
