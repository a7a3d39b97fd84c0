# A node with damaged metadata took a stale seed's epoch, and deleted ranges

**Found by** a model-run test of ring changes, on real processes.

**Symptom.** Both copies in a node's `cluster/metadata` were damaged, and the only running seed had missed a decommission. The node lost 71 and 116 of 400 rows that had one copy.

**Cause.** The seed sent its own epoch, by which the node did not own the ranges that it had gained, so it discarded them.

**Fix.** A seed answers a disk that has lost its metadata only once enough other acceptors to intersect every majority report no later epoch.
That also keeps a stale seed from telling a recent member to empty its directory.

**Cost.** Such a node does not start while too few of the other acceptors answer: it needs two of three, or three of five. That [blocked two cases needlessly](lost-metadata-not-supplied.md).

**Test.** `OldDiskAfterRingChangeTest.keepsRangesWhenDamagedMetadataIsFetchedBesideStaleSeed`.
