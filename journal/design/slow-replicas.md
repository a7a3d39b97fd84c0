# A paused, silent or slow replica

## Problem

Pausing one replica raised the other coordinators' p99 to 6 to 17 ms in the third and fourth second, and again when it
resumed. `bench/replica-faults` reproduces this and prints the loop overruns by task.

## Causes in the request path

| Cause | Remedy |
|---|---|
| The expiry timer fired every 500 ms and ended all overdue writes in one task: 12 overruns of 7 ms on average | Steps of 128 attempts from the background queue |
| A silent replica was read again every 500 ms, and each such read waited for a hedge | It gets a probe instead, and no read until it answers |
| A resumed replica was read at once, although it lacked every write of the pause | It ranks lower until the range's watermark passes the last write that this coordinator saw it miss |
| A replica with a slow disk answers reads promptly, but differs on recent writes | An acknowledgement two hedge delays after the quorum counts as a late answer |
| A stall of 1.5 ms sent reads and hedges to a cold replica, or to one that was filling | A short stall ranks above them, and only an overdue read is sent to them |
| Every epoch erased what was known of peers, and a disconnect of a forgotten peer started no probe. So the first write after two deaths was still sent | Peers outlast epochs, every disconnect is probed, and a failed probe counts for all shards |

These were measured only together. At 50,000 operations/s on a busy host, one run each, the worst second of a 10 s pause went
from 15.2 to 7.3 ms, that of a silent cut from 11.1 to 5.7 ms, and that of the resumption from 59 to 25 ms. Healthy seconds
ranged from 2 to 10 ms there.

A profile of the resumption put the request path's part, hints and read repair, at 1% of the loop or less. The loop was 80% busy
before; comparing and serving the backlog took a tenth more, partly interpreted, while the compiler occupied the second processor.

On a quiet machine (steal of 0.2% at most), commit 5c30aa6 at 50,000 operations/s, with faults of 8 s and two other clusters
on other processors. The worst second's p99 of three runs, in ms; a typical healthy second had 2.6 to 3.0.

| Healthy | Paused | Resumed | Cut off | Reconnected | Join | Decommission |
|---|---|---|---|---|---|---|
| 4.0, 4.2, 4.0 | 6.6, 5.5, 4.8 | 8.8, 14.6, 8.8 | 4.3, 4.6, 5.1 | 5.8, 7.8, 7.0 | 26, 25, 22 | 10, 14, 15 |

The spike of the third and fourth second is gone. The targets are still missed: a return costs one bad second, and so does
each of a join's two ring epochs, at 19 to 26 ms. That is far more than adopting the epoch takes, and is not explained.

## A wrong guess: the lease and ring planning

The [metadata lease](stale-metadata.md) assumed that the control loop stalls only with the whole process. But a proposer planned
a new ring on it, for 0.9 s at a join. The lease ended, the node held its statements, and 1,780 were refused. Planning now
runs on a worker.

## Writes that need a rebuilding replica

With one replica down and another rebuilding, a QUORUM write was sent, applied and reported as `WriteFailure`. To refuse it with
`Unavailable`, the coordinator must know beforehand. A status in gossip is per node, and a rebuild is per range. Polling each
rebuilding peer would cost it a call from every shard of the cluster, for hours, and refuse wrongly just after the rebuild. So a
peer comes into doubt when it has a new disk, disconnects or refuses a write, and is asked for its ready ranges only when a write
cannot succeed without it.

## Ring epochs

A [trace](../measurements/outage-latency.md#the-window-of-the-kill-on-eight-cores) explained the 20 ms of an epoch. The proposer adopts it first. Every request that
it then coordinates waited at the other replicas while they fetched the epoch, replayed it (6 to 17 ms), stored it (2 to 5 ms) and adopted it
(2 to 8 ms). A join has four or five epochs.

| Change | Effect |
|---|---|
| The fence names the epoch that the request depends on, and a replica waits only for that one | Only requests for the ranges of that epoch wait. That is up to half of them with four nodes, and by arithmetic 2% with 150 |
| Replica sets are built once per run of ranges, not once per range | The replay fell from 6 to 17 ms to 4 to 9 ms on the two coordinators |

**No gain was shown with four nodes.** An epoch delayed 85 to 350 of a second's 15,000 requests by over 4 ms, where it had delayed 210 to 1,010
of 30,000, and the worst second of a join still had 19.5 ms. Adopting the epoch delays every request anyway. These are single runs on one
virtual machine, with nodes of two cores. The fence stays for what it does in a large cluster, which was not measured.

Not built: every node could store a ring epoch at once, and publish it 30 ms later or when a peer's request shows it. That would leave
two adoptions in sequence, about 8 ms, which still fails the limit in that second.

## Smaller pulls did not help

Steps that open or end a pull take 1 to 4 ms, and I blamed their 512 ranges. `anti_entropy.transfer.max_range_count` was varied on three
virtual machines, at 20,000 operations/s. The figures are the overruns of those steps on two nodes, in the 3 s after each of four returns.

| Machine | 512 ranges | 128 | 64 |
|---|---|---|---|
| 1 | 45, of 79 ms in all | | 50, of 80 ms |
| 2, busy host | 139, of 223 ms | 101, of 168 ms | |
| 3, whose host became busy during the run with 512 | 49, of 86 ms | 20, of 29 ms | |

An eighth of the ranges left as many overruns, so the default stays. Stack samples show many different methods, which run too rarely to be compiled.

## Repaying the background budget

At least one background step ran in every iteration, so steps of 500 µs could take most of a busy thread. Since d530b579, later iterations repay
the excess, up to 2 ms, and retries of a connection are such steps too. The p99 in ms of the first second after each of three resumptions, at
35,000 operations/s on virtual machines; the healthy seconds' range is in parentheses:

| Machine | Before | After |
|---|---|---|
| 1 | 9.5, 8.1, 8.7 (2.6 to 4.5) | 7.9, 5.1, 3.5 (2.2 to 3.8) |
| 2 | 10.6, 4.6, 9.3 (4.3 to 7.4) | 14.2, 8.3, 8.1 (4.7 to 6.4) |
| 3, busy host | 10.9, 13.6, 21 (2.8 to 4.5) | 25, 19, 18 (12 to 20) |

Only the quietest machine shows a gain, so it is not established. The time to converge did not change. Two headline runs of this
commit settle nothing: one on two cores had 2 to 12% steal and failed every window, and one on eight cores was stopped after 340 s, with a fifth of its
processors' time withheld.

## Left

Adopting a ring epoch holds a shard's loop for 4 to 6 ms when it has all 4,096 ranges. That is several passes over its replicas
in code that runs too rarely to be compiled. Splitting it into steps would let requests see a shard between two epochs, and was
not tried.
