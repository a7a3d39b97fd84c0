# Statements kept going to the one replica that reached no quorum

**Found by** a model-run test on real processes.

**How it showed.** With two links of one node cut, conditional writes, `SERIAL` reads and increments on a sixth of the partitions got `Unavailable`, through a node that reached all replicas.

**Cause.** The coordinator chose the replica by the token, and passed its refusal to the client.

**Fix.** After `Unavailable`, which has had no effect, the coordinator tries the next replica if it sees a live quorum itself. A first version also waited for unresponsive replicas, which turned a prompt refusal into a timeout.

**Cost.** One more hop per statement during such a fault.

**Test.** `ConditionalAvailabilityTest.turnsToNextReplicaIfFirstReachesNoQuorum`.
