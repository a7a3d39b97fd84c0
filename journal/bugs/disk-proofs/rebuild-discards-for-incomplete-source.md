# A rebuild discarded intact rows for a source that lacked them

**Found by** two model-run tests, on real processes, in three forms.

**How it showed.** Two replicas were damaged in different rows, and 8 to 17 rows were lost that one of them had intact.

| Form | Cause |
|---|---|
| The third replica was dead | `SourceVerifier` counted it as a second source, and so did not check the first |
| `trust-disk --all` reached one node later than the other | The overridden replica was whole, and hid its damaged blocks from the check |
| The repair after the override found a further damaged block | The same |

A scenario then showed a fourth form: a sole source was damaged after its check, when the other copy was already gone.

**Fix.** A replica discards its old rows only for a source that is known to have them all. It stages the whole snapshot of a sole source first, and checks one of several sources.
An overridden replica is no such source until it has merged its peers' rows. [The design](../../design/keeping-the-last-copy.md) has the options.

**Cost.** A rebuild after damage or a rollback reads one of several sources twice. Its peers cannot pull it until the first reading has ended, so a peer's reboot waits that long for its proof.
A sole source is now read once instead of twice, but each batch of its ranges needs space for both copies, and a flush.
Once a table has outlived its grace period, each damaged replica needs its own `trust-disk`, or a replacement.

**Tests.** `IncompleteSourceTest`.

## Both sources failed after the check

**Found by** a review of that fix. A scenario with three replicas lost a row when both sources were damaged in it after the discard.

**Cause.** With several sources a replica always discarded early, in case a peer would reboot and need to pull it.

**Fix.** It stages the snapshot as beside a sole source. Only while a peer waits for its proof does it check a source and discard early.

**Cost.** Every rebuild after damage or a rollback needs space for both copies of a batch of ranges, and a flush for each batch. It reads its source once instead of twice.
A peer that reboots at any time of the rebuild waits for a check of the remaining ranges. Neither effect was measured.

**Limits.** A discarded row is still lost if all sources fail before the snapshot, and a peer has rebooted, the disk had no space for staging, or the node crashed between the discard and the commit.

**Tests.** `IncompleteSourceTest.keepsRowsIfBothSourcesAreDamagedDuringRebuild`. `keepsRowsIfBothSourcesAreDamagedAfterOneHasRebooted` is expected to fail.

## A compaction dropped the rows that were kept

**Found by** a model-run test of this fix: 8 of 1,000 rows were lost in 4 of 4 runs without a metadata majority, and in 1 of 8 with one.

**Cause.** A replica that kept its rows showed those beside its damaged block only once the metadata had recorded the accepted loss. It learns of the override earlier, through a round, and a compaction in between dropped the hidden partition.

**Fix.** An unmerged replica counts as an accepted loss for its storage engine, which salvages at once. **Cost:** none.

**Test.** `IncompleteSourceTest.keepsIntactRowsOfDamagedPartitionBeforeTheLossIsRecorded`.
