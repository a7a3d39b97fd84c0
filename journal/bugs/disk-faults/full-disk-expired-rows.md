# Full disks never freed expired rows once a replica had missed a write

**Found by** a model-run test of storage on three real nodes with small volumes.

**How it showed.** All rows had expired and passed their grace period, yet the disks stayed full and every insert failed.

**Cause.** A full replica refused repair, so the watermark stopped on all replicas. An expired cell was kept until its expiry was a grace
period below that watermark.

**Fix.** Expiry is judged by the expiry horizon: the lower of the shard's seal and the wall time, minus the grace period. Below it, a cell
is purged like a tombstone, by its stamp and timestamp. While the watermark forbids that, compaction empties its value. The cell keeps
its timestamp, [but not its expiry](../replication/emptied-cell-revived.md), so it still hides older values on a replica that missed it. File summaries count the remaining values, so a
file is not rewritten for them twice. The audit leaves such cells out, and a [full replica accepts them](full-disk-missed-deletes.md).

**Rejected.** Turning the cell into a tombstone, which would beat a live cell with an equal timestamp and a later expiry.

**Cost.** One more pass over each compacted row's atoms. Keys and headers stay until the watermark advances. While only one replica has
emptied a value, a repair may copy it back, expired.

**Tests.** `FullDiskRecoveryTest.dropsExpiredValue...` and `purgesExpiredCell...`; `StorageFaultTest.dropsExpiredValue...`.
