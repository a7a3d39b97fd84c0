# The checker counted an expiry time that was never sent

**Found by** the simulator, with seed 72301684. The error was in the checker, and the product is unchanged.

**Symptom.** A read failed the check with "atom of a refused, later or nonexistent write". The write's coordinator had been paused with its clocks for 3.5 s.
It had reported an unknown outcome, which permits the read.

**Cause.** The simulator's `Client` records a write as refused if it has an expiry time from a clock that is far behind, since [no replica may store that](../../design/ttl-clock-check.md).
This write also deleted the row of both its expiring values, at the same timestamp. `RowCodec.encodeAtoms` therefore omitted them.
The coordinator got a mutation without an expiry time, and rightly sent it without a clock check.

**Fix.** `Client.hasEarlyExpiry` inspects the encoded atoms. It still counts every expiry time that the coordinator gets, and does not use `Mutation.hasExpiringAtom`, which it checks.

**Test.** `ReplicaClockCheckTest.mayStoreWriteOfResumedCoordinatorThatDeletesItsOnlyExpiringValue`.
