# The wall clock decided whether a restored disk could have lost a keyspace

**Found by** a model-run review of the disk proofs, and reproduced in the simulator.

**Symptom.** A node was restored with its marker from before a keyspace existed, and started with its clock behind. When it learned of the keyspace,
its empty copy was ready, although the reachable peers had not checked the disk.

**Cause.** Once the marker had proved the epoch, a keyspace counted as new unless one of its tables was older than the wall time of the start.

**Fix.** After a restart, every keyspace begins unconfirmed until the acceptors have confirmed the epoch, or `tutti trust-disk` has run
(`RollbackDetector.mayLackOlderKeyspace`). No clock is involved.

**Cost.** While too few acceptors answer, each shard of a restarted node asks them once per tick, and a new keyspace needs the same proof as the old ones.

**Test.** `LostKeyspaceTest.answersNoReadOfLaterKeyspaceByRestoredMarkerBeforePeersCheckTheDisk`.
