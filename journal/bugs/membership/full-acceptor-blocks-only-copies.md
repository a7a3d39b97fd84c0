# An acceptor's full disk kept another node's only copies unavailable

**Found by** a model-run test of [the fix for only copies](../disk-proofs/old-disk-from-factor-one.md), on real processes.

**Symptom.** With all three nodes up, a rebooted node's ranges with one copy stayed `Unavailable` while another node was too full to store an epoch. `tutti status` blamed other replicas, which did not exist.

**Cause.** An acceptor stored the sender's epoch before it answered even an inquiry. The status mentioned the acceptors only after a detected rollback.

**Fix.** An acceptor that is still storing its head answers an inquiry at once, if it has no vote for that epoch. The status says whenever a range waits for the acceptors.

**Cost.** None.

**Tests.** `confirmsOnlyCopiesBesideAcceptorThatCannotStoreTheEpoch` and `reportsThatOnlyCopiesWaitForAcceptors` in `OldDiskAfterRingChangeTest`.
