# Recipes of the manual lost data

**Found by** model-run tests on real nodes, and by reading the other recipes for the same mistakes.

| Recipe | How it showed | Cause | Fix |
|---|---|---|---|
| "Start each read of a queue after the last key" | Four producers, no fault: the consumer never saw 330 of 3,436 jobs | Rows become visible in another order than their keys | Read from the head of the partition, and delete each job by its key |
| The Node.js program | 22 of 37,974 likes survived their acknowledged unlike | `types.generateTimestamp` adds a counter that wraps at 1,000 to the millisecond | The client's `MonotonicTimestampGenerator` |
| Releasing a handle `IF listener = ?` | By reading: a delayed release matches that listener's next claim | The condition named the owner, and not the claim | A random `claim_id` |
| "Count a day once it has ended" | By reading: an offline device uploads plays later | | Count after the last upload |
| `ListenerStore.editPlaylist` | It threw for a missing column if the playlist was deleted meanwhile | A failed condition on no row returns only `[applied]` | It reads again, and reports the missing playlist |

**Options that lost.** Reading a queue from a key that lags by a fixed time is not exact, because a write with an unknown outcome can appear
after any delay. The head of the partition is cheap, since storage remembers the deleted rows that reads have passed.

**Cost.** A queue's consumer writes one tombstone per job, and may process a job twice.

**Tests.** `DataModellingGuideTest` runs each model with six clients, lost responses and a killed node, against an exact model.
`ManualExamplesTest.runsNodeProgram` takes 20,000 timestamps from the page's own program.
