# An emptied cell read as a zero-length value after the clocks stepped back

**Found by** a model's reading of the fix for [expired rows on full disks](../disk-faults/full-disk-expired-rows.md), which caused it. No release had it.

**How it showed.** A grace period after its expiry, compaction empties a cell's value. If the clocks then stepped back past that expiry, the cell was live
again, with a value that nobody had written.

**Cause.** The emptied cell kept its expiry.

**Fix.** Its expiry becomes `Atoms.EARLIEST_EXPIRY`, one second after the Unix epoch. The same holds for row markers and set elements, so that no row returns
without its values. The format is unchanged. At an equal timestamp the cell still beats a plain one, and loses to a replica's original and to a later expiry.

**Cost.** It now also loses to a cell with an equal timestamp and an earlier expiry, which has expired too.

**Test.** `FullDiskRecoveryTest.keepsEmptiedCellDeadIfClocksStepBack`.
