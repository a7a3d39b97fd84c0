# A rebuilt replica accepted a coordinator that lacked an exclusion

**Found by** a model-made reading of the code, and then shown on six processes with a proxy that loses single messages. See [the test](../../reviews/exclusion-test.md).

**Symptom.** A QUORUM read missed a write that was acknowledged at QUORUM.

1. A is cut off and excluded, and never learns of that. C is covered, because it has pulled B while B enforced the exclusion.
2. B is restored from an image that lacks the exclusion. It rebuilds from A and C, while its requests for the epoch are lost.
3. B gets the epoch, and is ready within a second. A and B acknowledge a write.
4. B is restored again before C has pulled it. C alone confirms B, and neither has the write.

**Cause.** A replica enforces an exclusion one second after it has applied it. That delay is safe only the first time, since no pull covers until then. The old disk
ran through the delay a second time, when C's coverage already relied on its end.

**Fix.** A rebuild ends only once the replica enforces every epoch that its peers enforce. The covering pull records a log position, so every such old disk rebuilds.

| Other option | Why not |
|---|---|
| No delay at all | The requests in flight would be refused and repeated at every exclusion |
| No delay while the disk may have lost an epoch | A second rolled-back acceptor can confirm the old epoch, and the delay would then apply |

**Test.** `ReplicaExclusionTest.refusesCoordinatorThatLacksExclusionRightAfterRebuild`.
