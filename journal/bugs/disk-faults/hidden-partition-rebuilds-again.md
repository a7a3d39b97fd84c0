# A read of hidden rows started a second rebuild

**Found by** the simulator: seed 81602332 on 7a215d0a failed with `no progress: 10.0.0.2 is not excluded`.

**How it showed.** Several blocks of one partition were corrupt in one file. The node reported the first, and rebuilt the range. The cluster
settled, and scans of every replica succeeded. Then another node was cut off, and 0.1 s later a read reported a further block of that partition.
The node rebuilt the range again, and needed the absent node to finish. No node is excluded beside a replica that answers no reads, so the
range had two of four replicas for the rest of the outage. No answer was wrong.

**Cause.** A damaged block hides all rows of its partitions in that file. `FileScan` skips the other blocks of such a partition.
`FilePartition` read each of them, and only then dropped the rows. So it reported damage in rows that the first rebuild had already replaced.

The first guess was that the simulator was wrong, because nothing bounds the time until damage is found. But its scans had read every block that mattered.

**Fix.** `FilePartition.Opener` skips a file in which damage hides the partition. The result of a read is the same. If the first block becomes
readable again, reads visit the others again and report them. Purging is unaffected, because `ShadowedDataProbe` checks for hidden partitions first.

**Not examined.** By reading, a point read still visits the blocks of discarded ranges, so damage there could also start a needless rebuild.

**Test.** `DamageTest.reportsNoFurtherCorruptBlockOfHiddenPartition` fails without the fix. The seed passes with it.
