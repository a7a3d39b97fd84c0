# A hung backup mount stopped a node's reads

**Found by** a model-run test with a stopped FUSE mount under a real node.

**Symptom.** During `restore --concurrency 40` on a node with one shard, a scan of a live table, a schema change and `tutti compact` timed out until
the mount answered again. Repeated snapshots and restores add up to the same, since each leaves its blocked threads behind.

**Cause.** Snapshots' directories were read on the 32 threads per shard that also read the node's own files and apply metadata changes.

**Fix.** Those reads have a pool of their own, `WorkClass.BACKUP`. A snapshot's copy already held only one background thread per shard; in the same test, and with
`ulimit -n 320` and 61 files, it disturbed nothing.

A second model-run test found that a read which hangs in the middle of a file also kept the memory that repair receives into, so a replica with large
rows did not catch up. Such a read now fails its request after 30 s, with those that wait for memory behind it, and the command turns to another node.

A third found that such a node drained on SIGTERM, but did not exit. A stop now waits neither for these threads nor for a snapshot's copy, which has a pool of its own.

**Cost.** Up to 32 more threads per shard during a restore. The buffers of an abandoned read are outside the memory budget until it ends. A request that
hangs while opening its files holds no reservation, and fails after 5 minutes, where the command used to wait for 30.

**Test.** `NodeThreadsTest`, `SnapshotTest.nodeServesWhileRestoreIsBlockedOnTheSnapshotsFiles`, `RestoreTest.releasesTheMemoryOfRepairWhileAReadHangs` and `failsRequestWhoseFilesDoNotOpen`.
