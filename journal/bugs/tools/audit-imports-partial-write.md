# The audit imported a write without its expired cells

**Found by** a model-run test of replication.

**How it showed.** After a partition, reads at ONE on the lagging replica returned one new and one old cell of a batch until its catch-up ended.

**Cause.** Since compaction removes the values of expired cells early, the audit left such cells out at any stamp. It still imported the other cells of a write that the receiver lacked.

**Fix.** It leaves an expired cell out only at or below the watermark.

**Cost.** An audit may send an unrepaired row whose expired value only one end has removed.

**Test.** `TransferTest.auditsExpiredCellOfWriteAboveTheWatermark`.
