# A resumed machine answered by its old time until a peer's first gossip

**Found by** the analysis of [an earlier fix](frozen-vm-coordinates.md), and reproduced in the simulator.

**Symptom.** After a pause of 5 s in which all its clocks stood still, a node acknowledged a write at ONE that had expired on arrival, and returned
a value that had expired during the pause. The read did so at QUORUM too, which had not been known.

**Cause.** Only gossip and rounds carried a time. No local check can reveal such a pause, and replicas' responses did not either.

**Fix** (`PauseGuard`).

- Each response ends with the replica's trusted wall time. The coordinator fails the request if that is ahead by over twice `cluster.max_clock_offset`.
- If the local replica alone meets the level, the answer waits for a peer's time that was asked for afterwards. Concurrent requests share one exchange.
  A read of one partition without a TTL does not depend on the time, and does not wait.
- A write with a TTL waits for such an exchange before it is sent. A model-run test of the first two steps found that it failed, but was stored with its early expiry, and erased the previous value.

**Cost.** Eight bytes and one reading of the clocks per response, and one more round trip for a write with a TTL. Scans, reads with a TTL, and writes with one copy take one more round trip at ONE; a write with more copies ends with
the first remote acknowledgement, if that is sooner. On one machine the median of such a read was 304 µs, against 152 µs without a TTL. At the start of a partition such requests wait once per shard, for up to half of `requests.timeout`.

A further test found that one slow peer then delayed every write with a TTL, so an exchange now asks two peers and takes the first answer.

A node that was cut off before its pause needed [a third fix](cut-off-state-survives-pause.md).

A node that resumes while it reaches no peer is in exactly the state of one that has just been cut off. Since that fix, both refuse what depends on the time.

**The old schema** needs no check of its own. A paused member is silent, so a change that voids writes or rights does not succeed by default, and with
`cql.allow_changes_with_silent_nodes` a write is now refused for its time. A read at ONE may be stale in any case.

**Test.** `ResumedMachineTest`.
