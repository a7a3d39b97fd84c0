# A keyspace that was created during a decommission had dead joiners as replicas

**Found by** a model-run test of ring changes, on real processes.

**Symptom.** Three joiners had died, and a node was leaving. In a keyspace created then, 96 of 200 QUORUM writes got `Unavailable`. Cancelling the joins did not help,
and `remove-node` refused to give up a joiner that had never stored a row.

**Cause.** `RingReconciler` made joiners learners of a new range only if the settled ring had enough replicas for it, all of them `NORMAL`. Otherwise the target became current at once.
A removal, or a factor above that of every other keyspace, had the same effect.

**Fix.** `InitialReplicaSelector` keeps the settled replicas that stay, and fills the other slots with nodes that are not joining. It prefers live nodes, then unused racks, then those of the target,
then those that stay. Planning a second ring without the joiners would balance better, but every node would compute it on its control loop, for ranges that are empty and about to move.
Nodes replay this step, so it takes effect with protocol version 6.

**Cost.** A leaving node can get ranges of the new keyspace, and hands them over like its others. If fewer nodes than the factor can be chosen, the joiners are still replicas from the start,
like in any cluster that is smaller than the factor.

**Test.** `RingChangeTest.makesJoinersLearnersOfKeyspaceCreatedBesideDepartureOrWithHigherFactor`.
