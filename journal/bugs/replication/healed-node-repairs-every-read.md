# A node that returned from a partition repaired every read

**Found by** a model-run test on real processes: three nodes with one processor each, and a partition of 60 s at 45% of their capacity.

**How it showed.** The healed node refused a third of its requests until its catch-up ended, and ran 9,000 to 42,000 read repairs meanwhile.

**Cause.** A coordinator avoided only a peer that it had seen miss one of its own writes. The healed node had seen none, so it read its own stale copy.
Each difference then cost a merge, a second read and a pull of the partition, although the two other replicas agreed.

**Fix.** An answer that lacks an old write marks its replica as stale, the local one too. The third replica completes that read, and later reads avoid the stale one
until the range's watermark has passed the write. A repair that is still needed skips the second read. [The design](../../design/stale-replicas.md) has the options and the runs.

**Cost.** A stale coordinator sends two requests per read, not one. A read whose current replica stalls [waits for nine hedge delays](reads-wait-until-overdue.md) before it hedges to a stale one.

**Test.** `StaleReplicaTest`. Two of its scenarios fail without the fix; the others check that a stale replica still serves, that reads return, and when they hedge.

## What remains

**The latency target is still missed.** A later model-run test made three runs on shared processors. None had an `Overloaded`, and they had 6 to 257 read repairs.
But the worst p99 over 4 s was 300 to 1,182 ms, against a target of 100 ms. Those runs do not separate the catch-up's share from that of the other work on the processors,
and they precede the [fix of the hedges](reads-wait-until-overdue.md), whose effect on them was not measured.

In the runs that accompanied the fix, the refusals fell from 10 to 14% of the requests to between 0.1 and 6%, not to zero. Most of the rest came in the seconds after the last range has caught up, without any read repair.
In a further run at 7,200 operations/s, which had no refusal, the C2 compiler took 24 to 44% of the healed node's only processor for 20 s. That is 12 s beyond the catch-up, and about as much as its shard.
Background threads took 12% for 12 s. So compilation is the likely cause; nothing was tried against it.
