# A restore wrote half of a batch that was not finished

**Found by** a model-run test on real nodes.

**How it showed.** The entries of 40 batches had reached one of two replicas. A snapshot was taken 40 s later. In its restore, 24 to 32 batches had a row in the table with the default grace period, and none in that with 30 s.

**Cause.** A restore skipped each saved mutation at or below its part's timestamp floor, as one that the part had already. That floor follows the clock, so it also passed unfinished batches.

**Fix.** A restore uses the part's replay floor, which [stays below every unfinished batch](../../design/batch-purge-survey.md#snapshots). A snapshot of an earlier release has only the old floor, and is restored as before.

**Cost.** One more number per table in a part.

**Test.** `BatchSnapshotTest.restoresAnOpenBatchWhole`. `restoresNoRowWhoseDeletionALaterCaptureHasPurged` covers the other direction.
