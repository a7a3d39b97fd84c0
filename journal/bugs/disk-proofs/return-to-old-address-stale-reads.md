# A node that returned to its former machine served stale reads

**Found by** a model-run test of ring changes, on real processes.

**Symptom.** A node had run as a copy at a new address, and was then started on its former directory. Of 1,000 QUORUM reads, 85
missed an update and 78 returned a deleted row, although a reachable peer had seen the copy's later position.

**Cause.** Peers kept witnesses by endpoint, so an address change erased them. The marker of the former address still named the
directory's last start, and alone proved it.

**Fix.** Witnesses belong to a disk id and a shard, and follow the address. A round names its sender's disk, so a peer whose epoch
has that disk elsewhere returns the witness too. A process that finds its disk recorded at another address notes that in the
marker, which then proves nothing.

**Limits.** A range with one copy has no witness but the rack.

**Cost.** None.

**Test.** `RoundTest.keepsWitnessOfPeerThatChangesItsAddress` and `detectsRollbackByWitnessOfPeerThatHasDiskAtAnotherAddress`;
`AddressChangeTest.provesNothingByMarkerOfFormerAddress`.
