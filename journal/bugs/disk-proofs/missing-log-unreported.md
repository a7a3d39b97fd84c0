# A log that was missing before the first flush was not reported

**Found by** a model-run test of replication, on real nodes.

**How it showed.** A node with the only copy of 200 rows lost `log/*.wal` before its first flush, and rebooted. It reported no damage, and reads at
ALL returned no row.

**Cause.** Recovery required the segment at the replay position only once that position had moved. Before that, a missing log looked like one that
was never created. The upgrade from format version 1 opened the same window on a node with data. A last frame whose end lay in a missing segment
passed for a torn one too.

**Fix.** Recovery creates the first segment itself and then sets `isLogCreated` in each manifest, before any write is admitted. The component is
absent in earlier manifests, and is added at the next start if replay still begins at the first position. A frame with a valid header now requires
the segment in which it ends.

**Cost.** The first start writes one segment before it opens, and needs the space for it.

**Test.** `DamageTest.reportsLogThatIsMissingBeforeTheFirstFlush` and `reportsMissingSegmentInWhichTheLastFrameEnds`.
