# A restored node discarded the writes of ranges that had moved

**Found by** a model-run test on real processes, which lost 156 of 300 writes at ONE.

**How it showed.** A node was restored with its marker from before a join, and acknowledged writes by its old ring. Those of the ranges that had moved were gone afterwards, without a log line.

**Cause.** The node applied the newer ring before a peer revealed the rollback. The [handover](rebuild-discards-restored-writes.md) covered only the replicas that were left.

**Fix.** A move ends only after a pull of each departing replica. A whole replica that leaves without one hands over its unrepaired atoms before the discard, whether or not a rollback is known.
A rule that waited for the marker's check would miss a machine that has resumed with its memory, and a node that has no range left for a peer to check.

**Cost.** A node that restarts between that pull and the end of the move sends its unrepaired atoms again for nothing. [Some old increments](old-cells-withhold-restored-increments.md#what-remains) in such a range are not handed over, because the new replicas fold.

**Test.** `RestoredWritesTest.keepsWritesOfRangeThatHasMovedSinceTheImage`.
