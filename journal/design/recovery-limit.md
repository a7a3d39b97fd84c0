# The simulator's limit on a recovery

## Problem

The limit was a fixed three minutes. With pages of 32 bytes and disk accesses of 20 ms, a correct recovery can need more, so [three commits loosened it](../bugs/replication/backlog-pulls-exceed-deadline.md#the-limit).
The last version extended itself by the pulls that it observed. A build that pulled more slowly, or more often, therefore got more time.

## Options

A probe recorded each step of about 1,400 seeds with slow disks, without a limit. Two correct steps took over 180 s: 200 and 342 s.

| Option | Verdict |
|---|---|
| A fixed three minutes | It fails correct seeds |
| Three minutes plus one pass over the largest node's data | The first loosening. The probe's long steps took 3 to 5 such passes, about one for each replica |
| Count the backlog's rows by a scan at the start | The most exact. But a scan finds damaged blocks early, and half of the seeds must go without one |
| Several passes over all data | It would also lengthen the steps that have no backlog |
| **The longer of three minutes, and one pass over the backlog per member** | Built |

`BacklogEstimator` takes each range's backlog from the sizes of the files that have writes above the lowest watermark, and reads no block. A range that moves, or whose replica is down or not ready, counts whole.
A page is charged one disk access of the longest latency. Nothing that happens during the step changes the result.

A longer limit is only for transfers. So a step also fails once its time without any transfer adds up to three minutes, as under the first limit.

The wait for a handover has the same limit, since it begins with the pulls of a removal.

## Result

In 1,317 seeds with slow disks, 436 of 12,517 steps got more than three minutes. All others had the original limit. No step exceeded its limit.
The longest took 201 of 345 s. Among the steps of over 90 s, the limit was 1.7 to 10 times the duration.

The estimate is generous for large rows, since a page holds at least one row, and for files that are copied whole. It ignores memtables, and moves that begin later in the step.
Within such a limit, it does not notice a needless pass, or a stall of one range while another is pulled. `CatchUpCostTest`, `BacklogProgressTest` and `BacklogOrderTest` bound the compared rows instead.

## Review

A model-run reviewer who had not written it confirmed that the limit is fixed at the start of each step. It **did not confirm that the limit is as strict as three minutes wherever those were right**:

- Only about two of those 436 steps needed their longer limit. The estimate adds up pulls that run in parallel, and charges the longest latency.
- A replica that is down makes its whole range count, although it may need no rebuild.
- Any transfer in the cluster stops the count of idle time.

So in 153 of the 1,317 seeds with slow disks, a step can hide a needless delay that ends by itself. A stall that lasts is always found.
Charging only the busiest shard would be tighter, but the closest step had a margin of only 1.7. It was not tried.

**Tests.** `ProgressDeadlineTest` and `RecoveryProgressTest`.
