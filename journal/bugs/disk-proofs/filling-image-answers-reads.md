# An image from during a fill completed an obsolete read quorum

**Found by** a model-run test of ring changes, on real processes.

**Symptom.** A node was restored to an image from before the cutover of a move, and started beside two nodes that had missed the cutover. 96 of 200 QUORUM reads returned overwritten values.

**Cause.** A filling replica answered reads without a proof of its disk, since joint quorums do not rely on its rows. They do rely on its epoch:
it was the only member that the quorums before and after the cutover shared.

**Fix.** After an unproven restart, a filling replica neither answers reads nor finishes its fill until the acceptors confirm its epoch. Its writes waited for that already.

**Failed attempt.** Refusing only the reads passed a scenario, but not the real case: the replica finished its fill from the stale nodes, and then answered.

**Cost.** A new replica that reboots during a move counts toward no quorum while too few acceptors answer.

**Test.** `OldDiskAfterRingChangeTest.servesNoRangeFromImageOfFillThatHasEnded`.
