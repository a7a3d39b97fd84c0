# Data ten times memory

Three nodes of four CPUs shared one disk on an otherwise idle 32-vCPU AMD EPYC virtual machine. Each had three shards, a heap of 700 MiB, a limit of
1,200 MiB, and 12 GiB of aged `zolt` rows. Every line below is **one run**, with the range of its windows of 5 s. No completed run gave a wrong answer.

```sh
data="--aged --listeners 9300000 --sessions 4 --read-back none"
tutti cluster bench --heap-size 20g --set shards=3 --directory /data --keep -- $data --duration 45s --rate 1000    # 11 minutes
taskset -c 12-31 bench/disk-profile /data/tutti-bench/node1 127.0.0.1 8 \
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

## The headline has no result

One run at 55,000 operations/s with uniform keys had not ended after 280 s, and was stopped. Its output was in a pipe's buffer and was lost. Its phases up to the
restart take about 140 s. The rest is the catch-up and a full comparison of 12 GiB under load, and which of them was still running is not known.
The run with Zipf keys was not made. Neither were Cassandra and 052ba24f on this data, a node of 60 GB, or a comparison with 052ba24f in memory.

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
