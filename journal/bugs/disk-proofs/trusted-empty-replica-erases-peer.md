# `trust-disk` on an empty replica made its peer discard intact rows

**Found by** a model-run test of disk faults, on real processes.

**Symptom.** With two copies, one node had a damaged file and the other was replaced, so both were rebuilding. `trust-disk` on the empty node, and then on the damaged one, lost all 332 rows that they shared.

**Cause.** The override made the empty copy whole. Its peer then discarded its rows and took the empty snapshot.

**Fix.** A rebuilding replica reports whether it still has its old rows. The override skips a copy that has neither those nor a snapshot while a peer does, and `tutti status` says so.
Between two copies with old rows, the operator chooses. A second model-run test showed that a shard that had lost its manifest counted as one; a shard whose storage is empty no longer does. A third lost the rows again by restarting that shard after it had rebuilt other ranges, so its empty copies are now stored as new members.

**Cost.** None.

**Tests.** `TrustDiskTest.endsNoRebuildOfEmptyCopyWhilePeerHasOldRows` and `endsNoRebuildOfEmptyCopyAfterRestartBesideRebuiltRanges`.
