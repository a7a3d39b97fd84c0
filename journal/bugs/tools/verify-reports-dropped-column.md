# `tutti verify` reported a dropped column as a difference

**Found by** a model-run test on real nodes, from a lead in a review.

**Symptom.** A column was dropped while `verify` ran, and one node compacted. The command reported all 300 rows as differing, which the runbook takes for a lost write.

**Cause.** `ReplicaComparison` hid the columns that were dropped at the job's start. The compacted replica had removed the cells of the new one, and the others had not.

**Fix.** Each request hides the columns of the latest epoch. A replica that knows of a further one fails its answer, so the table is reported as not compared.

**Cost.** None. A drop that races with a request needs another `verify`.

**Test.** `VerifyDuringMoveTest.reportsNoDifferenceInColumnThatIsDroppedMeanwhile`.
