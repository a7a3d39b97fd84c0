# An acceptor with an old disk confirmed an exclusion to a damaged replica

**Found by** a model-made [reading of the code](../../reviews/exclusion-test.md), and shown in the simulator with nine nodes. It was not run on real processes.

**Symptom.** A QUORUM read missed a write that was acknowledged at QUORUM. A, B and C are the replicas of the range, and X is an acceptor that shares another range with B.

1. A is excluded, and C is covered. X and two other acceptors then decide A's inclusion. B, C and the remaining acceptors do not learn of it.
2. A and B acknowledge a write. A and those two acceptors go down.
3. X is restored from an image that lacks its vote, and is fenced. A damaged block makes B rebuild this range alone.
4. X and the two uninformed acceptors confirm the exclusion. B rebuilds from C, and neither has the write.

**Cause.** A fenced acceptor counted if it shared any range with the asking node, since two replicas of a range do not lose data together. That argument holds for an old
image of B, which affects all its ranges. It does not hold for a damaged block, or for a range that B has recovered since.

**Fix.** The confirmation is kept per phase. For whole replicas, the shared range must be whole and not yet ready. For rebuilding ones, it must be rebuilding too.

| Other option | Why not |
|---|---|
| Count no fenced acceptor | Two survivors that reboot together during a rack outage would wait for the rack |
| Count only the range's own replicas | After such a reboot, most ranges have one fenced acceptor that is not their replica |

**Cost.** Each shard decides from its own ranges. In a large cluster, a shard that shares none with a fenced acceptor needs another one.

**Test.** `ExclusionConfirmationTest.ignoresFencedAcceptorThatSharesOnlyUndamagedRanges`. Six nodes cannot show it: every deciding majority then has too many of the confirming acceptors.
