# Testing founding, the sole acceptor and the overrides

Model-made, by a tester who wrote none of the code. Every find was shown on real processes.

## Finds

| Find | Count | Result |
|---|---|---|
| A cluster of two admitted a joiner that the second member could not store. The joiner's replacement skipped `AdmissionBarrier`, and an old image of the acceptor later served the old ring | 35 of 35 QUORUM reads were stale, in one run | Fixed: the replacement of an `ADMITTED` node waits too |
| A node of 052ba24f ignored the options. It gave up rows for `--not-restored`, and forced an epoch for the `recover-metadata` that should only list the risk. Both commands reported a failure | 9 of 1,500 rows, in one run | Fixed: the commands use paths that such a node lacks |
| `--not-restored` confirmed a directory that the node knew to be a copy, and recorded no loss | A stale QUORUM read in 2 of 2 runs | Fixed. The fix showed that a shard added by resharding counted as a copy; it now inherits the file identity |
| `--not-restored` after damage to all of the log from a write onward, while its other holder was down | A stale QUORUM read in one run. Damage to one byte was detected, since later frames were intact | No design can tell it from an interrupted write. The runbook had promised no risk, and [the guarantees](../../docs/reference/guarantees.md#old-disks) now state it. [Narrowed later](../bugs/disk-proofs/damaged-log-end.md) |
| An acceptor that cannot store metadata counts as live. The first epoch after `recover-metadata` selects it and the lost one again, and a second recovery is refused | One run, with `cluster/` on a full volume of its own | [Fixed later](../bugs/membership/acceptors-that-cannot-vote.md). No data was lost. Recording pending losses in the forced epoch did not help, because `AcceptorMaintenance` proposes that epoch anyway |

## What held

- A first secure cluster by the documented steps, also with a late seed and a request to a node that is no seed.
- `found` on wiped seeds is refused while a member of either release reaches them. It founds a second cluster while that member is paused, as documented.
- A wiped sole seed of 052ba24f still stops beside upgraded members.
- Two runs of QUORUM load, before and after the fixes, while two nodes grew to four. There were 27 kills, pauses, partitions and double reboots, with `--not-restored` and `found`.
  None of 51,959 successful requests missed an acknowledged write or went backwards.
- The removal of each of the four new safeguards fails its scenario.

## The changed tests

| Test | Verdict |
|---|---|
| The seven tests of stopping a second cluster | `FoundingTest` is stricter by default, since no second cluster serves at all. With `cluster.auto_found`, nothing stops one any more |
| `SoleAcceptorTest`, `OverrideTest` | As strict, except that they assert the documented limits where the former tests were expected failures |
| `takesNoStaleEpochThatNamesItTheOnlyAcceptor`, `endsNoRebuildOfEmptyCopyWhilePeerHasOldRows` | As strict. Only their setup changed, as the new rules require |
| `confirmsNoEpochBelowThatOfMarkerAsOnlyAcceptor`, `selectsNoFullNodeAsOnlyAcceptorOfRecovery` | Stricter |
| `MoveProgressTest` | Weakened: a pause hid that a transfer which ends before the first tick was never reported. The test is restored, and a new epoch now starts the report |

## Leads not followed

- A full node that refused statements could serve by the old schema after a reboot and a true `--not-restored`. That was later [reproduced beside an old disk, and fixed](../bugs/disk-faults/full-node-forgets-truncate.md#after-a-reboot-and---not-restored).
- `tutti status` suggested `--not-restored` for a copied directory. It now names `--accept-data-loss`; see `OverrideTest`.
- A second cluster shows only in the logs, and not in `tutti status`.
