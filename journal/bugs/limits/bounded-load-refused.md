# Bursts from clients with bounded concurrency were refused

**Found by** a model-run test on real processes. No release had the bug in this form.

**How it showed.** Of 2 x 750 batches of 14 KB, about 450 got `Overloaded`, even if all took only 0.5 s. Three cold nodes refused a third of 3,000 small requests a second.

**Cause.** Since an iteration starts requests for a limited time, a burst waits at the gate. Before, it ran at once or waited in the socket. Above 1,024 requests the gate refused what exceeded its memory or waited for half a second.
Cold code also started only a few statements in that time, which lost the batching of messages and syncs.

**Fix.**

- A backlog of at most 8,192 requests has the long timeout for its first 5 s.
- A connection whose queue is full is not read, during such a burst or while slots are free.
- While all requests are cheap, an iteration starts at least 125, or 32 under overload, within 16 times its budget. [The design](../../design/admission-by-cost.md#bursts) has the options.

**Cost.** When a lasting overload begins, refusals come up to 5 s later. A connection's heartbeats wait while it is not read.

**Test.** `BoundedLoadTest.slowsBurst`. The batching on cold nodes has no test, since the simulator charges each message alike.

## What remains

- After 5 s a bounded load is treated as an unbounded one. The gate cannot tell them apart: a Java driver that has run out of stream ids is bounded too, and its requests would all time out.
- A pool for slow replicas refuses when its queue has no memory. Not reading the connection would delay its other ranges.

`slowsLastingBoundedLoad` and `slowsBurstOfLargeRequestsForSlowReplicas` show them. No fix was built.
