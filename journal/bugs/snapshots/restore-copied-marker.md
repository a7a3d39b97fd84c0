# A restore continued in a copy of its table

**Found by** a model-run test of backups, on real processes.

**How it showed.** A table with an interrupted restore was created again from its `DESCRIBE` output, or from a later snapshot. Repeating the first restore exited with 0,
and all 20,000 rows had their values in the wrong columns.

**Cause.** The marker is the table's comment, and was copied with it. A restore maps columns by position, and skips the ranges that the marker counts.

**Fix.** CQL refuses a marker as a comment. A saved marker is restored as `abandoned restore`, with a warning. The marker cannot name its own table, whose id is
not known before the creation.

**Cost.** The `DESCRIBE` output of a table that is being restored must be edited before it runs. A node of commit b18cc03 still accepts it.

**Tests.** `RestoringTableTest.refusesCopiedMarker` and `RestoreTest.restoresSavedMarkerAsAbandoned`.
