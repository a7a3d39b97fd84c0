# A second cluster was served although the first could reach it

**Found by** two model-run tests on real processes.

**Symptom.** A sole seed that had lost its disk opened its client port before the first cluster's probe stopped it, in 1 of 6 starts. Started again with other
seeds, in a cluster of six, it served the second cluster indefinitely.

**Cause.** The start raced the probe. [The earlier fix](bug-second-cluster-survives-new-seeds.md) needed a probe from a seed, but only a few neighbours probe a node.

**Fix.** The only member of a cluster without keyspaces keeps its client port closed for two probe intervals. Other seeds now excuse only the start that founded the cluster.

**What no fix can cover.** While it is cut off, the node has the same empty disk, options and messages as a first start, which must found a cluster. Only an explicit option for
founding could separate them, and that would break every documented first start. Two or three seeds avoid the case.

**Cost.** A single node starts up to 2 s later until it has a keyspace.

**Tests.** `TuttiServerTest.opensNoClientPortAsSecondClusterThatFirstOneCanReach`, `MembershipTest.stopsFounderOfSecondClusterThatRestartsWithSeedOfFirstOne`.
