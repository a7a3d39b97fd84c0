# A cut-off node refused batches that had a timestamp

**Found by** a model-run test of clocks, on three nodes. No release had the bug.

**How it showed.** A node whose clock no peer had confirmed refused every batch without a protocol timestamp, even with `USING TIMESTAMP` on the batch or on all its statements.

**Cause.** The batch and each statement checked the clock whenever their own clause had no timestamp.

**Fix.** Only a statement checks it, and only if neither it nor its batch has one.

**Test.** `ClockDriftTest.isolatedNodeRefusesOnlyWhatNeedsItsClock`.
