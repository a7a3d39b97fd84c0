# Purged deletes returned from an old disk whose peers had been exchanged

**Found by** a model-run test of ring changes, on real processes.

**Symptom.** A node was down while both of its peers were replaced by joins and decommissions. It returned with an image from before some deletes, whose tombstones had been purged.
All 200 deleted rows came back at QUORUM and ALL, and the audit spread them. If the marker revealed the rollback, 175 still did.

**Cause.** A fill inherited its source's purges, but not its range watermark, which cannot advance while a replica is down. No peer's watermark was then ahead of the old disk,
so it was not rebuilt, or discarded too little.

**Fix.** A filling or rebuilding copy adopts its peers' watermarks, up to its own complete stamp, and logs them with the end of the fill. An adopted watermark permits no purge,
since the peer may have reached it under a longer grace period.

**Cost.** None.

**Test.** `OldDiskAfterRingChangeTest.keepsPurgedDeletesAfterAllPeersWereExchanged`.
