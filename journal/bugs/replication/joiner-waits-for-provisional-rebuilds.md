# A returned joiner and three provisional rebuilds waited for each other

**Found by** a model-run test on real nodes.

**Symptom.** A joiner died, all three replicas were replaced in turn, and the joiner started again. Its join and their rebuilds never ended, and the watermark stood still. QUORUM worked, and `cancel-move` ended the wait.

**Cause.** A provisional rebuild supplied only other rebuilds. The learner so got no discard bound and could not be pulled, which the provisional replicas need to become whole.

**Fix.** A rebuild that is provisional in its current start reports `PROVEN_REBUILD`, and then supplies a bootstrap's discard bound and snapshot. It has every row below the watermark and a safe closed timestamp,
which is all that these steps need. The logged `HAS_QUORUM_WRITES` would not do: an old image has it too, with an old closed timestamp. A bootstrap still ends only after pulls from whole replicas.

**Cost.** One bit in the rounds, which earlier releases ignore.

**Test.** `ProvisionalSourceTest.finishesJoinOfNodeThatReturnsAfterEveryReplicaHasRebuilt`.
