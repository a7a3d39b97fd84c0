# Request priorities

## Problem

A scan ran like any read: on the loop if its blocks were in memory, and otherwise on a read thread of normal priority. Its requests took milliseconds, so they
were hedged, made their coordinators avoid healthy replicas for all reads, and counted as slow live requests in the [scheduler](background-scheduler.md).

## Options

These were judged by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| A rate limit for each role | Needs tuning, and wastes an idle cluster |
| Only make a replica's listing a background slice | With 64 threads the queue at a replica is longer than the 250 ms after which its coordinator suspects it. Every waiting page holds 2 MiB of result memory, behind which `LIMIT 10` queues |
| Only delay statements at the coordinator | A replica still merges on its loop, and one replica can be the target of 150 coordinators |
| Refuse what has waited too long | A batch job would need retries, and most have few |
| **Both delays, each with a deadline after which the work runs anyway** | Built |

## Design

| Where | Rule | Deadline |
|---|---|---|
| Coordinator, `BackgroundQueue` | Running background statements weigh at most 16 times the smaller of the processor's and the disk's share. A page of a scan weighs 8. Another statement weighs 1. Each 16 KiB of a request add 1 | 500 ms |
| Replica, `JobKind.SCAN` | A listing is a slice on a thread of low priority, and shares the budget with compaction and snapshots | 100 ms |

- The coordinator limits concurrency, and charges no time. A statement's cost is spread over several nodes, and a slow replica then slows the job by itself.
- A slice that runs at its deadline pays nothing. Otherwise a large job could keep the credit negative, and stop compaction and repair.
- The deadlines give a job a minimum rate, which is its concurrency divided by 0.6 s. A job with tens of thousands of requests in flight is therefore not contained.
- A page ends after the listing during which it reaches 100 ms, its wait included. The first version left the wait out, and on three saturated CPUs every page then started at its deadline and read about 3,000 rows.
- Without live traffic both rules are off, since a share of 2 is still less than an idle node can do. Traffic counts as live from 32 requests a second on one shard.
- A write carries no priority to its replicas. They share one log, so delaying it there would gain nothing.
- An aggregate or a filter may be unable to return a short page. Unless its role has the background priority, its listings stop yielding after 500 ms.

## Result

`bench/scan-interference` on a quiet machine of 32 cores: three nodes of four CPUs, each with 3.6 GB of data in 1,400 MiB, under 20,000 operations/s with uniform keys.
Commits fa7ded05 and e32bdf7f ran alternately, twice each; other changes landed between them. Latencies are in ms, and are ranges over windows of 5 s.

| | Before | After |
|---|---|---|
| Read p99, write p99 without a scan | 2.0 to 3.0, 3.0 to 4.1 | 2.2 to 2.4, 3.0 to 3.7 |
| Read p99 in the window in which 64 threads start to scan | 135; 165 | 6.1; 7.5 |
| In the next window | 61; 51 | 3.2; 3.5 |
| In the three windows with a snapshot too, first run | 56, 92, 193 | 5.7, 30, 3.6 |
| The same, second run | 96, 91, 50 | 5.3, 4.1, 2.9 |
| Write p99 in those six windows | 34 to 61 | 4.2 to 6.7, and once 31 |
| Read p50 beside the scan; it is 0.6 without | 12 to 23 | 0.65 to 0.81 |
| `LIMIT 10` beside the scan, p50 | 77; 42 | 1.6; 2.0 |
| That scan, million rows/s | 1.70; 1.92 | 0.71; 0.90 |
| The scan of the idle cluster, million rows/s | 2.16; 2.44 | 2.20; 2.52 |

No request failed, and no answer was wrong. **The target of under 1 ms more is missed:** the read p99 rose by 0.6 to 3.5 ms in most windows. The cause of the window of 30 ms was not found.
The coordinator's and the replica's rule were not measured apart, nor was the snapshot alone.

These causes of the rest are guesses. The share is at its maximum when a job starts, and needs a third of a second to fall. The scheduler allows a rise of 0.75 ms by design, and
probes above that. The coordinator converts a listing of up to 1,024 rows on its loop. The scan's garbage makes collections more frequent.

## On shared processors

`bench/scan-interference` ran with three nodes, both clients and the snapshot on the same three CPUs of a busy machine, 425 MB of data for each node in the page cache, and 2,000 operations/s.
The scan's client competes with the nodes there, so the runs show the direction and not the target of 1 ms. One run each; the later build still had the longer pages.

| | Before | After |
|---|---|---|
| Read p50/p99 without a scan, ms | 0.4/4.8 to 5.2 | 0.5 to 0.6/5.3 to 5.9 |
| With a scan by 64 threads, and later a snapshot | 29 to 58/122 to 202 | 1.9 to 4.1/15 to 64 |
| `LIMIT 10` meanwhile, p50 in ms | 306 | 7.3 |
| That scan, rows/s | 653,000 | 315,000 |
| The scan of the idle cluster, rows/s | 936,000 | 936,000 |

No scan had an error. On the same CPUs, a saturating `zolt` client with the background priority ran 11,000 to 17,000 operations/s beside 500 live ones, and 68,000 after those had ended.
