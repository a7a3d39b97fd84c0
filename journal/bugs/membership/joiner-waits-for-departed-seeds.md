# A joiner whose seeds had left waited indefinitely

**Found by** simulator seeds of b18cc03.

**Cause.** The node repeated its request without limit, so it never reported a failure, and never resolved its seeds' names again.

**Fix.** It exits with an error that names the seeds once none has answered for 5 minutes. The seeds of a new cluster still wait for each other. No node can find
a cluster of which it knows no address, so the simulator's operator still supplies new seeds. For a removed node, see [that entry](removed-node-serves.md).

**Cost.** A joiner that starts more than 5 minutes before all seeds needs a restart.

**Tests.** `MembershipTest.endsStartupOfJoinerWhoseSeedHasLeft`, `formsClusterWhoseSeedsStartTenMinutesApart`; in simulation only.

Seed 61060714 on a741b9c6 paused a joiner's only seed for longer than that limit, and reported the exit as unexplained. The simulator now restarts the node, but only while all its seeds are stalled.
