# One range without a quorum made a whole batch bypass the scheduler

**Found by** reading the code for what a rack's return adds to its survivors.

**How it showed.** Only in the test. A rebooted node whose range has lost another replica pulls that range as `RECOVERY`, which is not paced and runs on the source's read threads.

**Cause.** A batch of up to 512 ranges got that purpose if any of them needed it. So a few dead nodes could unpace most of a rack's catch-up, and the urgent ranges waited for the others.

**Fix.** `PullScheduler.collectBatch` takes only ranges that are as urgent as its first one.

**Cost.** More and smaller batches, while both kinds of range exist.

**Test.** `UrgentPullTest` fails without the fix.
