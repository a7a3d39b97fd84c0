# One fast clock made all nodes refuse writes, and purged live rows

**Found by** a model-run test of replication on real nodes.

**How it showed.** With one node's wall and monotonic clocks 9% fast, correct nodes refused 278 of 408 writes as older than the grace period,
and unexpired rows were purged. After a jump of both clocks by 12 days, every write was refused, even after a restart of all nodes.

**Cause.** The cluster clock relied on the monotonic clock, and nodes adopted the highest estimate without a bound. Seals and floors made it durable.

**Fix.**

- A node adopts no estimate beyond its own wall time or that of a majority, unless its cluster clock is already past both.
- Stamps, seals and the announced estimate stay within `cluster.max_clock_offset` of a time that a peer has confirmed. That time advances by 90% of
  the monotonic clock, and not at all in a gap between ticks, where a jump looks like a pause (`DriftBound`, `PeerEstimates`).
- Once the wall clock is trusted again, an estimate that nothing supports is set back.
- A node with an untrusted clock purges nothing, and a cut-off one subtracts its possible drift.

The same reading showed that `getStampBound` fell for a past moment while the clock ran slow. It now adds the setbacks since that moment.

**Rejected.** Sealing only up to a peer's time would leave a cut-off node's stamps far above its seal, from which the clock resumes after a full stop.
Letting any untrusted node follow its peers fails with a rack down: both remaining nodes are untrusted, and the correct one follows the fast one.

**Cost.** A cut-off node purges late by a tenth of the partition's length. A stamp takes one more reading of the monotonic clock, which was not measured.

**Test.** `ClockDriftTest`: `driftOfOneNodeNeitherRefusesWritesNorPurges`, `fastNodeDoesNotMoveTheClockOfItsOnlyPeer`, `jumpOfBothClocksEndsWithItsCorrection`.
`ClusterClockTest.keepsStampBoundOfPastMomentWhileSlowingDown`. The simulator's seeds now draw drift.
