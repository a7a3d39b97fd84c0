# The old cells of an image withheld a restored node's new increments

**Found by** a model-run test on real processes, which lost 62 of 200 increments at ONE.

**How it showed.** A node was restored with its marker from before a join, and acknowledged increments by its old ring. Those of the [moved ranges](restored-node-discards-moved-ranges.md) were discarded seconds later, with a warning.

**Cause.** The receiver judged a partition of counters by its oldest cell. The image had cells above its watermark that were older than the write window, although the members had them already.
A cell from before the grace period had the same effect without a move.

**Fix.** All cells of a statement have one writer id, and a restored node has a new one. So `LateCounterRows` judges the cells of each writer separately.
Those of a writer that has changed only one counter of the partition are written at any age within the grace period, since a fold that covers them splits no statement.

**Cost.** Two more passes over such a partition during a handover, which were not timed. The partition is still logged as withheld in part, even if the members have every omitted cell.

**Tests.** `RestoredWritesTest.keepsOldIncrementsOfRangeThatHasMovedSinceTheImage`, `keepsRecentIncrementsBesideCellsFromBeforeTheGracePeriod` and `LateCounterRowsTest`.

## What remains

In a moved range, increments are lost if their cell is older than the write window and a fold covers it. So are all those of a writer that has such an old cell and has changed several counters of the partition.
A partition that needs slices, or whose node has been decommissioned, is still judged by its oldest cell. `keepsOldIncrementsOfSeveralCountersInRangeThatHasMovedSinceTheImage` is expected to fail.

These options were rejected by reasoning, and not built:

| Option | Objection |
|---|---|
| Write every old cell | A fold of one counter would leave a part of a statement for good |
| Read the partition first, and write the cells that no fold covers | It saves most of them, but a fold between the read and the write still splits a statement. It would have to run as a round of every writer |
| Record a `HandoverPeriod` for each move | It stops folds for a day after every move, and an image can be restored later than that |
| Add the cell's sum as a new increment | A fold's total does not say whether it contains the cell |
