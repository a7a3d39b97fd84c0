# A schema change after a failed one skipped the survey of the heaps

**Found by** a model's reading of [an earlier fix](../schema/schema-limit-smallest-heap.md), and reproduced in a simulated cluster.

**Symptom.** After a change had timed out, the next one was accepted although a member's heap had since become too small for it.

**Cause.** The proposer marked its survey as used only when it offered an entry, which the failed change never reached.

**Fix.** An empty queue of proposals also ends the survey's validity.

**Cost.** None.

**Test.** `SmallestHeapTest.repeatsSurveyAfterProposalHasTimedOut`.
