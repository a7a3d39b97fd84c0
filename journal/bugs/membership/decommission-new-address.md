# `decommission` succeeded while the node still held its ranges

**Found by** a model-run test of the commands.

**Symptom.** A leaving node restarted at a new address, as a rescheduled container does. The command printed "has left the cluster" and exited with 0 after 8 of 1,366 ranges.
At factor 1, switching the node off then made a third of the rows unreadable.

**Cause.** `DepartureCommand` followed the node by its address, and took an absent address for a completed departure.

**Fix.** The status has each member's host id, which a new address or a replacement keeps, and the command follows that. A node of b18cc03 reports none, so the address
counts during an upgrade, in which no address may change. No other command waits for a member to disappear.

**Cost.** None.

**Tests.** `DecommissionCommandTest.waitsForNodeThatRestartsAtNewAddress` and `failsIfNodeIsCancelledAtNewAddress`; `MemberStatusTest` for the status of b18cc03.
