# A second cluster was served although the first could reach it

**Found by** two model-run tests on real processes.

**Symptom.** A sole seed that had lost its disk opened its client port before the first cluster's probe stopped it, in 1 of 6 starts. Started again with other
seeds, in a cluster of six, it served the second cluster indefinitely. So did several seeds that had all been emptied.

**Cause.** The start raced the probe. [The earlier fix](second-cluster-survives-new-seeds.md) needed a probe from a seed, but only a few neighbours probe a node. A cluster of several nodes never stopped.

**Fix.** A member of a cluster without keyspaces keeps its client port closed for three probe intervals, and stops if an older cluster of the same name probes it. Other seeds now excuse only the start that founded the cluster.

A model-run test of that fix found that members that are down were probed only in turn, so that three emptied seeds could outlast the wait. Each such neighbour is now probed in every interval.

**Superseded** by [explicit founding](../../design/explicit-founding.md), which closes the cases below and deletes this fix and its tests.

**What this fix could not cover.** While it is cut off, the node has the same empty disk, options and messages as a first start, which must found a cluster. Only an explicit option for
founding could separate them, and that would break every documented first start. The marker in memory cannot either: a reboot erases it, and an operator who
empties the directories to begin again leaves the same one. Two or three seeds make the case rare.
A second cluster with several nodes and a keyspace is only warned of, since the older one [may be a leftover](old-cluster-stops-founder.md).

**Cost.** A node starts up to 3 s later until its cluster has a keyspace. A leftover node of an older cluster stops the nodes of such a cluster that it probes.

**Tests.** `TuttiServerTest.opensNoClientPortAsSecondClusterThatFirstOneCanReach`, `MembershipTest.stopsFounderOfSecondClusterThatRestartsWithSeedOfFirstOne`, `stopsEverySeedAfterAllHaveLostTheirDisks` and `stopsEverySeedThatWasDownWithinOneProbeInterval`.
