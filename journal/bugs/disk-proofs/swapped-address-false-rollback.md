# Swapped addresses made intact disks look rolled back

**Found by** a model-run test of ring changes, on real processes.

**Symptom.** Three nodes restarted with rotated addresses while a fourth was paused. When that one resumed, all three rebuilt, and
a quarter of the ranges had no source and no quorum.

**Cause.** The stale peer found a round's sender by its address, and returned the witness of the disk that used to be there.

**Fix.** A round names the disks of both ends. The responder looks the witness up by the sender's, and refuses a round for another
disk. Reports to the witnesses of the rack name their receiver too, since another node's empty answer had counted as a check.

**Cost.** Two more numbers per round. A b18cc03 peer omits and ignores them, so swap no addresses during an upgrade.

**Test.** `AddressChangeTest.rebuildsNothingWhenPeerHasNotLearnedOfSwappedAddresses`;
`RoundTest.refusesRoundForAnotherDiskAtItsAddress`.
