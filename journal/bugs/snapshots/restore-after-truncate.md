# Rows of a restore arrived after a TRUNCATE

**Found by** a model-run review of the documented limits.

**Symptom.** A TRUNCATE during a restore removed only the rows that had arrived. The restore then added the others and exited with
0.

**Cause.** Requests found their table by name and marker, both of which survive a TRUNCATE.

**Fix.** Requests name the table's id. A repeated command recognizes a truncated table by its uuid, which was derived from its
first id. The restore fails in both cases: skipping the table would report an empty one as restored. Refusing the TRUNCATE in the
metadata was rejected, since a node of b18cc03 may already have decided one.

**Cost.** The table must be dropped before the restore can continue.

**Test.** `RestoreTest.stopsOnceTableIsTruncated`.
