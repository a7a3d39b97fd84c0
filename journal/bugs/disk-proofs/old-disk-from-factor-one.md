# An old disk served alone a range that had gained replicas

**Found by** a model-run test of ring changes, on real processes.

**Symptom.** A node was restored to an image from before `ALTER KEYSPACE` raised the factor from 1 to 3, and started beside a node that had missed the change.
It answered QUORUM reads with overwritten values, and acknowledged QUORUM writes that later reads missed.

**Cause.** A restarted disk needed the acceptors to confirm its epoch only for ranges with two replicas. An only copy has no peer to ask, and alone adopts the move that ends its role.

**Fix.** An only copy needs that confirmation too, unless the marker proves the disk or `trust_timed_disk_proofs` is on.

**Cost.** After a reboot, ranges with one copy wait for two other acceptors of three, or three of five, or for `tutti trust-disk`. A single node and a process restart wait for nothing.
Fewer answers cannot do: the node and one absent acceptor may have decided the lost epoch.

**Test.** `OldDiskAfterRingChangeTest.servesNoRangeAsOnlyCopyAfterFactorWasRaised`.
