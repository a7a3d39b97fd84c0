# A handover withheld backdated writes of a node that lacked no purged delete

**Found by** a review of the limits of a handover.

**Symptom.** A node was cut off for a third of the grace period. It withheld a write whose `USING TIMESTAMP` had become older than that period meanwhile.

**Cause.** The members judged the write by its timestamp. The node's watermark could not stand for it, because the scan skipped the tombstones below that watermark.

**Fix.** After a refusal, the node reads the partition again with all its tombstones, and sends it with its watermark. A node that was cut off for less than the grace period now withholds no write for its age, except in counters.

**Cost.** Each such partition takes two further scans and a request of its own.

**Test.** `HandoverTest.handsOverBackdatedWritesOfNodeThatWasCutOffForLessThanTheGracePeriod`. It also has a backdated write that a purged delete covers.
