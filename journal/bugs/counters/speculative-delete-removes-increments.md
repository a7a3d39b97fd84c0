# Further attempts of a delete removed later increments

**Found by** model-run tests of [the first fix](repeated-delete-removes-later-increments.md), in three forms.

| An acknowledged increment was removed by | Cause | Fix |
|---|---|---|
| A speculative attempt whose own timestamp was over 1 s later | Only that second was checked | The second counts from the first attempt's write. For 30 s, a delete is also refused if all its cells began after it |
| A speculative attempt that read before the increment, and wrote after it | Its tombstone was above the first | If it began before the first was written and finds no cell, it writes the first one again |
| An attempt whose timestamp was over an hour old | It always got the node's time | It is treated as a late attempt while a tombstone from the last write window is stored |

[The design](../../design/counter-deletes.md#speculative-attempts) has the options, and shows why some cases remain.

**Cost.** A cell that is opened within 30 s of a delete has 8 more bytes. e44a114f ignores them, so they need no protocol version.
A client whose clock lags gets `Overloaded` for a second delete until its clock has passed the first increment after the previous one.
One that lags by over an hour gets it for 15 minutes after a delete and an increment.

**Tests.** `CounterDeleteTest`: `keepsIncrementsWhenSpeculativeAttemptIsOverOneSecondLater`, `keepsIncrementsOfBusyCounterWhenFirstAttemptIsSlow`,
`keepsIncrementThatRacesWithSpeculativeAttempt` and `keepsIncrementsWhenAdmittedAttemptIsOverOneHourOld`.
