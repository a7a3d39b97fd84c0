# A copy of a node and its original formed two quorums

**Found by** a model-run test of ring changes, on real processes.

**Symptom.** Two of five nodes were cut off, and a copy of one's directory was started at a new address. The copy and the third
replica acknowledged QUORUM writes, and the original and its peer then missed 300 of 600 of them.

**Cause.** Silence at the old address counted as proof that no original runs. Being a copy delayed only reads, and the new version
of a range fences nothing until the peers have adopted it.

**Fix.** A copied directory acknowledges writes of a range only once that is ready, which takes a pull from every peer at the new
version. The original then has no quorum. The state follows from the boot history, so a restart does not end it. A block-level
clone is not recognized as a copy, but has no marker at its new address and so needs all peers as well, unless
`trust_timed_disk_proofs` is on.

**Limits.** A range with one copy has no peer that could fence the original.

**Cost.** After a copy of its files, at any address, a node acknowledges no write for about 4 s, or until an absent replica
returns or `trust-disk` is run.

**Test.** `AddressChangeTest.acknowledgesNoWriteAtCopyWhileOriginalHasQuorum`.
