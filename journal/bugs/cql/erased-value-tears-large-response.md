# A long response shows a part of a write whose values have expired meanwhile

**Found by** the simulator: seed 94551502 of `OLD_DISKS` on 330f949a. Two model-run readers had suspected it. It has not been shown on real nodes.

**How it showed.** With a grace period of 3 s, a `SELECT` at ONE took over 10 s. It returned one of two rows that a single `UPDATE` with a TTL of 1 s had written.

**Cause.** A compaction erases an expired value one grace period after its expiry, by the clock. The statement judges expiry by its start, so it still needs that value.
`ReplicaBinding.findViolation` starts a pass over only if the *watermark* has passed a grace period too. A probe showed that the replica had reported the erasure, and that the watermark had not. e44a114f has the same condition.

**Open.** No fix was built. Starting over after every reported erasure would be safe, but it would fail each later pass too, since the statement keeps its time.
The rule should ask whether a value was erased during the present pass, or the new pass should take a new time.

**Test.** `SeedKnownIssuesTest.showsWholeWriteWhoseValuesAreErasedDuringLargeResponse` is an expected failure.
