# A delayed TRUNCATE deleted the later writes of a decommissioned node

**Found by** the simulator's `OrderingWorkload`, once in tens of thousands of seeds.

**How it showed.** A node was decommissioned, a table was created, and the node coordinated a write to it while its clients drained.
A `DROP` of a column with an earlier timestamp then arrived, and was applied.

**Cause.** The survey of writes asks the members. For a node that has left, it assumed that the writes ended with the departure.

**Options.**

| Option | Why not, or why |
|---|---|
| The node refuses writes once it has left | gocql does not retry by default, so a decommission would fail requests |
| The node drains before it leaves | The epoch that ends the last move also ends the membership, and a cancelled decommission would have to reopen the port |
| Assume writes for the whole drain timeout | The node may learn of its departure arbitrarily late |
| Use the replicas' highest timestamp per coordinator | Traffic to any table would refuse a `TRUNCATE` of another |
| Replicas keep the highest timestamp of non-members per table (chosen) | The node has no replica, so every one of its writes passes a member |

A replica refuses such a write while an intent is open, because the node may not have that epoch.

**Test.** `StatementOrderTest.keepsLaterWriteOfDecommissionedCoordinator`.
