# Latency through ring changes, drawn workloads and a long catch-up

Each commit had an otherwise idle 32-vCPU AMD EPYC virtual machine, with one disk for all nodes, 4 GiB of heap per process and the stock Java driver in
four sessions on eight processors. Each line is one run, and none had a wrong answer. Cells are the read and write p99 of the phase's worst 10-second window, in ms.
The headlines are shortened to 20 s of warm-up, 10 or 20 s healthy, 20 s of outage and 10 s after convergence, without the final comparison.

```sh
export TUTTI_HEAP_SIZE=4g TUTTI_JAVA_OPTIONS='-Xms4g -Xmx4g -XX:+AlwaysPreTouch'
taskset -c 24-31 bench/latency-digest 127.0.0 bin/tutti cluster bench --cpus 0-7:8-15:16-23 --heap-size 4g -- ARGUMENTS --sessions 4 --read-back none
```

| Build | What it adds |
|---|---|
| 76ebc4fa | [Cheaper adoption of an epoch](../design/epoch-adoption.md), and [more statement kinds in the warm-up](../design/warm-up.md#other-statements) |
| a8e8e760 | Rehearsals that finish; [a processor for each shard thread](../design/affinity.md), huge pages, and learners. Its host was busier |
| 2ab9af42 | A warm-up without syncs, which also rehearses status requests; and cheaper requests |

## Drawn workloads

Zolt's 110,000 operations/s would be 60 to 90% of these seeds' saturation, which leaves no room for an outage; that was not run. Each seed runs at a fifth of its saturation, the share that Zolt's rate is of `zolt`'s. Saturation
is one window of 5 s at 1,024 requests in flight, and the client's I/O threads were part of its limit.

| Build | Seed | Saturation | Offered | Healthy | Outage | Catch-up and after | Identical after, s | Steal, % |
|---|---|---|---|---|---|---|---|---|
| 76ebc4fa | 9102 | 179,000 | 35,700 | 1.5, 2.5 | 3.8, **5.8** | 4.2, **5.7** | 17 | 0.2 |
| 76ebc4fa | 9103 | 184,000 | 36,700 | 1.7, 2.4 | 3.2, **5.0** | 3.2, 4.4 | 18 | 0.1 |
| a8e8e760 | 9102 | | 35,700 | 1.8, 2.5 | 2.7, 3.8 | 3.1, **5.5** | 19 | 0.6 |
| 2ab9af42 | 9201 | 125,000 | 24,900 | 3.2, **5.3** | 2.4, 3.7 | **7.6, 11** | 16 | 1.1 and 3.1 in the two misses |
| 2ab9af42 | 9202 | 152,000 | 30,500 | 2.4, 2.2 | 2.5, 3.0 | 2.8, 3.4 | 16 | 0 |
| 2ab9af42 | 9203 | 123,000 | 24,600 | 2.2, 3.9 | 2.4, 3.3 | 2.4, 4.0 | 14 | 0.3 |

The last three seeds were new. Two pass, and one counts as disturbed. Their saturation had 0.1 to 2.2% steal, and the client explained 67 to 99% of its slow requests.

I expected large partitions, pages and batches to hold up the point reads on their loop. They did not: in the healthy phase the largest cause on the nodes was the log's sync, with 16 to 30%,
and no task had 5%. The failures came from the events.

| Cause | Evidence | Change |
|---|---|---|
| A survivor's threads lose their processors when the first pulls start, 4 s after the kill | 41% of the outage's slow requests were `preempted of the log` | Processors for the shard threads, and priority for the log: 17% |
| The restarted node's warm-up syncs on the disk that the survivors share | Up to 312 log syncs a second took over 1 ms on each survivor, against 8 in the second of the kill | The scratch cluster no longer syncs |
| The restarted node interprets collections, batches, `IN` and pages | See the [warm-up](../design/warm-up.md#other-statements) | It rehearses them |

The benchmark first blamed the restarted node, which is preempted all through its warm-up although no request waits for it. It now ignores a restarted node's stalls until the client port is open.

## Rates above Zolt's

| Build | Operations/s | Healthy | Outage | Catch-up and after | Steal, % | Slow requests due to the client, by phase |
|---|---|---|---|---|---|---|
| 2ab9af42 | 150,000 | 1.2, 2.1 | 1.8, 3.3 | 2.4, **5.4** | 0.4 | 7 to 41% |
| 76ebc4fa | 190,000 | 2.1, 3.0 | 3.2, **5.2** | **6.4, 7.5** | 0 | 36 to 47% |
| a8e8e760 | 190,000 | 3.3, **5.2** | 3.0, **5.0** | **14, 16** | 1.8 | 40 to 64% |

At 150,000 the one miss was a second with 24 ms, of which `log sync` explained 99%. At 190,000 the worst seconds are the client's I/O threads: 95 to 100% in the second of the kill (16 ms), and 100% in a second of 71 ms during the restart.

## Ring changes

`ACTION='bench/ring-changes ...'` at 110,000 operations/s, on 3 × 6 cores with six more for the joiner. The replacement kills a node and starts an empty one at once.

| Build | Healthy | Four schema changes | Join | Decommission | Replacement | Longest adoption of an epoch, ms | Steal, % |
|---|---|---|---|---|---|---|---|
| 76ebc4fa | 1.6, 2.5 | 3.9, **5.5** | **8.8, 10** | 2.8, 4.3 | **6.3, 9.0** | 17.7 | 0.2 |
| a8e8e760 | 1.5, 2.5 | 2.7, 4.8 | 4.4, **8.3** | **5.2, 7.2** | 2.8, **5.1** | 8.7 | 2.3 |

The second run was disturbed. In the first, the nodes' warm-up had met its deadline, 10 s after their start, so they adopted epochs with cold code. Adoption was then the largest cause
in three of the eight worst seconds, and afterwards in none. Its longest is that of a new keyspace, and sums the shards of one thread.

## A catch-up of 216 million writes

`outage --batched --missed-writes 216000000 --rate 110000` on 76ebc4fa. The copies were **identical 81 s after the restart command**, and the client port opened after 22 s.

| Window | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| Read p99 | 1.9 | 3.3 | 3.3 | 3.0 | 2.6 | 2.2 | 4.3 | 2.2 | 1.7 | 1.8 |
| Write p99 | 4.2 | 4.6 | **5.0** | 4.9 | 4.2 | 4.8 | **48** | 4.0 | 3.3 | **16** |
| Written to the disk, MB/s | 35 | 108 | 249 | 348 | 326 | 281 | 297 | 343 | 304 | |

Both large misses are log syncs of up to 88 ms, on all nodes within the same two seconds, 34 s apart.

## Many connections and many nodes

Build a8e8e760 at 110,000 operations/s. **The client is the limit in both**, so only the servers' CPU time compares: 88 µs per operation with 4 connections per node.

| Shape | Server CPU, µs | Client CPU, µs | Worst window | Slow requests due to the client's I/O threads |
|---|---|---|---|---|
| 3 × 8 with 200 connections per node, through an outage | 88 | 46 | **30, 31**; healthy **7.4, 9.0** | 61 to 100% |
| 12 × 2, healthy | 98 | 42 | **234, 236** | 96% |

## What stands in the way

| Target | Obstacle | Measurement |
|---|---|---|
| 300,000 operations/s; 200 connections; 12 nodes | The driver's I/O threads, whose cost per request rises with their connections. Eight processors hold four of them and their senders | The client's shares above. It needs a machine of its own |
| A long catch-up under 5 ms | Stalls of the one disk under 300 MB/s of writes. With a disk per node, a quorum should hide one node's stall. Their cause was not found | `log sync` explains 81 to 99% of the four worst seconds |
| Ring changes under 5 ms | Two 6-core nodes serve all requests while they feed the new one, and their loops queue. The client's I/O threads also stall when the nodes change | `queue` explains 95 and 100% of two seconds with 21 and 31 ms, and the client 100% of one with 24 ms |
| A schema change without a stall | Every prepared statement is compiled again on a shard's loop, even if its table is unchanged | Tasks of 6 to 10 ms in the second of the change |
| A restart in 15 s | The rehearsals wait about 7 s for their timers, and the added statements need compiling too | 14 to 18 s, against 13 to 16 s before; 17 to 21 s while the scratch cluster synced |
