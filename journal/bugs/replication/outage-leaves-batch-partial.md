# An outage left logged batches partial for good

**Found by** model-run tests on real nodes. The manual stated it as a limit.

**How it showed.** After a partition of 40 s, 27 of 200 batches were only in the table with the longer grace period, although they were answered with the write type `BATCH`.
In a second case, a coordinator stored the mark `STARTED` only on its own replica and returned after 24 s. The mark outranked the abandonment, and 20 of 20 batches were partial.

**Cause.** Purging ignored unfinished entries, so a replay was refused once its timestamp was a grace period old.

**Fix.** [Purging waits for the entries](../../design/batch-purge-survey.md), and a replay may have any age. No entry is marked or abandoned any more.

**Cost.** A member that is absent for half a table's grace period stops that table's purging in all ranges. With a grace period under a minute, tombstones are purged some seconds later. Ordinary requests do no further work.
The protocol has a new call, a flag on replayed writes, a new state of an entry, and a second floor in the stored closed timestamp.

On real nodes, the two cases now leave 0 of 200 and 0 of 60 batches partial.

**Tests.** `LoggedBatchTest.finishesABatchAfterAnOutageOfTwoGracePeriodsAndARestart` and `keepsABatchAtomicWhenItsCoordinatorReturnsLate`, `BatchPurgeTest` and `BatchUpgradeTest`.
The simulator's `BatchWorkload` no longer accepts a partial batch that is reported.
