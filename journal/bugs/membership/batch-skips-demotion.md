# Logged batches were refused beside a dead joiner

**Found by** a model-run test of [learners](../../reviews/learners.md) on real processes.

**Symptom.** A promoted joiner and one replica were killed. Then 33 of 40 logged batches got `Unavailable`, and the joiner stayed promoted for 9 s, until gossip reported it.
Any other statement on such a range ended the outage at once.

**Cause.** A batch checks the availability of all its partitions before it writes its entry. That check did not allow for a demotion, so no request started that could have proposed one.

**Fix.** `Route.checkAvailability` refuses only what a demotion cannot serve. Transactions had their own copy of that rule, and now share it. An attempt uses `checkQuorum`.

**Test.** `LearnerTest.servesLoggedBatchWhenPromotedJoinerAndReplicaDie`.
