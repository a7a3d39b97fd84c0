# An old disk image passed the timed proofs

**Found by** the simulator (seeds 33092173, 42005423 and 44032334 on earlier commits), and repeated on real processes by a model-run test of replication.

**Symptom.** Nodes 3 and 1 were killed, and node 1's disk was imaged. Nodes 1 and 2 took 100 updates and deletes at QUORUM. Node 1 was
restored across a reboot and started beside node 3: all 100 QUORUM reads were wrong. Such a disk also acted by a lost schema or lost rights, admitted
writes under a lost ring change that its rebuild then discarded, and after a minute voted again on an epoch. A power loss during the start
erased the marker that would have revealed the restore, with the same result.

**Cause.** A peer vouched for any disk that ended within 5 s of its last witness, although it had been down and could know of no later start. Writes
needed only one peer's seal, and votes only a minute's wait.

**Why no rule can be exact.** Run A: node 3 stops, node 1 stops, and both return from a power loss. Run B is the same, except that node 1 runs in between, takes writes
with node 2, and is restored to its image. The disks and memories of nodes 1 and 3 are equal in both. Whatever answers in A answers wrongly in B.

**Fix.** A restarted disk stores writes, answers and votes only once all peers have logged its start (`ReplicaLinks.isStartRecordedByAllPeers`; reads also need
the pulls), or by the marker of this boot. `trust_timed_disk_proofs` keeps the voucher, the single peer's seal and the acceptors' third rule. It is off,
because run B breaks the promises; it suits operators who never restore an image. Peers count while they are unconfirmed themselves, so a cluster whose nodes all return needs no operator.
A fill on such a disk still needs only the acceptors and one seal, because no quorum relies on it alone.

**Cost.**

- After a reboot with another replica away, the node's ranges have no quorum until that replica returns or `tutti trust-disk`. Two racks that return from a power loss
  used to serve after 13 to 16 s, and now wait for the third. [Excluding the absent replica](../../design/replica-exclusion.md) has since removed the first of these costs for six nodes or more.
- A rebuild, a copied directory and a new shard count already needed every peer. Now each reboot does, so "one replica recovers while another is down" is far more common.
- Schema, role and ring changes already waited after a reboot of most acceptors with a rack missing. Now one rebooted acceptor of three, with another down, is enough; that used to end after 60 s.
- With two copies, a reboot also waits for the acceptors to confirm the epoch, which a voucher used to replace.
- A rebooted node stores writes about one tick later than before. A round has one more flag.

**Tests.** `DiskProofTest` (`refusesBlockLevelImageFromJustAfterLastContactAcrossRebootByDefault`, `refusesImageWhoseMarkerIsErasedByPowerLossDuringItsStartByDefault`,
`neverVotesWithRebootedImageBesideRunningAcceptorByDefault`), `LostEpochTest`, `RolledBackSealTest` (`admitsNoWriteBelowPairWatermarkOfLostStartByDefault`,
`admitsNoWriteWithConfirmedEpochUntilAllPeersHaveRecordedTheStart`),
`RoundTest.admitsWritesAfterRestartOnlyOncePeerHasLoggedTheStart`, and `RestartRecoveryTest` for what must recover by itself. The simulator's profiles `MIXED` and `OLD_DISKS` excuse no old disk.
