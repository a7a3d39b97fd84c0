# `trust-disk` ended a rebuild whose only holder was down

**Found by** a model-run review of the override, and reproduced in the simulator.

**Symptom.** Nodes 1 and 2 acknowledged a write. Node 2 stopped, and node 1 was replaced and took its snapshot from node 3. `trust-disk --all`, which
is meant for rebooted nodes, made node 1 ready without the write. `remove-node` then counted it as a holder, and removed the last copy.

**Cause.** Past its snapshot, a rebuild could be overridden once the *reachable* peers had been pulled. The operator only asserts that a disk is no old copy,
which says nothing about one that is known to have lost data.

**Fix.** An unreachable peer that has not been pulled keeps the rebuild from ending (`ReadinessRules.canAdvanceRebuild`).

**Cost.** Such a range has no quorum until that peer returns or is replaced. No command trades its writes for availability while its disk may exist.

**Test.** `RemovalTest.refusesWhileReplacementIsRebuilding`.
