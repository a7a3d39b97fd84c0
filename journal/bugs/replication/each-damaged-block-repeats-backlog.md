# Each damaged block repeated the pulls of a backlog

**Found by** the simulator: in [seed 81604718](backlog-pulls-exceed-deadline.md#seeds-that-exceed-the-new-limit), a rebuilding node found at least seven more corrupt blocks, one at a time.

**Cause.** A rebuild keeps the rows above the watermark, which is the whole backlog while a replica is down. A pull in either direction stopped at the next damaged block among them.
That began the rebuild again, and the next pull started over.

**Fix.** After a damaged block, `RetainedRowVerifier` reads those rows of its ranges once. It continues behind each further damaged block, so it finds them all at the speed of the disk.

| Option | Verdict |
|---|---|
| Keep the links across the new rebuild | Unsafe: the block may have held any row that they cover |
| Verify the whole shard | It reads all of the shard's data for one block. Not built |
| Hold the rebuild's pulls until the scan has ended | It saves at most the pulls that run during the scan. But a restarted peer must pull this replica before it answers reads. Not built |
| Scan beside the pulls | Chosen |

**Cost.** One paced read of the unrepaired rows of the damaged ranges, and a tick per further block. Damage in other ranges still ends the shard's running pulls when it is found.

**Test.** `DamagedBacklogTest` has a backlog of 600 rows and 27 damaged blocks. The pulls compared 10,683 rows without the fix, and 1,674 with it.
