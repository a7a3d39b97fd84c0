# A handover showed a part of a batch with mixed timestamps

**Found by** a model-run test of the fix that [divides a partition](handover-withholds-whole-partitions.md), which had caused it.

**Symptom.** A batch wrote one cell with an old `USING TIMESTAMP` and one with a recent timestamp. A slightly newer write had superseded the first. The members got only the second cell.

**Cause.** Storage keeps no trace of a superseded atom, so the rest of the batch looked like a plain write above the cut.

**Fix.** A write with mixed timestamps [gets a reserved HLC time](../../design/dividing-a-handover.md#writes-with-mixed-timestamps). A partition with a withheld write is cut above all such writes.

**Cost.** Such a write takes a second pass over its atoms. If older writes of its partition are withheld, it is withheld too. A plain write takes two more comparisons.

**Tests.** `HandoverTest.handsOverNoPartOfBatchWhoseBackdatedCellWasSuperseded`, `handsOverOnlyWritesAboveBatchWhoseBackdatedCellIsSupersededLater`.
