# A starting node replicated with another cluster

**Found by** a model-run test of ring changes, on real processes.

**Symptom.** Two clusters had used the same addresses, and the machines returned to the first one's directories one at a time. All
nodes reported a rollback and rebuilt, and afterwards the cluster served up to 597 rows of the other one.

**Cause.** The network learned the cluster id only after the shards had run their first rounds, and a handshake with an empty id
was accepted by anyone.

**Fix.** `DataNode` announces the id before any shard starts. Until then the network neither opens nor accepts a shard's
connection. Two shards must both state the same id, which the connecting side checks too. Two control loops still check it per
message.

**Cost.** A b18cc03 node that starts beside upgraded ones is refused until its shards have started, so its peers check its disk a
few seconds later.

**Test.** `InternodeNetworkTest.connectsNoShardWhileEitherNodeLacksClusterId` and `refusesShardThatStatesNoClusterId`.
