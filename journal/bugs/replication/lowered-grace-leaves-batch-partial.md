# Lowering a grace period left a backdated batch partial

**Found by** reading, in a [review](../../reviews/logged-batches-test.md), and then reproduced in the simulator.

**Symptom.** A logged batch had old timestamps that its tables accepted. Before it was finished, `ALTER TABLE` lowered one table's `gc_grace_seconds` below their age, or ended its `import_mode`.
That table refused its mutation, and the other kept its own.

**Cause.** The new period applied at once, both to the refusal of old timestamps and to purging.

| Option | Verdict |
|---|---|
| Exempt replays from the refusal | Deletes may be purged already, so rows could return |
| `ALTER TABLE` waits until no older batch is unfinished | It needs a survey of the batch log, which is a new message, and every range's quorum |
| Refuse every logged batch that the least grace period could reject | Exact, but that is any timestamp older than 15 s. It would break every application that writes event times with `USING TIMESTAMP` |
| Move the table's creation time, so that it counts as young again | The repair lag and the order of statements use that time too |
| The table purges nothing, and refuses no further timestamp, for half the new period | Tried first, as the outage which a batch must survive. It saved only `STARTED` entries. The check of a `LOGGED` entry's age looks half a period ahead, past the pause, so [such batches were abandoned](../../reviews/late-fixes-test.md#a-lowered-grace-period-abandons-an-unmarked-batch) |
| The same for the whole new period | Chosen. The table behaves like a new one, except that its timestamp floor stays. `GracePolicy.pauseEndMicros` holds the end |

During the first half of the pause, the check of a batch's age passes for every timestamp above the floor. An outage that began before the statement, and is shorter than half the new period, ends within that half.
A new backdated batch is accepted then too. That is safe, because at least half a period remains to finish it. From the middle of the pause on, it is refused.

On three real nodes, with an outage of 16 s before a lowering to 30 s, the half pause left 5 of 60 batches partial in three of four rounds. The whole pause left none in four rounds.

**Cost.** Tombstones from before the statement are purged up to one new period later. With the default period, that is ten days after the end of an import.
A further lowering replaces the pause, so `gc_grace_seconds = 0` frees space after `cluster.min_grace`. A cluster that still has a node of 052ba24f has no logged batches, and no pause.

**Later.** A table that was imported into once per period never purged. Since protocol version 6, [purging waits for the batches themselves](../../design/batch-purge-survey.md#a-changed-grace-period), and there is no pause.

**Tests.** `BatchPurgeTest.purgesATableWhoseGracePeriodIsLoweredRepeatedly`. In `LoggedBatchTest`: `finishesABackdatedBatchWhoseGracePeriodIsLowered`, `finishesAnUnreadBatchWhoseGracePeriodIsLowered`
and `refusesANewBackdatedBatchOnceTheGracePeriodIsLowered`.
