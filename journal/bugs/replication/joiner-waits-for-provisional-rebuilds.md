# A returned joiner and three provisional rebuilds wait for each other

**Open.** Found by a model-run test on real nodes. No fix has been tried.

**Symptom.** A joiner died, all three replicas were replaced in turn, and the joiner started again. Its join and their rebuilds never ended, and the watermark stood still. QUORUM worked, and `cancel-move` ended the wait.

**Cause, as read.** `SourceFlags.canSupplySnapshot` lets a provisional replica supply only a rebuild. The learner so gets no discard bound and cannot be pulled, which the provisional replicas need to become whole.

**Test.** `ProvisionalSourceTest.finishesJoinOfNodeThatReturnsAfterEveryReplicaHasRebuilt`, an expected failure.
