# No peer could vouch for a disk at a new address

**Found by** a model-run test of ring changes, on real processes.

**Symptom.** With one node down, another one restarted with its intact disk at a new address. Half of the QUORUM reads failed for
as long as the first was away.

**Cause.** The address change erased every peer's witness of the disk, as in [the return to an old
address](return-to-old-address-stale-reads.md).

**Fix.** The same: witnesses follow the disk. Vouchers count only with `trust_timed_disk_proofs`; by default such a node waits for
all peers.

**Cost.** None.

**Test.** `RoundTest.keepsWitnessOfPeerThatChangesItsAddress`.
