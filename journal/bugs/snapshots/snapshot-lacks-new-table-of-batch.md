# A snapshot lacked a batch's part in a new table

**Found by** reading, in a [review](../../reviews/logged-batches-test.md).

**How it could show.** A table is created after a snapshot has begun, and a logged batch writes to it and to an older table. The snapshot has the row of the older table, and not the new table.

**Cause.** A snapshot fixes its tables at its start. The batch cannot be left out, since the captured files may have its row.

**Fix.** The export names the other tables that the saved batches write. If one belongs to a requested keyspace, the snapshot takes the latest tables and captures all ranges again.
Adding only the table would not do: the earlier captures have no consistent cut of it.

**Cost.** A second capture, before any file is copied. After three such repetitions the snapshot fails, and says why.

**Tests.** `SnapshotRunTest.capturesAgainIfABatchWritesANewTableOfARequestedKeyspace` and `BatchSnapshotTest.exportsNoRowOfATableOutsideTheSnapshot`.
