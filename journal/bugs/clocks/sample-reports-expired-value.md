# A sampled read reported an expired value as lost

**Found by** the simulator, with seed 72301730.

**How it showed.** A coordinator logged that two replicas differ, and raised `read_sample_mismatches_total`. The alert was false: no row was lost.

**Cause.** The coordinator's clock was unconfirmed, so `ExpiryGuard` ran the read at the earliest possible time, 265 s in the past.
A value that had since expired was live at that time. One replica's compaction had already dropped it, and the other still returned it.
The client's response does not depend on that difference, since the guard refuses a result that has such a value.

**Fix.** The sample is not compared if an answer has a value that expires between the read's time and the latest time that a replica can have.

**Cost.** Such a sample detects no real loss. Other samples of values with a TTL are still compared.

**Test.** `ReadConfirmationTest.sampleIgnoresExpiredValueThatOneReplicaHasCompacted`.
