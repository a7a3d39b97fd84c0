# A logged batch at THREE could finish on a minority

**Found by** reading.

**How it could show.** While the replication factor falls from 7 to 3, THREE needs three current and three future replicas. The entry was then deleted although only three of seven current replicas had a mutation, so a QUORUM read could miss that part.

**Cause.** `raiseToMajority` compared the level with the new factor only, and before the write, whose attempts may use a later ring.

**Fix.** After a write at ONE, TWO or THREE has succeeded, `impliesMajority` checks the level against the present ring. While the range moves, the mutation is written again at QUORUM.

**Cost.** A second write for a batch at TWO or THREE during a move.

**Test.** `LoggedBatchTest.needsAMajorityOfTheCurrentReplicasWhileTheFactorFalls`.
