# Three faults of the survey of logged batches

All came with [the survey](../../design/batch-purge-survey.md).

## A restart forgot a promise

**Found by** a model-run test on real nodes. A grace period was raised, a coordinator restarted, and it logged backdated batches that an outage then left partial: 15 of 60.

**Cause.** A shard kept its promise only in memory, and assumed that its next process would refuse at least as much. That is false after a raised period, while the replicas still hold the old release.

**Fix.** A change of the period records the batches' limit in `GracePolicy`, as it does for ordinary writes.

**Option that lost.** Voiding the releases at each change of a table needs no stored field, but a replica that learns of the change late would still use them.

**Cost.** `import_mode` admits no older logged batches than the table did when it was set. Set in the second half of a table's first grace period, it used to admit all. The manual says so.

**Test.** `LoggedBatchTest.refusesAfterARestartWhatTheGracePeriodRefusedBeforeItWasRaised`.

## A long request timeout stopped purging for good

**Found by** three scenarios of conditional writes, whose timeout is 30 s.

**Cause.** A release becomes usable one write window after it arrives. A shard kept the latest 64, which is 32 s with a short grace period, so it dropped each one before its time.

**Fix.** A shard drops its oldest release only once the next is usable. Until then it ignores new ones. **Cost:** none.

**Test.** `PurgeRulesTest.keepsAReleaseThatItNeedsHoweverManyFollow`.

## An open batch kept a full disk full

**Found by** a model-run test on real nodes. Two minutes after all rows had expired, the node still refused writes. Filling three nodes with logged batches did the same, without a fault.

**Cause.** A full disk refused the replay, the open batch stopped the survey, and without a release nothing was purged.

**Fix.** A replay is admitted from the disk's reserve. A full disk refuses new batches before they are logged, so only the open ones use it.

**Not tried.** Holding back only the tables that an open entry writes would also make a stuck batch cheaper elsewhere.

**Cost.** A large backlog takes reserve that deletes would have had.

**Test.** `LoggedBatchTest.finishesABatchOnFullDisks`.
