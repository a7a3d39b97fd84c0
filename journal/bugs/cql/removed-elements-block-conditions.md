# Removed collection elements blocked all conditional writes to a small row

**Found by** a model-run test on real processes.

**How it showed.** After two million elements had been added to a set and removed, every conditional write to the row got `Invalid`, although `SELECT *` returned it.

**Cause.** An update must exceed the timestamps of all tombstones in its rows, so the acceptors returned them all. That exceeded the limit of 63 MiB.

**Fix.** The read of an update returns a row's first removed element, and the highest timestamp of the others. That also holds while a replica is down and the tombstones are not repaired.
Omitting the repaired ones, as other reads do, would not be safe: storage then skips them unseen, and one with a later timestamp would hide the update.

**Cost.** The acceptor still visits each tombstone. From protocol version 6 on, a prepare carries a new kind of read.

**Test.** `ConditionalAvailabilityTest.sendsNoRemovedElementsInPrepareButWritesAboveThem`.
