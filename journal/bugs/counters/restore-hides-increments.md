# A restore into a cluster that had been stopped hid increments and undid deletes

**Found by** a model-run test with two real clusters.

**Symptom.** All 50 increments during the restore were lost, and all 50 counters that were deleted during it came back.

**Cause.** Cells and deletes took their timestamps from the cluster clock, which lags for an hour after a stop of all nodes. The snapshot's atoms arrived later, with higher timestamps.

**Fix.** A delete has its request's timestamp, and a cell is opened at the wall time while its table is being restored. Like any write, they still lose to a snapshot whose
source's clock was further ahead than the snapshot is old.

**Cost.** During a restore, a delete from a slow client is refused if a counter was first incremented after its timestamp.

**Test.** `CounterRestoreTest.keepsIncrementThatArrivesBeforeRestoredTombstone`.
