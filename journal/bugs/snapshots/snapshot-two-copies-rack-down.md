# With a rack down, a keyspace with two copies failed the snapshot

**Found by** a model-run test of snapshots, on real processes.

**Symptom.** The snapshot failed after 40 s, and named the wrong keyspace.

**Cause.** The capture waited for a majority of the replicas, although half of them intersect every majority.

**Fix.** Half suffice once every other replica is unreachable or unreadable. A capture that fails names its keyspace.

**Cost.** None.

**Test.** `SnapshotCaptureTest.capturesOneOfTwoCopiesWhileTheOtherIsDown`.
