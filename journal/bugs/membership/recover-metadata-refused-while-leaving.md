# `recover-metadata` was refused while every live node was leaving

**Found by** a model-run test of ring changes, on real processes.

**Symptom.** All old nodes were being decommissioned when their successors, which had become the acceptors, were lost. Every row
was on a live node, but none was readable, and no command could change the ring.

**Cause.** The recovery appointed only joining and normal nodes.

**Fix.** Without such a node it appoints the other live ones. They stay in office while the placeable nodes are down, so
`cancel-move` and `remove-node` work.

**Cost.** None.

**Test.** `MembershipTest.recoversMetadataWhenEveryLiveNodeIsLeaving`.
