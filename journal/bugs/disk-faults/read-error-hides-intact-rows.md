# One unreadable sector made an only copy drop intact blocks

**Found by** a model-run test of replication, with injected read errors on a real node.

**How it showed.** One sector of a sorted file failed with EIO. After 29 damage reports and overrides, 233 rows were gone, most of them far from the
sector. After a transient error, 9 rows of a block that never failed were gone.

**Cause.** A scan reads up to 32 blocks at once and charged an error to the first. That block was recorded in the manifest without a second read, and
the next scan blamed the next one.

**Fix.** After an error the block is read by itself, sector by sector with three attempts each (`SalvagingReader`), and its checksum decides. `tutti
trust-disk` reads recorded blocks once more and serves those that are intact. So that this undoes no delete, a hidden partition counts as present
when compaction asks whether a tombstone may be purged; records of earlier releases lack that protection and stay hidden. [Compaction waits](compaction-drops-readable-block.md) until then.

**Cost.** Tombstones of the partitions of a damaged block stay until that block is compacted away.

**Test.** `DamageTest.reportsNothingAfterOneFailedRead` and `hidesOnlyTheBlocksOfAnUnreadableSectorAndRecoversThem`.
