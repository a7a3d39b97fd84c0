# A repeated TRUNCATE emptied a table that had been created again

**Found by** a model-run review of [the recognition of repeats](repeated-truncate.md), and shown only in simulation.

**Symptom.** A table was truncated, dropped, created and written. A repeat of the first request on a new connection deleted that write.

**Cause.** A truncation was recorded under the table's id, which the new table does not share.

**Fix.** It is recorded under the table's name, as a drop is.

**Cost.** A client with a fixed timestamp can truncate a name only once in 10 minutes, even if it creates the table again.

**Test.** `DelayedChangeTest.keepsWriteToTableThatWasCreatedAgainBetweenTruncateAndItsRepeat`.
