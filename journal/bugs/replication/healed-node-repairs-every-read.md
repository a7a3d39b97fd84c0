# A node that returned from a partition repaired every read

**Found by** a model-run test on real processes: three nodes with one processor each, and a partition of 60 s at 45% of their capacity.

**How it showed.** The healed node refused a third of its requests until its catch-up ended, and ran 9,000 to 42,000 read repairs meanwhile.

**Cause.** A coordinator avoided only a peer that it had seen miss one of its own writes. The healed node had seen none, so it read its own stale copy.
Each difference then cost a merge, a second read and a pull of the partition, although the two other replicas agreed.

**Fix.** An answer that lacks an old write marks its replica as stale, the local one too. The third replica completes that read, and later reads avoid the stale one
until the range's watermark has passed the write. A repair that is still needed skips the second read. [The design](../../design/stale-replicas.md) has the options and the runs.

**Cost.** A stale coordinator sends two requests per read, not one. A read whose current replica stalls [waits for nine hedge delays](reads-wait-until-overdue.md) before it hedges to a stale one.

**Test.** `StaleReplicaTest`. Two of its scenarios fail without the fix; the others check that a stale replica still serves, that reads return, and when they hedge.

## The latency after the heal

Later model-run tests had no `Overloaded`, and 6 to 257 read repairs. But the worst p99 over 4 s was 300 to 1,182 ms, against a target of 100 ms.

**Cause.** On one processor, the catch-up began at the largest share, and the scheduler then took the queue that it had caused for the normal latency.
[The fix and its cost](../../design/background-scheduler.md#yielding-on-a-saturated-node) are in the scheduler. `PacedSchedulerTest.keepsQueueShortIfRequestsShareTheProcessor` allows a queue of 50 ms, and had 81 ms to 6.9 s.

These are single runs on a busy host. Each p99 is the median of the four seconds in the worst window.

| Build | Operations/s | p99 before the heal | Worst p99 after it | Caught up within |
|---|---|---|---|---|
| Before (7c6e4aea1) | 29,800 | 12 ms | 589 ms | 13 s |
| After (525673d91) | 30,700 | 9 ms | 122 ms | 8 s |
| After (58808bdb8) | 21,300 | 10 ms | 102 ms | 9 s |

## What remains

**The target of 100 ms is still just missed,** for about 4 s. Other programs shared the processors, and no run on a quiet host was made.

In the runs that accompanied the fix, the refusals fell from 10 to 14% of the requests to between 0.1 and 6%, not to zero. Most of the rest came in the seconds after the last range has caught up, without any read repair.
In a further run at 7,200 operations/s, which had no refusal, the C2 compiler took 24 to 44% of the healed node's only processor for 20 s. That is 12 s beyond the catch-up, and about as much as its shard.
Background threads took 12% for 12 s. So compilation is the likely cause; nothing was tried against it.
