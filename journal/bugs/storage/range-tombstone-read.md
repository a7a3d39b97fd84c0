# One SELECT behind many range tombstones stopped every replica

**Found by** a model-run test of limits, on three real nodes.

**How it showed.** After 220,000 range deletes with keys of 1,000 bytes in one partition had been repaired, `SELECT ... LIMIT 1` ended all three
replicas with `OutOfMemoryError`.

**Cause.** The limit counted only what goes into the result. A repaired tombstone is omitted from it, but kept in memory to shadow rows. A listing
ignored the limit altogether.

**Fix.** A read counts the tombstones that it keeps, and is refused above the limit of a result for that heap, which is at least 32 MiB. It no longer
keeps hashed tombstones outside its slices, and its reservation follows their bytes. A listing returns a partition without rows once its header
exceeds 256 KiB, so that a bounded read takes over. Reading through windows, as compaction does, would avoid the refusal, but it rereads all
tombstones for each window and has no reversed form.

**Cost.** A read whose slices overlap more range tombstones than that failed with `Invalid`, until [a later fix](range-tombstones-unreadable.md).

**Test.** `ManyRangeTombstonesTest.readsRowsUnderMoreRangeTombstonesThanItMayKeep`.
