# A hung backup mount stopped a node's reads

**Found by** a model-run test with a stopped FUSE mount under a real node.

**Symptom.** During `restore --concurrency 40` on a node with one shard, a scan of a live table, a schema change and `tutti compact` timed out until
the mount answered again. Repeated snapshots and restores add up to the same, since each leaves its blocked threads behind.

**Cause.** Snapshots' directories were read on the 32 threads per shard that also read the node's own files and apply metadata changes.

**Fix.** Those reads have a pool of their own, `WorkClass.BACKUP`. A snapshot's copy already held only one background thread per shard; in the same test, and with
`ulimit -n 320` and 61 files, it disturbed nothing.

**Cost.** Up to 32 more threads per shard during a restore. The restore itself still waits up to 30 minutes per attempt for such a mount.

**Test.** `SnapshotTest.nodeServesWhileRestoreIsBlockedOnTheSnapshotsFiles`.
