# A node that had been cut off did not follow the cluster clock

**Found by** a model-run review of [the bound on peers' estimates](fast-clock-drags-cluster-clock.md), and reproduced in the simulator. No release had it.

**Symptom.** Two nodes of three ran fast while the third was cut off, and were corrected before the network healed. The third then refused their writes, until the wall time reached their stamps.

**Cause.** It adopted no estimate beyond the wall time of a majority, and no wall clock was ahead any more.

**Fix.** A clock sample also holds the peer's estimate, and a node follows the time that a majority has reached by either. One peer still cannot move it.

**Test.** `SharedClockFaultTest.nodeThatWasCutOffFollowsClusterClockThatMostNodesMovedAhead`.
