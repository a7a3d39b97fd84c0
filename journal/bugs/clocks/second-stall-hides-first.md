# A second pause hid the one during which a TRUNCATE had arrived

**Found by** a model's reading of [an earlier fix](../schema/late-truncate.md), and reproduced on real nodes, in 4 of 4 attempts.

**Symptom.** A `TRUNCATE` arrived at a paused node, and its client timed out and wrote through another. The node resumed, waited 1.3 s for its peers, and was paused again for 0.8 s.
It then applied the `TRUNCATE`, which deleted the acknowledged write.

**Cause.** `MetadataLease` remembered only the latest stall, so the statement seemed to have arrived when it was read.

**Fix.** `StallHistory` keeps 16 stalls, and merges older ones instead of forgetting them.

**Cost.** None known.

**Test.** `InterruptedChangeTest.keepsWriteThatFollowsTimeoutOfTruncateThatSpansTwoPauses`.
