# A full node could not confirm its disk after a reboot

**Found by** a model-run test of full disks on real nodes.

**Symptom.** Two nodes were added to relieve a full one that had been rebooted, and their joins stalled for good. With two such nodes of three, 286 of 300 QUORUM reads got `Unavailable`.

**Cause.** A rebooted replica is confirmed by pulling all its peers, which a full disk refuses. A fill needed every departing replica to be confirmed, so the ranges never left.

**Fix.** A fill is also complete once it has pulled *all* current replicas, all but one of them whole and checked by their peers' witnesses.
That is the evidence that would have confirmed them, or rebuilt the one that lost data.
`tutti status` names the full disk and the remedies.

**Reads.** Two full replicas still served no QUORUM read. Neither can store what the third holds, and that may include writes that its disk acknowledged and lost.
But a read needs the proof only for its own partition. So when too few replicas are ready and all are alive, the coordinator asks all of them, and
an unconfirmed one answers that. The merge then has what the proof by all peers would have pulled. The replica must pass every other part of that proof:
all peers have checked its log position and its watermark, the acceptors have confirmed its epoch, and its directory is no copy.
Its acknowledgements count by then, so it also counts as a holder of the result, and joins read repairs.

On three real nodes, two were restarted without their markers and with a reserve above the disk's size, after missing 20,000 writes. All 300 earlier rows were read at QUORUM through two coordinators.

**Rejected.** A status by which the replica offers such an answer would spare the second attempt of a read that is bound to fail. It needs a feature gate, whereas 052ba24f ignores the flag.

**Cost.** Such a read takes a second round trip. A read that two replicas refuse for another reason is refused twice before it fails.
As on any full disk, a read fails if it needs a repair that no second replica can store.

**Tests.** `FullDiskTest.movesRangesAwayFromRebootedNodeThatCannotPull`, `ReadOfAllReplicasTest`.
