# A handover withheld whole partitions, and whole shards

**Found by** model-run tests and a review of the code.

**Symptom.** A removed node kept back every partition with over 32 MiB of writes, or with one write older than the grace period: 3,549 of 7,024 partitions in one run.
One partition that kept failing also kept back all later shards.

**Cause.** A partition was one mutation, so that no write could appear in part. The shards ran one after the other, each until it was complete.

**Fix.** A partition is [divided between writes](../../design/dividing-a-handover.md), and each shard gets one pass in turn.
The old rows of a range's last replica are accepted for a grace period after its replacement.

**Cost.** A slice of 16 MiB takes two scans of its partition, so the time grows with the square of the partition's size.

**Tests.** `HandoverTest`, `WriteIntervalsTest`. `restoresNoRowWhoseDeleteIsPurged` asserted that the recent write was lost too. Its successor still asserts that the
deleted row stays deleted, and has a grace period of 30 s instead of 5 s, so that the recent write is still recent when it arrives.
