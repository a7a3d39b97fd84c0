# Figures of earlier builds

The manual keeps only the latest figure of each kind. These are the ones that it gave before, with [the same method](../../docs/internals/performance.md#method).

## The headline

One of the three racks is killed for 60 s and then restarted, under constant load. The arguments are `headline --rate 110000`, on 3 × 8 cores.
The runs of [43e0032d](headline-at-zolts-rate.md) were consecutive, and all of them pass.
The runs of the later [54ea63d6](four-systems-in-rotation.md#the-headline-on-3--8-cores) were on another machine. They measured 20 s before the outage instead of 60 s, and 10 s after the catch-up instead of 30 s.

| Commit | Healthy | Outage | Catch-up and after | Client port open and replicas identical after | Most steal in a window |
|---|---|---|---|---|---|
| 43e0032d | 1.5, 2.7 | 1.7, 2.9 | 2.1, 3.8 | 19 s | 0.1% or less |
| 43e0032d | 1.1, 2.2 | 1.5, 2.8 | 1.8, 3.1 | 15 s | 0.1% or less |
| 43e0032d | 1.3, 2.4 | 1.8, 3.1 | 1.9, 3.2 | 15 s | 0.1% or less |
| 54ea63d6 | 1.2, 2.2 | 3.1, **5.7** | 3.6, **6.2** | 18 s | 1.9% |
| 54ea63d6 | **6.9, 11** | 2.9, **5.3** | 4.7, **8.1** | 16 s | 8.1% |
| 54ea63d6 | 2.3, 3.7 | 3.7, **6.4** | **29, 36** | 19 s | 4.5% |

**No run of 54ea63d6 passes.** Every window above 5 ms had more than 1% steal, and every window with less steal stayed under 5 ms. So these runs cannot tell the build's effect from the host's.

## Saturation

The arguments are `--concurrency N --listeners 50000 --warm-up 20s --duration 20s --read-back none`, where N is 2,048 on 3 × 8 cores and 512 on 3 × 2.
Cassandra 5.0.9 had [tuned settings](cassandra-reference.md), a longer warm-up, and 1,024 requests in flight on 3 × 8.

On 3 × 8 cores, four systems ran [in rotation](four-systems-in-rotation.md) with the same client. Each cell has the three rounds in order.

| System | Operations/s | Server CPU per operation, µs | Write p99, ms | Steal, % |
|---|---|---|---|---|
| Tutti, commit 54ea63d6 | 535,000; 349,000; 366,000 | 35; 48; 46 | 12; 16; 16 | 0.1; 5.2; 8.3 |
| The earlier commit 052ba24f | 320,000; 384,000; 372,000 | 37; 34; 35 | 16; 13; 14 | 22; 12; 10 |
| [The baseline](baseline.md), 7ca792f | 476,000; 454,000; 472,000 | 23; 24; 24 | 16; 16; 12 | 1.2; 0.4; 0.3 |
| Cassandra | 46,700; 41,600; 41,500 | 413; 457; 457 | 48; 45; 46 | 6.9; 8.0; 8.0 |

Tutti's median rate is 8.8 times Cassandra's. Cassandra served 55,600 operations/s in 10 s without steal, and Tutti's run without steal is 9.6 times that.
**The runs show no gain over the two earlier builds, and 54ea63d6 uses the most CPU per operation of the three.** Their steal differs too much to rank their rates.

On 3 × 2 cores, each line is one run with at most 0.1% steal. Only lines from the same machine are comparable.
On [machine A](final-measurements.md), Tutti had 200,000 listeners and Cassandra 40,000. The runs on machine B lasted 10 s.

| Machine | System | Operations/s | Server CPU per operation, µs | Write p99, ms |
|---|---|---|---|---|
| A | Tutti, commit e86d9d13 | 259,000 | 15 | 4.4 |
| A | Cassandra | 16,900 | 320 | 49 |
| B | Tutti, commit bbf5649d | 284,000 | 14 | 4.1 |
| B | The same with TLS everywhere (`--secure`) | 196,000 | 20 | 4.9 |
| C | Tutti, commit 54ea63d6 | 172,000 | 23 | 6.0 |

On machine A, Tutti served 15 times Cassandra's rate. **The latest commit's run is a third slower, for an unknown reason, and the target of 10 µs is missed.** Its rate was still rising when the run ended.

## Statement kinds

The table gives Cassandra's CPU per operation divided by Tutti's. These are [short runs](statement-kinds.md) **of release 0.1.0**,
mostly on shared processors, so a ratio below 5 is uncertain.

| Cases | Ratio |
|---|---|
| Point reads, slices, `IN`, counts and paging | 8 to 40 |
| Inserts, updates, deletes and batches | 8 to 36 |
| Scans | 4 to 16 |
| Reads behind deleted rows | 12 to 391 |
| Reads of 64 KiB and 1 MiB | 4, but 1.6 for 64 KiB at ONE |
| YCSB's workloads `load`, `a` and `c` | 8 to 9 |
| YCSB's workload `e` | 3.4 |

## Catch-up and repair

The following figures are **of release 0.1.0**, on 3 × 2 cores of a host with other tenants. Rows have about 70 bytes.
[The journal](catch-up-runs.md) has the commands.

| Case | Result |
|---|---|
| A node misses 57,000 rows | 18 MB scanned with 1.1 GB per node, and 19 MB with 7.8 GB |
| 0.01% of a million recent rows differ | 15 kB of rows and 2.2 MB of hashes are sent |
| Repair lag | 4.7 to 5.6 s under load, and 10 s when idle |
| Anti-entropy on a healthy node | 2.7% of its CPU time at 40,000 operations/s |
| The audit | It compares up to 1,080 GB a day |
| 10 million deletes during an outage longer than the grace period | None reappeared. Without a repair, Cassandra 5.0.9 revived deleted rows in every partition |
| 50 live rows behind 100,000 deleted ones | A median of 3.9 ms, against Cassandra's 565 ms |
| A Cassandra node misses 600,000 writes, and returns under 4,000 operations/s | It catches up in 153 s, at a p99 of up to 243 ms |

## A disk for each node

| | Tutti, commit 4c81c9fe | Cassandra 5.0.9 | Commit 052ba24f |
|---|---|---|---|
| A node's files; its memory | 13.2 GB; 1,200 MiB | 15.4 GB; 2,000 MiB | 19.7 GB; 1,200 MiB |
| Operations/s | 66,000 to 85,000 | 13,700 to 14,800 | 9,200 to 10,400 |
| The same with a node down | 36,000 to 66,000 | 8,900 to 10,400 | 6,800 |
| The same with Zipf keys and all nodes up | 103,000 to 107,000 | 14,400 to 16,000 | 14,100 |
| Server CPU per operation, µs | **82 to 92** | 549 to 598 | 588 to 670 |
| Disk reads per read | 1.3 to 1.4 | 3.2 to 3.3 | 4.5 to 4.7 |

In alternating runs, Tutti served 4.8 to 6.1 times Cassandra's rate, and 6.7 to 8.9 times that of 052ba24f. **The targets of 10 times Cassandra's rate and of 45 µs are missed**, and the disks were not the limit.
Tutti needed 30% of the disk reads of 052ba24f, against a target of 55%. These comparisons have limits:

- The servers had 3 to 55% steal, and the clients up to 60%. The network was a tunnel on the nodes' own processors. Both lower the rates, so latency was not judged.
- Cassandra ran out of memory under 1,200 MiB, so its data was only 7.3 times its memory. Its rate was still rising, by 8% over three runs.
- The indexes of 052ba24f probably did not fit in its heap. With three times the memory, it served 19,800 operations/s with 3.5 disk reads per read.
  On fresh data of eight times memory it needed 2.1, and Tutti's figure is 64% of that.
