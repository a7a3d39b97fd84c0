# Damage after a cancelled move left half of a write

**Found by** a simulator sweep: seed 61130301 on 58aefeeb. It was not shown on real nodes.

**How it showed.** A read at ALL returned one row of a timed-out write to three rows, and all copies agreed.

**Cause.** The write had reached one replica, from which a filling one copied it. The first then pulled a row from the second because of another cell, and so stored
that part of the write in a second file. The move was cancelled, and the first file was damaged. Hiding the [whole partition in that file](../../../docs/internals/storage.md#failures) left the duplicate, which repair spread.

**Fix.** A source that joins or leaves a range sends all selected rows of a partition that differs or spans pages. Any other source can complete the write later.

**Cost.** During a ring change, such transfers repeat unrepaired rows that the receiver has. This was not measured.

**Tests.** `CancelledSourceTest`, `TransferTest.sendsAllRowsOfDifferingPartitionAndNoneOfOthers`.
