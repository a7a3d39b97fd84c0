# A table with `gc_grace_seconds = 0` failed every snapshot on slow disks

**Found by** a model-run test on real nodes, with each `fsync` delayed by 400 ms.

**How it showed.** Every capture failed with `range=0 may be purged above minStamp=...`, and the snapshot with `no replica can save range 0`.

**Cause.** The cut's check used the table option, but purging uses the grace period, which is at least `cluster.min_grace`. With 0, the check failed whenever the watermark passed the start of the cut during the flush.

**Fix.** The check uses the grace period. It costs nothing.

**Test.** `SnapshotConsistencyTest.capturesTableWithZeroGraceAlthoughWatermarkPassesCut`.
