# `trust-disk --all` waited for ever for a hung node

**Found by** a model-run test of the [fix for a dead node](trust-disk-all-dead-node.md), on real processes.

**Symptom.** With one of three nodes stopped by SIGSTOP, the command printed nothing and had not ended after 120 s.

**Cause.** The call had no timeout, so the loop around it never checked its deadline.

**Fix.** With `--all`, a call ends after 10 s, and the command leaves out the nodes that are down by then. It no longer adds nodes that
have started meanwhile, whose disks the operator has not judged.

**Cost.** None.

**Test.** `TrustDiskTimeoutTest`.
