# Repeated pulls of one backlog exceed the simulator's limit

**Found by** the simulator: about one seed in 1,500 failed with `no progress`. The first that was examined is 72301543 on 43e0032d.

**How it showed.** The failing layouts have pages of 32 to 512 bytes, disk accesses of up to 20 ms, and thousands of rows per range.
One pull of a range then takes 40 to 290 s. In 72301543, `ProgressDeadline` ended the wait after 233 s. With a longer limit, for diagnosis
only, the cluster converged after 261 s. The four pulls of one range into one node received 6,103, 561, 82 and 0 rows.

## Cause

None of the examined seeds is a stall. A log of every link's state at the start of each pull showed four reasons for the number of passes:

| Reason | Example | Needed? |
|---|---|---|
| If all replicas lag, none has a complete HLC time to pass on. Each pulls every peer, one at a time | 80000123: one node pulled its three peers once each, in 123, 85 and 93 s. The limit was 307 s | Yes |
| A pair watermark proves nothing at a new version of the replica set, or if its source was rebuilding. If the source has imported rows since, the next pull starts at the complete HLC time again | 80004890: the second pass over range 2 followed the end of a bootstrap. 80003841: one source of range 0 was rebuilding | Yes, with the present import token |
| The scheduler ignored that one peer had become complete | 80003841: a node spent 100 s on an incomplete peer, while another was 293 s ahead | No |
| The scheduler preferred the least busy peer, even if it had just pulled that one | 72302881 on 43e0032d: one node pulled a peer twice before it had pulled the fourth | No |

The first guess was that the import token alone was at fault. It makes a repeated pull expensive, but does not cause one.

## The order of pulls

`PullScheduler.isPostponed` removes the last two reasons. Both of its rules apply only to backlogs:

1. If a peer's complete HLC time is ahead of the replica's by more than the lag threshold, only the peers about that far ahead are pulled.
2. Otherwise a link waits for any link that is behind it by more than the threshold.

Peers within the threshold still share the load.

**Safety.** Only the choice among links that could be pulled anyway has changed. What a pull scans, and which watermarks it advances, is the same.
A wrong or old report of a peer can only cause a worse choice.

**Liveness.** Under either rule the best link is never postponed. A link waits only for one that can be pulled at that moment, and a failed pull
makes its peer ineligible for a tick. A pull that succeeds raises the complete HLC time or the pair watermark that gave it priority.

These are the virtual seconds from the end of the faults to convergence, on 54c58fbd and without a limit. The rules were switched on at the end of
the faults, so that each seed had the same backlog in every column:

| Seed | Old limit | Before | Rule 1 | Rule 2, with a threshold of 8 ticks | Both |
|---|---|---|---|---|---|
| 80000123 | 307 | 329 | 310 | 329 | 310 |
| 80003841 | 378 | 464 | 452 | 479 | 466 |
| 80005929 | 444 | 596 | 591 | 761 | 753 |
| 80004890, `OLD_DISKS` | 280 | 404 | 375 | 369 | 341 |
| 80008540, `OLD_DISKS` | 572 | 864 | 790 | 674 | 649 |
| Sum | | 2,657 | 2,518 | 2,612 | 2,519 |

The gain is 5%, and no seed meets the old limit. Rule 2 gains nothing in the sum. In 80005929 one range needed two more passes after its move had ended.
The rule stays because it removes repetitions that have no purpose, which the new limit does not allow for.

## The limit

This section describes a limit that was [replaced later](../../design/recovery-limit.md). `ProgressDeadline` allowed three minutes and one pass over a node's data. Seed 80000123 shows that the protocol needs more without any repetition.
[A review](../../reviews/second-independent-check.md) also found the limit too weak: any transfer extended any step. It was replaced:

- A step that does not wait for pulls has a fixed three minutes again.
- In a step that does, `StallTimers` keeps one timer for each lagging range, one for the ring and one for the step. A timer stops only while its own ranges are pulled, or wait on a shard that runs two other pulls.
- The bound on the whole step adds the time during which some replica ran its first pull from some peer, at one version of a range. `PullHistory` measures that.

| Behaviour | Fails |
|---|---|
| A stall of a range or of the ring, even while other ranges are pulled | Once its stalls add up to three minutes |
| No page anywhere for 10 s | From three minutes on, as before |
| Repeated pulls | When the time without any first pull exceeds the old limit |
| A third pull of over 10 s by one pair, at one version | At the old limit |
| An endless pull, or endless new versions | After the old limit and three further passes per peer |

Two cases remain that the limit cannot judge. A second pull by one pair passes while other first pulls run, so `BacklogOrderTest` checks the order.
A stall of a range does not count while one of its shards runs two other pulls, because it looks like a wait for a lane.

The five seeds above pass with this limit, and so do 80012805 and, with `OLD_DISKS`, 80008996. No stall timer exceeded 4 s in any of them.
The closest to its bound was 80008996, with 329 of 359 s.

## Seeds that exceed the new limit

A sweep on 7a215d0a reported these seeds. Each was run again without a limit, for diagnosis only, and then passed every check. All have disk
accesses of up to 20 ms. The times are virtual seconds of the step that failed.

| Seed | Page bytes | Failed at | Needed | Cause |
|---|---|---|---|---|
| 81700045, `OLD_DISKS` | 32 | 430 | 720 | Repetition. The replay of 1,484 logged batches waited for a quorum, and then wrote during the recovery |
| 81700924, `OLD_DISKS` | 32 | 273 | 288 | The same with 525 batches, during two joins |
| 81604718 | 32 | 574 | 802 | Repetition. A rebuilding node found at least seven more corrupt blocks, one at a time. Each new rebuild ended the pulls from it, and a version change followed |
| 81603441 | 32 | 180 | 1,561 | The wait for a handover has the fixed limit. But the handover starts only after the node's removal, whose pulls were slow and were repeated after a version change |
| 81607044 | 32 | 180 | 227 | The same |
| 81702673, `OLD_DISKS` | 128 | 355 | 399 | A false stall in `StallTimers`, beside first pulls of up to 130 s in another range |

Seed 81602332 of that sweep had [another cause](../disk-faults/hidden-partition-rebuilds-again.md).

**The repetition was [fixed later](import-repeats-backlog-scan.md), and so was [that after damage](each-damaged-block-repeats-backlog.md).** A write that one replica of a pair misses makes the link need a pull. If the source has imported any row from a
third replica since the last pull, the scan starts at the complete HLC time again. In 81700045 such a pull compared 3,313 rows to find one.
`BacklogProgressTest` showed it with a backlog of 200 rows and 30 later imports:

| Event after the backlog was pulled | Rows compared without the imports | With them |
|---|---|---|
| A ring change | 0 | 204 |
| 30 missed writes | At most 60 | 260 |

The third option below would remove it. It does not apply to a source that rebuilds, as in 81604718.

**That limit had three faults, which its replacement lacks.** Each made it fail a seed that it was meant to allow.

- `RecoveryCheck` waits for a handover with `waitUntilNone`, although that step can depend on pulls. The handover itself showed no fault.
- `StallTimers` compares a watermark with the true time. In 81702673 the cluster clock was 4.3 s behind that, so a converged range seemed older than 10 s for two thirds of the time. The seed passes within the limit if the lag is added to the watermark.
- `PullHistory` charges the duration of a pull to each of its ranges. In 81700924 the first excess was a range with a short scan that shared a pull with a long one.

## Other options

None of these was built.

| Option | Verdict |
|---|---|
| Read the source's next page ahead | At most twice as fast, for twice the memory of a session. The number of passes stays |
| Pull several peers of a range at once | A replica that lacks the backlog would receive it from each peer |
| Let an import void the token only above the lowest HLC time of its rows | It would make most second passes cheap. It changes the proof behind the complete HLC time, and what is stored per link |

**Tests.** Both tests of `BacklogOrderTest` fail without `isPostponed`. `RecoveryProgressTest` and `ProgressDeadlineTest` cover the limit.
