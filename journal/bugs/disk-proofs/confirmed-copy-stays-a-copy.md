# A confirmed copy of a directory could use no exclusion

**Found by** reading the code, and confirmed in the simulator.

**Symptom.** A node was moved by copying its data directory, and all peers confirmed it. When damage later started a rebuild beside an excluded rack, the range had no quorum until that rack returned.

**Cause.** `RollbackDetector` judged the copy by the confirmation that the start had recovered, so it stayed a copy until its next restart.

**Fix.** The mark ends once every range of the shard has pulled all its peers, and returns if that confirmation is withdrawn. The logged confirmation alone would not do, because it ignores ranges that are still rebuilding.

**Cost.** None.

**Test.** `ProvisionalSourceTest.rebuildsConfirmedCopyOfDirectoryBesideExcludedReplica`.
