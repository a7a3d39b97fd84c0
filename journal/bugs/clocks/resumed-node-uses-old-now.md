# A resumed node evaluates now() by its old time

**Found by** a model-run test of [an earlier fix](isolated-node-stores-drifted-now.md), on real nodes.

**Symptom.** Just after a pause of 12 s with stopped clocks, `currentTimestamp()` was 12 s old in 17 of 20 reads at ONE. QUORUM writes of it failed, but 11 of 40 were stored.
The first gossip message ends that.

**Cause.** Only TTLs and scans made a read wait for [a peer's time](resumed-vm-before-first-message.md), or a write wait before it is sent. The coordinator did not know that a statement had evaluated a time function.

**Fix.** A write tells its coordinator what it took from the clock (`ClockDependency`), and with a time function it waits as with a TTL. A read stops at its first time function,
asks a peer, and starts over. Queries of system tables stay exempt, since health checks select `now()` from them.

**Cost.** One more round trip for such a statement. A read with the function among its selectors reads its first rows twice. Without a peer they are refused at once, not after 10 s.

**Tests.** `PausedClockTest.evaluatesNoTimeFunctionByTheTimeBeforePause` and `storesNoTimeFromBeforePause`.
