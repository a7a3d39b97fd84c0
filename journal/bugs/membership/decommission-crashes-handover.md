# A decommissioned node crashed in its handover

**Found by** the simulator's seed 208, as `nodeId=7 is not a member`.

**Cause.** The [handover of a range that has moved](../disk-proofs/restored-node-discards-moved-ranges.md) looked up the node's disk id in the metadata, which no longer had the node.
Without the crash, the node would have exited a moment later, whether or not the handover had ended.

**Fix.** Such a node sends the disk id 0, which means unknown, and the members write its partitions at QUORUM. `DataNode.waitUntilTermination` delays the exit until no range is pending.
If the node restarts meanwhile, it runs the handover of a former member. That ignored the pending ranges, also on a removed or replaced node, and now reads their watermarks too.

**Cost.** None for requests. A decommissioned node with a pending handover keeps running while the members cannot take it.

**Tests.** `RestoredWritesTest.keepsWritesOfNodeThatIsDecommissionedBeforeItsHandover` and `keepsWritesOfDecommissionedNodeThatRestartsBeforeItsHandover`.
