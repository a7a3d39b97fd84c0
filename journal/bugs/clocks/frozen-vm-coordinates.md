# A node that was paused with its clocks coordinated by the old time and schema

**Found by** a model-run test of replication on real nodes.

**How it showed.** After a pause of 9 s in which both clocks stood still, 22 of 22 acknowledged QUORUM writes lost to earlier ones, as many were expired
on arrival, and 19 of 100 writes at ONE went to a truncated table.

**Cause.** Clock samples and the metadata lease both measure by the monotonic clock, which showed no pause. Replicas refused the old stamp,
but the coordinator retried with a new stamp and the old timestamp and expiry.

**Fix.** A write is not retried past a seal that lies in the coordinator's future. A peer's estimate that is suddenly ahead by over
`cluster.max_clock_offset` ends the lease. If it is ahead of the wall clock by twice that, the clock is untrusted until it has been measured again.
A write that the local replica alone acknowledges checks the trust again when it is durable.

Requests before the first message of a peer needed [a second fix](resumed-vm-before-first-message.md).

**Cost.** When one node's two clocks jump ahead, its peers may refuse requests for one round trip.

**Test.** `ClockDriftTest.nodePausedWithItsClocksAcknowledgesNoWriteByTheOldTime`. The simulator's seeds now draw such pauses.
