# A late attempt of the Python driver's delete removed a later increment

**Found by** a model-run test with the real driver and speculative execution, which lost 10 of 10 increments.

**How it showed.** Two deletes of one row ran at once beside a paused node, and both succeeded on their second attempts. An increment followed. When the node resumed, the row was gone.

**Cause.** The second delete was written with the first one's timestamp, as a possible speculative attempt of it. The increment opened its cell just above that.
The late attempt had its own, higher timestamp, and the [exemption of this driver](../../design/counter-deletes.md) had removed the check that refuses it.

**Fix.** A delete whose attempts share their timestamp always stores that timestamp. The exemption also ends for one that began before an equal delete was written,
because during an upgrade its first attempt may have been treated like that of another driver.

**Cost.** Such a delete gets `Overloaded` if an increment runs between the two. The change adds two comparisons to a delete, and was not timed.

**Test.** `CounterDeleteTest.keepsIncrementWhenAttemptOfOverlappingDeleteSharesItsTimestampAndIsLate`.
