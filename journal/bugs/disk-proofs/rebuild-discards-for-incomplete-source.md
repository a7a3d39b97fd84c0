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

**Test.** `IncompleteSourceTest.keepsRowsIfBothSourcesAreDamagedDuringRebuild`.

## The same after a peer's reboot, or a crash

**Found by** a model's review of that fix.

**Cause.** A replica could not be pulled before its discard, so it discarded early for a rebooted peer. And the discard and the snapshot were two changes of the manifest, with a crash possible between them.

**Fix.** A pull never needed the discard, only that it gets no atom up to the discard's bound. The source now raises the scan's lower bound to that, and can be pulled as soon as its closed timestamp is safe.
`Ingest.commitReplacing` makes the two changes one.

**Cost.** A replica that has yet to discard admits no writes, so its peers' rounds differ and each opens a pull that is empty. A rebooted peer no longer waits for a check of the source. Neither was measured.

**Tests.** `keepsRowsIfBothSourcesAreDamagedAfterOneHasRebooted`, `confirmsRebootedPeerBeforeTheDiscard` and `hasRowsAtEveryMomentOfTheRebuild`.

## A compaction dropped the rows that were kept

**Found by** a model-run test of this fix: 8 of 1,000 rows were lost in 4 of 4 runs without a metadata majority, and in 1 of 8 with one.

**Cause.** A replica that kept its rows showed those beside its damaged block only once the metadata had recorded the accepted loss. It learns of the override earlier, through a round, and a compaction in between dropped the hidden partition.

**Fix.** An unmerged replica counts as an accepted loss for its storage engine, which salvages at once. **Cost:** none.

**Test.** `IncompleteSourceTest.keepsIntactRowsOfDamagedPartitionBeforeTheLossIsRecorded`.

## What remains

A disk without space for a second copy of one range still discards first, after a source has read all its rows. A row is lost if every other replica is then damaged in it before the snapshot.
Waiting for space instead was tried, by never marking a link as without staging space. The replica then never rebuilds, and `discardsFirstIfDiskHasNoSpaceForBothCopies` fails: it admits no
deletes and stops the watermark, so nothing frees space on any replica. A rebuild in place would need no space, but storage can hide only whole ranges, and not the rows that the source lacks.
`keepsRowsOfFullDiskIfBothSourcesAreDamagedAfterTheirCheck` is expected to fail.
