# A full node could not confirm its disk after a reboot

**Found by** a model-run test of full disks on real nodes.

**Symptom.** Two nodes were added to relieve a full one that had been rebooted, and their joins stalled for good. With two such nodes of three, 286 of 300 QUORUM reads got `Unavailable`.

**Cause.** A rebooted replica is confirmed by pulling all its peers, which a full disk refuses. A fill needed every departing replica to be confirmed, so the ranges never left.

**Fix.** A fill is also complete once it has pulled *all* current replicas, all but one of them whole and checked by their peers' witnesses.
That is the evidence that would have confirmed them, or rebuilt the one that lost data.
`tutti status` names the full disk and the remedies.

**What remains.** Two full replicas serve no QUORUM read until they get space, their ranges move, or `tutti trust-disk` runs. Neither can store what the third holds, and that may
include writes that its disk acknowledged and lost. Reading all three replicas would be exact, but needs a further kind of read, and a repair onto unconfirmed copies. It was not tried.

**Tests.** `FullDiskTest.movesRangesAwayFromRebootedNodeThatCannotPull`. `DiskProofKnownIssuesTest.readsAtQuorumAfterRebootOfTwoFullReplicas` shows what remains.
