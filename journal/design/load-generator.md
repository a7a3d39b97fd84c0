# The load generator and its checkers

## Problem

The target is about 120,000 operations/s at p99 under 5 ms, and larger shapes need several times that. The client must
be the stock Java driver, check every answer while writes to one row overlap and some time out, and add no tail.

## Checking online

| Option | Memory | Verdict |
|---|---|---|
| One writer per row, compare with the last value | 8 bytes per row | Rejected: no concurrent edits, and one timeout makes the row uncheckable |
| Keep all operations, check afterwards | Over 100 bytes per operation: 10 GB for one headline run at 400,000/s | Used only for fault tests |
| Per-row version counter | 16 bytes per row | Rejected: a counter means nothing to the next run, which would always have to preload |
| **Version = client timestamp, three bounds per row** | 24 bytes per row | Chosen |

Last-write-wins makes a row a maximum register, so a lower and an upper bound describe every legal answer. An absent row
carries no version, which is the difficult case. Deletes get odd timestamps: absence is legal if the latest delete is not
below the lower bound, and it raises that bound to the next odd number. This never accuses a correct store. It can miss a
read that goes back from one unacknowledged delete to an unacknowledged insert; the offline checker has every delete and
is tighter there.

## Client capacity

No real server was fast enough, so a throwaway responder answered the workload's statements from memory (2 µs per
operation, one connection per session) and forwarded everything else to Cassandra. Client on 12 virtual CPUs of a shared
AMD EPYC, ZGC, 8 GiB heap, 200,000 listeners, every answer checked. One run per line, with builds running on other CPUs.

| Configuration | ops/s | p50 / p99 / p99.9 ms | Client CPU µs/op |
|---|---|---|---|
| 6 sessions, saturation | 706,000 | 2.8 / 4.7 / 9.3 | 10.1 |
| 6 sessions, open loop | 400,000 | 0.51 / 4.5 / 13.6 | 15.0 |
| The same, heap pre-touched | 400,000 | 0.38 / **1.15** / 2.7 | 15.4 |
| 4 sessions, heap pre-touched | 400,000 | 0.46 / 2.8 / 6.5 | 12.1 |

The tail came from first touches of heap pages, not from the driver. A cold client also drops requests during its first
five seconds at this rate.

The driver settings were chosen by reasoning and not measured one by one: one I/O thread and one connection per node in
each session, so that writes coalesce without contention; a coalescing interval of zero; one sender thread per session
that parks for at least 100 µs. That park adds up to about 0.2 ms to each reported latency. The driver's timeout timer
ticks every 10 ms.

## Validation against Cassandra 5.0.9

| Run | Result |
|---|---|
| Default workload, 5 million operations | No wrong answer |
| Long-tailed partitions and values, hot playlist, round-robin; ONE and ALL over TLS with a password, two processes | No wrong answer |
| One node killed and restarted, with and without a backlog | No wrong answer; the only errors were closed connections |
| History with two of three nodes killed for 20 s: 15,000 refusals, 4,700 unknown outcomes | No wrong answer |
| Deletes with hints off, a 5 s grace period and a major compaction before the node returned | **All 1,000 partitions reported as `UNDONE_DELETE`**, which is Cassandra's documented behavior |

## What validation changed

- The overload scenario showed Cassandra at 106% goodput under three times its capacity. The client had shed the excess
  itself, at its limit of requests in flight. Any such drop now fails the scenario.
- `record` printed a verdict although it checks nothing. It now prints only measurements.

## Switches that are off by default

The defaults model a stock client and check everything. These switches were chosen by reasoning, for special runs.

| Switch | Gain | Why it is off |
|---|---|---|
| `--no-preload` | A repeated run starts at once | The checks need the rows of an earlier run with the same seed and sizes |
| `--no-token-aware` | All coordinators get the same load, which the [comparisons between nodes](heap.md) need | Stock drivers are token-aware |
| `--only-hosts` | A client stays on one side of a partition | It cannot fail over to other nodes |
| `check --disk-lost` | A write at ONE that only a lost disk had is no violation | It would also hide a real loss of such a write |
