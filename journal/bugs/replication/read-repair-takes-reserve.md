# Read repairs used up a full replica's reserve, and it stayed full

**Found by** a model-run test of full disks on three real nodes.

**How it showed.** QUORUM reads of rows that a full replica had missed took its free space from 273 MiB to 1 MiB. After every row was deleted, it had
accepted no tombstone and freed nothing.

**Cause.** Read repairs and urgent pulls were admitted down to the same floor as deletions, and the flush of their rows took the rest.

**Fix.** They bring data only while half of the reserve is free, counting unflushed memtables. After that they apply only the partitions that
delete, [like other pulls](../disk-faults/full-disk-missed-deletes.md).

**Cost.** A read that cannot do without repairing a full replica fails after about 130 MiB of repairs instead of 250 MiB.

**Test.** `TransferTest.leavesSecondHalfOfReserveToDeletionsDuringReadRepair`.
