# Too many reads in flight collapse the disk

**Found by** a benchmark with data ten times memory. Some windows had a read p99 of 12 to 18 ms and a write p99 of 10 ms, only while all three nodes on the disk ran.

**Cause.** Nine shards kept 32 reads each in flight, which exceeded the kernel's 256 requests. The disk then served 27,000 reads/s instead of 100,000, and the log's writes waited with them.

**Fix.** Each shard has [a window of reads](../../design/read-window.md) that follows the device's latency.

**Cost.** Reads wait in the shard instead. At the disk's saturation their p99 rose from 8 to 15 ms, while that of writes fell from 13 to 6 ms.

**Test.** `ReadWindowTest.keepsNineShardsBelowTheKernelsQueueSizeOnASaturatedDevice`.
