# A replay abandoned a batch that its coordinator was starting

**Found by** reading, in a [review](../../reviews/logged-batches-test.md), and then reproduced in the simulator.

**Symptom.** A batch had a timestamp just within half the grace period. The coordinator's mark `STARTED` was delayed by 1.8 s. A replay read the entry as `LOGGED`, found it too old, and abandoned it.
The mark was then acknowledged, and the coordinator wrote one table and crashed. The batch stayed partial, although no outage was longer than a few seconds. Two replays could race in the same way.

**Cause.** Both states are writes of one cell. The abandonment was decided by an earlier read, but had the later timestamp.

| Option | Verdict |
|---|---|
| Abandon with the entry's own timestamp plus one | The batch log refuses timestamps that are older than its grace period, 30 s by default |
| Check the age again after the mark | A third attempt can read that mark, and write mutations before the abandonment arrives |
| Keep the mark in a cell of its own | The abandonment also makes the chunks expire, and the scanner decides by one atom |
| Abandon with a timestamp from before the read | Chosen. It is half the batch log's grace period earlier, so every mark that the read has missed outranks it |

A first mark that takes longer than a quarter of that period is written again before any mutation. With the default timeout of 2 s that does not happen.
The remaining quarter, 7.5 s by default, covers the offset between the nodes' clocks.

**Test.** `LoggedBatchTest.finishesABatchThatIsMarkedAsStartedWhileAReplayAbandonsIt`.
