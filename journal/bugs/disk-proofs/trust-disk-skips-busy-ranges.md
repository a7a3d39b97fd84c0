# `trust-disk` skipped the ranges that were being pulled

**Found by** a model-run test of recovery on real nodes.

**Symptom.** During a catch-up the command exited with 0, but 41% of the ranges had no quorum until it was repeated.

**Cause.** The override left out every replica with a running pull. Only a rebuild needs that, since its pull may bring lost rows.

**Fix.** A whole replica is confirmed whether or not it pulls.

**Test.** `TrustDiskTest.confirmsRangesOfRebootedNodeWhileTheyPull`.
