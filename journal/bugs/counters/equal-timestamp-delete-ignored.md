# A delete with the timestamp of an earlier one was acknowledged without effect

**Found by** a model-run test, with two clients that have millisecond timestamps and clocks up to 30 ms apart.

**Symptom.** One client deleted a counter and incremented it. About 30 of 900 deletes of the other client then succeeded, and left the increment.

**Cause.** `CounterDeletion` took a stored delete with an equal timestamp for an earlier attempt of the same request, and skipped its check of the cells.

**Fix.** The cells are checked first. The node cannot tell the two cases apart, so the outcome is unknown: success is wrong for another client, and "not applied" for a retry.

**Cost.** A late attempt that follows an increment now gets an error. It still removes nothing.

**Test.** `CounterDeleteTest.acknowledgesNoDeleteThatLeavesIncrementAfterEqualTimestamp`.
