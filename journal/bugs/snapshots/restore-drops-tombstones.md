# A restore left out tombstones, so deleted rows returned

**Found by** model-run tests of snapshots and of the shell, on real processes.

**Symptom.** After a restore, a replayed write or the rest of a migration brought back 1,000 of 1,000 rows that were deleted
before the snapshot.

**Cause.** The restore copied only live cells. The new table was also young again, so it accepted timestamps whose tombstones the
original had purged, and it had forgotten the drops of columns.

**Fix.** Tombstones and expired cells are written too. The manifest has each table's timestamp floor and column drops, which the
change `InheritDeletions` gives to the new table. A snapshot of b18cc03 has no floor in its manifest, but each part holds its
shard's, and the restore takes the highest. The replicas get the floor only at completion, since the restore's own writes are
older; until then it is in the marker comment, and CQL enforces it. Deriving a floor from the start time and the grace period was
rejected, because it would refuse the imports that a young table accepts.

**Cost.** A restore also writes the tombstones, which then stay for another grace period. Below protocol version 4, the floor and the drops
[stay in the comment](restore-during-upgrade.md). Snapshots of format version 1 have no floor, and those of b18cc03 no column drops.

**Test.** `RestoreTest.tombstonesAndExpiredCellsStillDeleteOlderWrites`, `refusesTimestampsWhoseTombstonesWerePurged` and
`remembersDropsOfColumns`; `RestoringTableTest`.
