# Retained batches made later snapshots slower

**Found by** [a model-made test](../../reviews/bucket-and-ingest-test.md) on real processes. With continuous snapshots under 4,350 batches per second, a snapshot grew from 8 s to 26 s within 100 s.

| Cause | Fix | Test |
|---|---|---|
| An export chose finished entries by their timestamps, with a margin of one minute for clocks. So it saved the batches of all snapshots of the last minute again | It chooses them by their expiry times, which need no margin | `BatchSnapshotTest.deletesTheEntriesOfACompletedSnapshotWithoutExportingThemAgain` |
| A finished entry stayed for two hours, and every export scanned it. At the default interval, that is the batches of 30 snapshots | An export deletes the entries that no retention needs | The same, and `keepsTheEntriesThatAnEarlierSnapshotStillNeeds` |
| A failed snapshot in a bucket is never continued, but kept its retention. All batches of the next two hours then stayed | The failure ends the retention | `SnapshotRunTest` |

A coordinator gives a finished entry the latest expiry time of the retentions that it knows. An earlier time than the snapshot's shows that it lacked that retention.
Without any retention it would have deleted the entry, so the argument that permits that deletion also permits leaving the entry out.

**Rejected.** A shorter retention: a snapshot that outlasts it starts over. Deletion by the replicas when the retention ends: hundreds of thousands of entries would share the queue of the replays.

**Limits.** A snapshot whose command or coordinating node is killed keeps its retention for two hours. So does a failed snapshot in a directory, which can be continued.
