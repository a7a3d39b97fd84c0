# Overload beside a returning replica was reported as `Unavailable`

**Found by** a model that read the code, and then reproduced in the simulator.

**How it showed.** One replica was rebuilding, and another refused a burst of QUORUM reads. All 476 refused reads failed with the advice to start replicas or to run `trust-disk`, although two ready replicas ran.

**Cause.** An attempt reported its last refusal. The overloaded replica refused first, and only then was the unready one asked.

**Fix.** A replica that is not ready no longer replaces an earlier refusal for overload, so the client gets `Overloaded` and backs off.

**Cost.** Such a read is no longer tried once more on all replicas. It was not either if the refusals came in the other order.

**Test.** `ColdReadBurstTest.reportsOverloadBesideReplicaThatIsNotReady`.
