# The compaction of a large partition makes a node refuse writes for a moment

**Found by** a model-run tester, who overwrote one partition of 180 MiB on a volume of 1,250 MiB. Every 15 to 30 s the node reported a full disk, and refused writes for under a second: 65 to 204 of about 9,600 in three runs.
Small partitions, or a volume of 1,450 MiB, gave no refusal.

**Likely cause,** from reading: a compaction releases its reservation, and measures the free space, before its inputs are gone.

**Open.** No fix was tried, and there is no test.
