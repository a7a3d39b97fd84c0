# Data ten times memory

Three nodes of four CPUs shared one disk on an otherwise idle 32-vCPU AMD EPYC virtual machine. Each had three shards, a heap of 700 MiB, a limit of
1,200 MiB, and 12 GiB of aged `zolt` rows. Every line below is **one run**, with the range of its windows of 5 s. No completed run gave a wrong answer.

```sh
data="--aged --listeners 9300000 --sessions 4 --read-back none"
tutti cluster bench --heap-size 20g --set shards=3 --directory /data --keep -- $data --duration 45s --rate 1000    # 11 minutes
taskset -c 12-31 bench/disk-profile /data/tutti-bench 127.0.0 \
  tutti cluster bench --cpus 0-3:4-7:8-11 --heap-size 700m --memory-limit 1200m --set shards=3 --directory /data --keep -- \
  $data --no-preload --warm-up 25s --zipf 0 --duration 15s --window 5s
```

## Saturation, commit e98d1726

| With uniform keys | Measured | Goal |
|---|---|---|
| Operations/s | 119,000 (112,000 to 126,000) | |
| Read p99; write p99 | 6.9 to 8.5 ms; 12.9 to 14.5 ms | |
| Server CPU per operation | 83 µs (81 to 88) | 60 µs: **missed** |
| Disk reads per read | 1.11 | 55% of 052ba24f's. That had 2.1, but on fresh data of eight times memory |
| Reads confirmed from memory; hedged | 98.7%; 0.2% | |
| Resident indexes and filters | 98 MB, or 7.6 MB per GB | 8 MB per GB |
| Files, per loaded row | 31 bytes | 35 bytes |

The shared disk is the limit. It did about 95,000 reads/s, a block took 1.6 ms, and log syncs caused 85% of the slowest requests. Node 1 used 3.2 of its four CPUs:
2.8 in the shards, and 0.16 in the collector. The shards' time includes polling.

[An earlier build](../design/direct-reads.md#measurements) saturated the same number of disk reads at 69,000 operations/s, because it needed 1.9 for each read.
The larger table of recent writes in ad4817d1 is the likely difference. The two were not compared on the same data.

## The headline

**It is missed at both rates.** Cells are the read and write p99 of the phase's worst window of 10 s, in ms. Steal was at most 0.2%. The phases were shortened to 10 to 60 s.

| Commit; data in memory | Load | Healthy | Outage: first 10 s; later | Catch-up | Converged | Copies identical after |
|---|---|---|---|---|---|---|
| 025f27da; 12 GiB in 1,200 MiB | Uniform, 55,000/s | 4.1, 7.6 | 9.8, 12; 6.9, 8.5 | 17, 16 | 4.0, 9.3 | 27 s |
| The same | Zipf, 110,000/s | 8.0, 11 | 72, 50; 20, 22 | 15,900 requests failed | 5.2, 6.6 | 27 s |
| fa7ded05 with half of the processors reserved; 20 GiB in 2,000 MiB | Uniform | 4.6, 7.7 | 8.3, 9.8; 4.9, 6.5 | 12, 12 | 2.9, 4.5 | 28 s |
| fa7ded05; 20 GiB in 2,000 MiB | Uniform | 2.1, 3.6 | 11, 12; 2.8, 4.5 | 5.7, 8.6 | 1.8, 3.2 | 27 s |
| The same | Zipf | 2.8, 4.1 | 19, 19; 3.9, 5.4 | 22, 20 | 6.2, 13 | 27 s |
| The same, with `storage.min_sync_interval=200us` | Uniform | 2.5, 4.4 | 5.8, 8.1; 3.2, 4.5 | 31, 14 | 32, 12 | 28 s |
| The same, with `-XX:ZTenuringThreshold=1` | Zipf | 7.2, 14 | 15, 17; 4.6, 6.5 | 24, 19 | 4.3, 11 | 28 s |
| **5481d9dd**, which binds the loops and admits second misses; 20 GiB | Uniform | 18, 13 | 3.9, 6.2; 2.7, 4.3 | 2.8, 4.8 | 1.5, 2.7 | 27 s |

The last run failed two windows of eight. The healthy one had a single second of 35 ms, in which two nodes were submitting reads; its other seconds had 2 to 4 ms. The other was that of the kill.
Preemption of the loops was no longer among the main causes, and the returned node made no extra disk reads. Its cold start refused 27,100 requests. Other commits lie between, so no gain was measured by itself.

The first two lines used the data above. The others had a heap of 1,400 MiB, six sessions, and files from `bench/load-files`. Those have three newer runs of edits, and cost 1.33 disk reads per
uniform read instead of 1.10. Neither figure rose with a node down. A Zipf read took 0.5 to 0.6. More syncs lowered the median write by 0.35 ms, and neither option lowered the worst window.

```sh
bench/load-files /data 127.0.0 3 15300000 1400m --set shards=3    # 3 minutes
taskset -c 12-30 bench/disk-profile /data/tutti-bench 127.0.0 \
  tutti cluster bench --cpus 0-3:4-7:8-11 --heap-size 1400m --memory-limit 2000m --set shards=3 --directory /data --keep -- \
  headline --zipf 0 --rate 55000 --healthy 10s --outage 30s --after-convergence 10s --no-verify \
  --aged --listeners 15300000 --sessions 6 --read-back none --no-preload --json=report.json
```

The catch-up itself is small: a survivor scanned 2 MB/s, since blocks have their greatest HLC time in the index. The 27 s are the warm-up's timeout. A full `tutti verify` of 12 GiB took 103 s,
and found 409 million rows identical. That is probably what an earlier run, stopped after 280 s, was waiting for.

### Four further machines

These runs used the files of 20 GiB and the command above, with 20 s of outage, and 1 s after convergence except on machine A. **The phases were not the standard 60 s.** No answer was wrong. `tutti verify` was not run.
The copies were identical after 23 to 28 s. Cells are the worst write p99 of the phase's windows in ms, or the read p99 where that is marked R. Steal was at most 0.3% in the measured phases, unless stated.
"Refused" counts the `Overloaded` errors of the cold start, before the measurement.

| Machine | Build | Load | Healthy | Outage: first 10 s; later | Catch-up | Refused | Result |
|---|---|---|---|---|---|---|---|
| A | 54c58fbd | Uniform, 55,000/s | 5.4 | 5.4; 4.0 | 8.6 | 15,000 | Fails |
| A | 54c58fbd | Zipf, 110,000/s | 3.6 | 6.0; 3.7 | 5.1 | 135,000 | Fails |
| A | The same, with a profiler | Zipf, 110,000/s | 4.3 | 6.8; 6.0 | 6.8 | 131,000 | Fails |
| C | 54c58fbd | Zipf, 110,000/s | 13 | 8.8; 5.9 | 9.5 | 268,000 | Fails |
| C | 54c58fbd | Zipf, 110,000/s | 3.8 | 8.2; 5.2 | 9.0 | 335,000 | Fails |
| C | 54c58fbd | Uniform, 55,000/s | R 17 | 4.9; 4.4 | 6.2 | 49,000 | Fails |
| C | The log with real-time I/O | Zipf, 110,000/s | R 63 | 12; 4.1 | R 54 | 440,000 | Fails |
| C | The same | Zipf, 110,000/s | Overloaded | Overloaded; 4.8 | R 26 | 1,099,000 | Fails |
| C | The same | Zipf, 110,000/s | Overloaded | Overloaded; 4.8 | R 245 | 912,000 | Fails |
| C | The same, with up to 17% steal | Uniform, 55,000/s | R 124 | R 39; R 89 | Overloaded | 171,000 | Fails |
| D | **Final** | Uniform, 55,000/s | R 13 | 7.7; 4.3 | 6.7 | 38,000 | Fails |
| D | Final | Zipf, 110,000/s | 3.7 | 12; 7.2 | 6.2 | 254,000 | Fails |
| D | Final | Uniform, 40,000/s | 3.1 | R 18; 2.8 | 3.5 | 9,800 | Fails |
| D | Final | Uniform, 28,000/s | 2.8 | 4.6; 3.2 | 3.9 | 460 | Passes |
| D | Final | Uniform, 28,000/s | 2.6 | 4.5; 3.0 | 3.5 | 6,500 | Passes |
| D | Final | Uniform, 28,000/s | 2.7 | 7.6; 3.2 | 4.1 | 1,700 | Fails |
| D | Final | Uniform, 20,000/s | 2.5 | 4.1; 2.7 | 3.4 | 130 | Passes |
| D | Final | Uniform, 20,000/s | 2.2 | 4.0; 2.6 | 3.4 | 0 | Passes |

**No rate has passed three times in a row.** At 20,000 a second both runs passed, and no third was made. Up to 40,000, only the window of the kill failed. No lower rate was run with Zipf keys.

"Final" has [a real-time log and a higher priority for the collector](../design/affinity.md#a-real-time-log-and-a-collector-above-the-other-workers), and [linked lambdas](../design/call-site-linking.md).
Its generator linked its lambdas too, which probably made the window of the kill worse, and which has been removed since. These runs did not alternate with 54c58fbd on one machine, so they show **no gain of the windows' p99**. [Later runs](#alternating-54c58fbd-and-54ea63d6) did alternate.
The stalls that it aims at did fall. These are one survivor's, from two different machines:

| Zipf, 110,000/s | 54c58fbd on C, four survivors | Final on D, two survivors |
|---|---|---|
| Preemptions of the log, ms in all | 490 to 610 | Under 60 |
| Stalls during collections, ms in all | 800 to 1,280 | 640 and 820 |
| Time of full collections, s | 5.1 to 7.4 | 1.9 and 3.8 |
| Cold code, ms in all | 80 to 130 | 51 and 60 |

Machine B ran seven experiments, with other settings on each survivor or with a profiler. All failed, with worst windows from 23 ms to overload. Six of them had a log with real-time I/O.

With data in memory, the build with real-time I/O saturated 3 × 4 CPUs at 259,000, 308,000 and 291,000 operations/s. Commit 54c58fbd, in between, reached 253,000, 274,000 and 306,000. Each figure is one window of 8 s.

### Alternating 54c58fbd and 54ea63d6

Commit 54ea63d6 has the real-time log and the raised collector, and no linker. The two commits ran alternately on one further machine, with uniform keys at 55,000 operations/s.
All six runs used the same files of 20 GiB, which 54ea63d6 had loaded once, so each run also had the writes of the earlier ones. Each commit ran its own generator.
The command is the one above, with `bench/latency-digest 127.0.0` for `bench/disk-profile`, and `--healthy 20s`. **The phases were not the standard 60 s**, and `tutti verify` was not run.
`ps` showed one `SCHED_FIFO` thread in node 1 with 54ea63d6, and none with 54c58fbd.

**All six runs fail.** No answer was wrong. Cells are the read/write p99 of every window of 10 s, in ms. Steal is the highest of any window.

| Run | Commit | Healthy | Outage | Catch-up | Converged | Failed windows, of 9 | Steal, % | Refused in the cold start |
|---|---|---|---|---|---|---|---|---|
| 1 | 54c58fbd | 17/13, 16/12 | 4.1/7.2, 3.0/5.7, 3.0/5.2 | 3.4/5.3, 2.8/4.7, 3.0/6.1 | 6.6/9.6 | 8 | 0.3 | 59,000 |
| 2 | 54ea63d6 | 1.9/4.3, 1.9/3.5 | 4.9/6.8, 2.2/3.9, 1.9/3.5 | 8.5/11, 12/13, 10/11 | 16/11 | 5 | 0.8 | 63,000 |
| 3 | 54c58fbd | 14/12, 26/13 | 3.4/5.2, 2.2/4.2, 2.0/3.4 | 2.8/4.6, 1.9/3.2, 3.5/6.8 | 1.7/2.8 | 4 | 0.1 | 35,000 |
| 4 | 54ea63d6 | 1.4/2.8, 1.7/3.4 | 3.2/4.6, 1.7/3.2, 1.7/3.0 | 3.1/5.2, 2.8/5.2, 2.1/3.5 | 1.2/2.5 | 2 | 0.0 | 66,000 |
| 5 | 54c58fbd | 32/13, 13/11 | 3.6/5.0, 2.2/3.9, 2.1/3.5 | 4.4/6.3, 32/16, 2.4/4.0 | 69/25 | 6 | 7.6 when converged, and 0.1 before | 37,000 |
| 6 | 54ea63d6 | 1.6/3.4, 188/38 | **12,059**/506, 3.2/5.2, 2.0/3.5 | 4.0/6.3, 3.2/5.7, 29/18 | 213/54 | 7 | 8.1, 6.4, 0.6 and 10.7, by phase | 43,000 |

The copies were identical after 27 to 28 s, and a read took 1.34 to 1.39 disk reads. In runs 1 to 5, only 30 to 40 requests failed after the warm-up, all on the killed node's connections.

**In run 6, 6,455 requests failed in the outage**, of which 5,231 were `Overloaded`. A failure counts as 12 s, which explains that window's p99. The three seconds after the kill had a p99 of over 500 ms,
all attributed to the client's I/O threads. The steal is the likely cause. No run of 54c58fbd had such steal at its kill, so these runs do not show whether the new priorities make it worse.

- The worst windows were 17, 26 and 69 ms for 54c58fbd, and 16, 5.2 and 12,059 ms for 54ea63d6. The ranges overlap, so **no gain of the worst window is shown**.
- The healthy phase differs. All six healthy windows of 54c58fbd failed, with a read p99 of 13 to 32 ms. Their worst seconds were mostly stalls of `RingBlockLoader`, which submits the disk reads.
  Five of the six of 54ea63d6 passed, and the sixth was in the phase with 8.1% steal. Run 2 had the same stalls after its catch-up, so they are not gone. Many commits lie between the two, and the cause of the difference was not found.
- Preemptions of the log caused 7 to 10% of the slowest requests in the outages of 54c58fbd, and were not among the five main causes of any phase with 54ea63d6.
- Log syncs caused 29 to 44% of the slowest requests in every catch-up. In that of run 2, each survivor's loop was also suspended once for about 60 ms.

### The limit

fio ran 4 KiB random reads beside synchronous writes on the same disk, for 5 s a line.

| Reads/s | Writers; syncs/s | Read p50; p99, µs | Sync p50; p99, µs |
|---|---|---|---|
| 45,700 | 3; 6,000 | 129; 362 | 337; 790 |
| 45,700 | 9; 16,500 | 181; 618 | 514; 1,044 |
| 140,900, saturated | 3; 300 | 659; 1,204 | 2,441; 3,948 |

So at the headline's 45,000 to 55,000 reads/s the disk allows a read p99 of about 0.6 ms and a write p99 of 1.5 ms, with two hops of 0.1 ms and half a sync interval.
A healthy cluster is at 3.5 and 2.4 times that. At saturation it did 95,000 to 100,000 reads/s of 1.7 to 2.1 ms each, which is 70% of fio's rate.

### What stands in the way

A steady second has a p99 of 3 to 4 ms, healthy or not. A window fails when 1% of its requests are slow, so one stall of 100 ms is enough. These are the bursts:

| When | p99 of its seconds, ms | Attributed to | Status |
|---|---|---|---|
| The second of the kill | 9 to 58 | The client's I/O threads, for 60 to 100% in most runs. Then the drivers' new control connections, in tasks of 6 to 11 ms | Open. It is the first obstacle at every rate |
| 5 to 7 s after the kill, and 6 to 9 s after the restart | 5 to 28 | Flushes and the first pulls filled the workers' processor. They starved the collector and the log. The stalls did not point to hints or to attempts for the dead node | Smaller with the new priorities: 5 to 9 ms in the one run with Zipf keys |
| Once in some runs | 30 to 195 | Safepoints that waited for threads of low priority | Rarer with the new priorities |
| Each young collection: one in 1.5 s with Zipf keys | 4 to 5 | ZGC's entry barrier is 12 to 30% of these stalls. It probably pays for a `cpuid` instruction in each compiled method, which takes 4 to 7 µs in these virtual machines | Open. A survivor allocates 360 MB/s, and no site has 5% of that |
| Every second on each shard | Stalls of 2 ms | The status report, half of it in `countUncovered` | Open |
| A few times in a run, on several nodes at once | 18 to 33 | Log syncs, or submitting reads | Probably the host's disk |
| Once, at a kill | 53 | A survivor's loop was suspended for 56 ms, outside a safepoint | Cause not found |
| A cold start of all nodes under the full load | Overloaded for 5 to 25 s | The compilers share one processor with the collector and the log | Open |

With Zipf keys a survivor's shards spent about 80% of their time in tasks at commit 025f27da, so every extra cost becomes a queue. A sixth of the time had a young collection running, on the one processor that the loops leave.

### The read path's CPU

A profile of one node at 36,500 uniform reads/s gave 18.5 µs of storage per read: 8.2 for the first attempt, of which 2.7 in filters, 5.3 for the submission, and 5.0 for the second attempt.

| Change | By itself, in one profile on a busy machine |
|---|---|
| Loaded blocks use pooled buffers | They had been 34% of all allocation, and no longer appear |
| The filters of all layers are prefetched together | Their share of the node's CPU fell from 3.4% to 2.1%. The whole first attempt did not get cheaper, within the noise |

Saturation on the 20 GiB files was 102,000 operations/s at 102 µs, in a window in which the compiler still ran. **The goal of 60 µs remains missed**: the disk saturates first, and the shards poll meanwhile.

### Cassandra

Cassandra 5.0.9 had 22 GB of fully compacted SSTables from `bench/cassandra/write-sstables`, the same limit of 2,000 MiB, and a heap of 900 MiB. With uniform keys it served 6,300 operations/s and made 3.55 disk
reads per read. **The hypervisor withheld 41% of its processors' time in that run**, and its warm-up was only 50 s. So the run gives no ratio. Commit 052ba24f was not run on this data.

## One larger node

One node with one copy and four CPUs served 25,000 operations/s with uniform keys, on a machine that other work shared. Single runs, of different builds. A node of 60 GB was not run.

| Data; limit | Indexes | Client port open after | Read p99; write p99, ms | Disk reads per read |
|---|---|---|---|---|
| 13 GB; 1,200 MiB | 101 MB | Not recorded | 1.2 to 2.2; 2.3 to 3.4 | 1.32 |
| 35.6 GB; 3,300 MiB | 340 MB | 4.2 s, and 4.5 s while it was empty | 0.8 to 1.2; 1.8 to 2.5 | 1.32 |

Without a warm-up, the larger node refused 8,400 requests in its first 10 s.

## A first series that mostly read from memory, commit fc0099c6

The load had run without a limit, so its files stayed in the page cache, charged to no node. Only files that compaction had rewritten were read from the disk.
These runs therefore say nothing about ten times memory. Since ac1d3285, a run with a limit first evicts the kept files.

| Load | Compaction debt | Operations/s | Read p99, ms | Write p99, ms | CPU each, µs | Disk reads per read |
|---|---|---|---|---|---|---|
| Uniform | 2.4 GB | 55,000, fixed | 5.1 to 6.7 | 7.0 to 8.5, and once 65 | 200 | 0.18 |
| Uniform | 1.0 GB | 117,000, saturated | 10 to 11 | 12 to 13 | 97 | 0.23 |
| Uniform, hedges after 20 ms | None | 55,000, fixed | 2.9 to 3.9 | 3.7 to 4.8 | 166 | 0.26 |
| Zipf | None | 110,000, fixed | 3.1 to 6.8 | 4.2 to 7.9 | 88 | 0.12 |

Even with these few disk reads, two of the four Zipf windows were above 5 ms. So the goal at 110,000 operations/s is probably missed.
At a fixed rate the CPU figure includes the shards' polling.

In the first line compaction took 1.55 CPUs of each four, and preemption was the main cause of slow requests. That led to
[two fixes of the scheduler's baseline](../design/background-scheduler.md#two-ways-to-a-baseline-that-was-too-high). Only unit tests show their effect.
Their cost for the time of a catch-up is not measured. The cause of the window of 65 ms was not found.

## Profile of one node

One node with one copy and 5.3 GiB, under the same limit, served 15,000 operations/s on a busy machine. The profile is flat.

| Part | Share of the CPU |
|---|---|
| System calls, of which submitting reads | 31%; 12% |
| Merging a read's sources, of which filters | 22%; 8% |
| The collector | 8% |

Half of the filters' time was the second search of a read whose blocks had arrived. Commit e98d1726 leaves the excluded files out of it. Its gain was not timed by itself.
No part is large enough to close the gap to 60 µs alone.

Reclaim in the control group was the suspect for stalls near 100 ms. The kernel's tracepoints for 12 s of compaction at the limit showed 2,580 reclaims and no throttling.
Background threads ran 2,561 of them, and the shards and the log none. So dropping compaction's pages from the cache was not built.

## One node with read threads

These runs preceded the loads through io_uring.

One node on four vCPUs with 1.5 GiB for its process and the page cache together, and 540 million `zolt` rows, of which 5% to 7% were overwritten.
Two clients ran `tutti bench --replication-factor 1 --listeners 6000000 --zipf 0 --no-preload` for 80 s or more.

| | Files | Heap | Operations/s | CPU each | Disk reads per read |
|---|---|---|---|---|---|
| Tutti | 16.8 GB | 1 GiB | 35,000 | 104 µs | 1.2 |
| Cassandra 5.0.9, on another machine of that type | 14 GB | 768 MiB | 14,700 | 260 µs | 3.2 |

These figures are for read threads, where a third of the CPU time is the read system call. With io_uring, three nodes at 40,000 operations/s had
[about half the p99](../design/direct-reads.md#measurements) that they had with threads.
In the runs of the table, the processors are the limit. At 8,000 operations/s, p99 was 5 to 10 ms, with 2% to 6% steal.
Under sustained uniform overwrites, a `zolt` read that misses the cache takes 1.4 to 1.5 blocks.
