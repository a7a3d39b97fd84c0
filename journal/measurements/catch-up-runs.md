# Runs of catch-up, repair and fills

The full account of the runs that [another entry](figures-of-earlier-builds.md#catch-up-and-repair) summarizes. Most are of commit 1441405 or shortly before.

Unless stated, three nodes have two virtual CPUs (AMD EPYC) each and share one disk, rows have about 70 bytes, and each line
is one run. A *busy* host ran other work that often put the healthy p99 above 5 ms, so its latencies are no test of that
limit. Every Tutti run with an outage ended with identical copies, and no run gave a wrong answer.

```sh
taskset -c 6-15 tutti cluster bench --cpus 0-1:2-3:4-5 --heap-size 3g -- ARGUMENTS
```

## Outages

![p99 and backlog over time, on the busy host](catch-up.svg)

`bench/plot_catch_up.py` draws this from `--json` reports. Tutti's backlog is the rows still to be received, and Cassandra's
the size of its hint files.

| Arguments | Host | Identical after the restart command | After the port opened | p99 by window, ms | Healthy p99, ms |
|---|---|---|---|---|---|
| `headline --rate 70000`: a 60 s outage | busy | 17 s | 2.6 s | 9.5 to 21 | 4.2 to 4.4 |
| `outage --batched --missed-writes 216000000 --rate 15000` | busy | 185 s | 156 s | Reads 2.1 to 5.9; writes 3.1 to 5.2, and 14 to 58 in 4 of 19 windows | 1.9; 3.0 |
| `outage --batched --missed-writes 140000000 --base-rows 40000000 --rate 30000` | busy | 176 s | 143 s | 4.3 to 36 | 3.5 to 25 |
| `outage --batched --missed-writes 20000000 --rate 55000` | quiet | 37 s | 9 s | 7.6 to 18 for 20 s, then 3.1 to 4.1 | 2.1 to 3.2 |
| `outage --distinct --missed-writes 10000000 --rate 30000` | busy | 41 s | 18 s | 15 to 38 | 17 to 58 |
| `outage --missed-writes 3000000 --rate 5000`, skewed, with `--nodes 12` on the same six CPUs: four return at once | busy | 43 s | 3 s | 27 to 81 | 14 to 25 |

The targets are 10 s after the port opens for the first line, and 5 minutes for the next two. The second is a two-hour
outage at Zolt's fleet average. It scanned 14.5 GB, sent 8.7 GB of rows, caused no read repair, and left 16 files on the
returned node.

The third line scanned 9.5 GB, which is the backlog once and none of the base. It sent 5.7 GB of rows and 0.15 GB of hashes,
and caused two read repairs. Its backlog was written ten rows per request, which compresses better: 40 bytes a row on the
wire, against 51 with `--distinct`. Hints play no part in any line, because they are dropped after 3 s.

## The cost of repair

`divergence --base-rows N --rate 20000` with `--set hints.enabled=false`, on the busy host. The node misses 10,000 new rows and
the live writes of a short outage.

| Data per node | Identical after the restart command | Rows received | Bytes scanned | Rows and hashes sent |
|---|---|---|---|---|
| 1.1 GB (25 million rows) | 19.3 s, when the port opened | 57,300 | 18.1 MB | 2.6 + 2.5 MB |
| 7.8 GB (200 million rows) | 18.3 s, when the port opened | 57,900 | 19.4 MB | 2.6 + 2.6 MB |

`bench/repair-cost 127.0.0 DIRECTORY` makes one node of an otherwise idle cluster miss overwrites, and sums the counters of
all nodes for its return. A row has 63 bytes, or about 75 with its partition key. For the last three lines the third node is
down, so that the other two compare all of the recent rows, in both directions.

| Missed writes | Rows received | Bytes scanned | Row bytes sent | Of the missed rows' size | Hash bytes sent |
|---|---|---|---|---|---|
| One row of an old partition of a million | 1 | 494 | 77 | 1.0 | 0.24 MB |
| 200,000 writes to one row | 1 | 77 | 77 | | 0.26 MB |
| 0.01% of a million recent rows | 200 | 251 MB | 15 kB | 2.0 | 2.2 MB |
| 1% | 17,500 | 251 MB | 1.1 MB | 1.4 | 4.4 MB |
| 30% | 301,500 | 251 MB | 15.4 MB | 0.7 | 10.2 MB |

Only differing rows are sent, the outdated version too if its pull runs first. The overhead is 1 byte per compared row and
direction, up to 64 bytes per differing row and direction, and the rounds, which are the 0.25 MB of the first two lines.

| Measure | Result | Target |
|---|---|---|
| Watermark lag under load | 4.7 to 5.6 s; 10 s when idle | 15 s |
| Anti-entropy's share of a healthy node's CPU, by profile, at 40,000 operations/s | 2.7% | 5% |
| Rows scanned while replicas admit the same writes (`RepairCostTest`) | None | None |
| The rolling audit on all three nodes at once, 0.9 GB each, at 15,000 operations/s | 12.5 MB/s on the slowest, or 1,080 GB a day; p99 1.1 to 3.7 ms, against 1.0 to 2.3 without it | 300 GB a day |

The audit ran with `--set cluster.range_count=64 --set anti_entropy.audit_period=1s` and its files in memory, and its rate is
from `tutti_audit_comparisons_total`. A shard starts at most two ranges a second.

## Deletes

Both on the busy host, at 20,000 operations/s.

| Arguments | Result |
|---|---|
| `deletes --after-convergence 150s`: 10 million, with a grace period of 30 s | None reappeared. Identical 40 s after the restart command. Within 40 s more, the files of all nodes shrank from 1,970 to 320 MB: 54 bytes per live row, against 58 before the deletes |
| `tombstones --listeners 10000`: 50 live rows behind 100,000 deleted ones, with the nodes on four CPUs | Median 3.9 ms, where other reads took 2.8 ms; at most 57 ms; no failure. Live p99 17 ms, against 13 before, so the 5 ms limit was not tested |

## Filling a new node

**The target of 100 MB/s with p99 under 5 ms is not met** on two CPUs. Both runs used `tutti bench fill --base-rows 100000000`
with an `--add-node-command`, on the busy host, with the files in memory. No request failed during either fill.

| New node | Live operations/s | From launch | While rows arrived | p99 by window, ms | Healthy p99, ms |
|---|---|---|---|---|---|
| A fourth one; it shared eight CPUs with the others and the client | 20,000 | 2.1 GB in 58 s: 36 MB/s | 55 to 95 MB/s | 6 to 26, and 307 when its port opened | 5.5 |
| A replacement, on its own two CPUs | 15,000 | 4.1 GB in 79 s: 52 MB/s | 30 MB/s for 20 s, then about 90 | 3.6 to 7.6 | 4.8 |

The fourth node spent 27 s starting and warming up before its first row. At 90 MB/s, 300 GB would take 56 minutes. A receiving
shard spends 1 s of CPU on about 125 MB; a node with more shards was not measured.

## Time on the event loop

Scans, hashes, compression and file writes run off the loop, and bookkeeping runs on it in steps of up to 128 ranges. Two steps
cover more, and still exceed 1 ms. These are their processor times on the first node in one run of
`bench/replica-faults DIRECTORY 5000 kill:12 join` on a busy host. Its shard had up to 4,096 ranges, where one of 150 nodes has 82.

| Step | Longest, ms |
|---|---|
| Opening a pull of 512 ranges | 3.5 |
| Adopting an epoch of a ring change | 6.8 |
| Adopting a new keyspace | 14 |

## Cassandra

Apache Cassandra 5.0.9 ran the same scenarios on the busy host, on three nodes of two CPUs with the settings of the
[reference](cassandra-reference.md), 128 request threads and hint files of 2 MiB. The live rate was 4,000
operations/s, and the healthy p99 13 to 112 ms. Shell commands [controlled the cluster](../../docs/internals/benchmarking.md#fault-scenarios).
It counted as converged when its hint files were gone or `nodetool repair --full` had returned; its copies were not compared.

| Scenario | Throttles | Converged after the restart command | After the port opened | p99 by window, ms |
|---|---|---|---|---|
| `outage --distinct --missed-writes 600000` | default | 153 s | 102 s | 6 to 243 |
| The same | `hinted_handoff_throttle` 100 MiB/s, 4 delivery threads, compaction 16 MiB/s | 167 s | 120 s | 14 to 136 |
| `divergence --rows 300000`, hints off | default | 141 s | 77 s | 181 to 4,600, and failed requests |
| The same | streaming 2 MiB/s, compaction 4 MiB/s | 85 s | 52 s | 24 to 183 |

The host's load varied between these runs by more than the throttles can be told apart.

| Scenario | Result |
|---|---|
| `deletes --deletes 90000`, with a flush and compaction of the survivors before the restart, and no repair | Deleted rows reappeared in all 10,000 partitions, as is documented for an outage longer than the grace period |
| `tombstones` | Median 565 ms, at most 1,470 ms. Live p99 108 and 118 ms, against 25 and 31 before |

## The two-hour outage again

`outage --batched --missed-writes 216000000` on virtual machines of eight CPUs: two per node and two for the client. One survivor's files
were in memory, and the other two nodes shared a disk. Both runs ended with identical copies. Neither tested the 5 ms limit, which the
healthy cluster missed too.

| Commit | Live operations/s | Identical after | p99 by window, ms | Healthy p99, ms |
|---|---|---|---|---|
| 354daa0 | 30,000 | 299 s | 7.3 to 13.5 and once 54; up to 22 in the last minute, with steal | 6.1; 7.5 |
| After bb2525eb | 20,000 | 287 s | 76 and 24 first, then 6.2 to 17 | 19; 22, with 20% steal |

The deadline was nearly missed, where release 0.1.0 had taken 185 s on another machine. Some of that is the 14 s for which a JVM touches its heap on
these machines. In the first run the nodes also compacted 28 GB during the catch-up. The two releases were not compared on one machine.
