# One node that missed import_mode ended the import on all replicas

**Found by** a model-run test of replication.

**Symptom.** A node was cut off when `import_mode` was set, and for longer than the grace period. After its return, 0 of 100 writes with old timestamps succeeded at any level.

**Cause.** That node raises its timestamp floor by the old policy with each seal. Its peers adopted the floor with their next pull from it.

**Fix.** Only the pull of a snapshot adopts floors. Any other replica needs none: nothing is purged beyond its own seal, and its own floors cover that.

## The node's own floor

The node itself still refused those timestamps, and so did a copy that was later filled from it. Passing on only what the source has purged would be unsafe, because another replica's watermark can be ahead of the source's.
But no watermark is ahead of the source's complete HLC time, which stands still while it is cut off. So a shard that learns of a longer period lowers its floor to what the old period refuses at that time.
It keeps any floor that it has loaded from disk, inherited from a snapshot, or reached under an earlier period. That costs one pass over the shard's ranges per change of the period.

## What remains

A node that restarts before it learns of the change keeps the floor that it has stored. To lower that too, the stored state would need the period and the permanent part of each floor.

**Tests.** `PurgeRulesTest` checks that the floor falls exactly that far, and that a replica that is complete keeps it. `importsAtQuorumAfterPullingFromAReplicaThatWasCutOffWhenTheOptionWasSet` and `importsAtAllIntoReplicaThatWasCutOffWhenTheOptionWasSet` in `ImportModeTest`. `importsAtAllIntoReplicaThatRestartedWhileCutOff` is expected to fail.
