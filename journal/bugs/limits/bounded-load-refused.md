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

## Lasting loads and slow replicas

At first a bounded load was treated as an unbounded one after 5 s, and a pool for slow replicas refused when its queue had no memory.

- **A backlog stays a burst while it does not grow** by more than a sixteenth over the peak of its first 2.5 s. A client whose requests time out sends new ones, so its backlog grows.
  A driver without free stream ids and an unread socket do not grow, so either ends the burst after 5 s, as before. So does a wait of over 4 s.
- **A connection whose queue for slow replicas is full waits at the gate**, and then in its socket. That holds only during a burst, while its statements there succeed, and while it has used no other range.

Comparing each period with the one before was rejected on reading, since slow growth would pass for ever.

**Cost.** A load that stays within a few percent of the capacity after a stall keeps that stall's backlog, of up to 4 s, where it was shed after 5 s. A request for another range can wait behind a held burst on its connection.
The request path has one more null check.

**Tests.** `slowsLastingBoundedLoad` and `slowsBurstOfLargeRequestsForSlowReplicas`, which failed before.

## What remains

A lasting bounded load is still refused if it fills the queues' memory or the driver's stream ids. The gate then sees the same requests as from an unbounded client, whose further ones would all time out
in the socket or in the driver. `slowsLastingBoundedLoadOfLargeRequests` shows it.
