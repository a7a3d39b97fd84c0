# A delete of a counter needed no quorum while the factor rose from 1

**Found by** a model-run test on three real nodes.

**Symptom.** A node that was cut off during the move acknowledged deletes at ONE by itself. After the repair, 2 to 28 counters per run had lost the
QUORUM increments that began later.

**Cause.** The round raised a level to QUORUM only if it required fewer replicas in the policy's first group. With one current replica, both require one.
The comparison also used the route at the round's start, although a move can become joint before the write.

**Fix.** A delete, and the read of an increment, use QUORUM on every route. They use ALL if the client's level requires more than QUORUM in any group.

**Cost.** None.

**Test.** `CounterDeleteTest.refusesDeleteAtOneOnSingleReplicaWhileFactorRises`.
