# A large response kept reading from an excluded replica

**Found by** a model's review of exclusion, and shown in a scenario. It was not run on real nodes.

**Cause.** The reads of a [large response](../../design/large-responses.md) are bound to the replicas that answered the first, until the replica set gets a new version.
An exclusion starts no version. So the response could go on with the excluded A and with B, and return an unacknowledged write that had reached only those two after C's covering pull.
If B then lost its disk, a later QUORUM read would miss that write. It needs a response that outlasts the 10 s before an exclusion.

**Fix.** A bound read fails unless its replicas are still a quorum. The statement then starts over.

**Leads of the same review that hold.**

| Lead | Why it is safe |
|---|---|
| A full disk imports only the deletions of a covering pull | The pull fails, so the replica is not covered. `isNotCoveredWhileDiskIsTooFullForPulledRows` |
| A covered replica cannot store the epoch that includes A again | The restarted replica asks the acceptors, not that peer. `isNotConfirmedByPeerWhoseFullDiskLacksInclusion` |
| A full disk cannot store the exclusion | It does not enforce it, so it covers nobody. By reading only |
| A power loss takes the mark, or its clearing by a rebuild | The mark follows its rows in the log, and the discard follows the clearing. By reading only |

**Test.** `ReplicaExclusionTest.failsBoundReadAfterExclusionOfOneOfItsReplicas`.
