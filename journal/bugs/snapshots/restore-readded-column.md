# A restore undid the drop of a column that was added again

**Found by** a model-run test of snapshots, on real processes.

**Symptom.** The last column was dropped and added again during a restore, and all 150,000 rows showed its old value.

**Cause.** Each request mapped columns by name, and its writes bypass the filter that hides values from before a drop.

**Fix.** Columns are mapped to the ids with which the restore created them, and a dropped one is left out. The result is that of a
drop after the restore, so no drop fails a restore any more.

**Cost.** None.

**Test.** `RestoreTest.writesNothingToColumnThatIsDroppedAndAddedMeanwhile`.
