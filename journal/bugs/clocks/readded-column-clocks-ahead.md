# A column that was dropped and added while all clocks were ahead lost later writes

**Found by** a model-run check on separate machines, and again by a model-run test of replication.

**How it showed.** With all clocks 50 s ahead at the drop, 20 of 20 acknowledged QUORUM writes with a correct `USING TIMESTAMP` were lost. So were those
that arrived after the true time had passed the drop's wrong time.

**Cause.** A drop records the wall time and the cluster clock's time. For a timestamp between the two, `ColumnDropFilter` refused only a driver's, and
silently removed other cells and all cell deletes.

**Fix.** Either time may be the true one, so every value or delete between them that the drop would hide is `Invalid`.

**Cost.** If a column is dropped within an hour of a full restart, a replayed write from up to the stop's length before the drop is refused instead of hidden.

**Later.** Writes from before both times were still acknowledged and discarded, which lost those of a slow client. [They are now refused too](../../design/client-clocks.md).

**Test.** `SharedClockFaultTest.refusesExplicitTimestampThatMayBeAfterADropDuringAJump`.
