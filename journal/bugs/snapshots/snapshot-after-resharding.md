# After two changes of `shards`, snapshots failed and deletes freed no space

**Found by** model-run tests of snapshots and of storage, on real processes.

**Symptom.** Every snapshot failed with two paths as its only message. On a full disk, deleting a table's rows freed nothing.

**Cause.** The second change links one file twice into a shard. A snapshot linked it twice under one name, and compaction counted
one link per shard, so it took the other for a snapshot's.

**Fix.** A part links and counts each name once, and `LinkedFiles` counts each shard's links.

**Cost.** None.

**Test.** `PartCopyTest.linksAndCountsFileOnceThatHasTwoEntries`, `LinkedFilesTest`.
