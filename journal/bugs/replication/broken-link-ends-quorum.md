# A broken link between the two live replicas stopped increments and conditional statements

**Found by** a model-run test of the fixes for hung disks, on real nodes.

**Symptom.** One replica was dead, and the other two had no link. At a coordinator that reached both, increments and conditional statements got `Unavailable`.

**Cause.** Those statements are forwarded to a replica, and neither reached a quorum.

**Fix.** [Shards send through a third node](../../design/relayed-messages.md) where a quorum needs a broken link. The two replicas then serve their own clients too, and repair each other.

**Cost.** One volatile read and one call per message, which was not measured. While a node is unreachable, each node that shares ranges with it pings the other replicas of those once a second.

**Test.** `SustainedFaultTest.servesCoordinatorThatAloneConnectsTwoLiveReplicas`.
