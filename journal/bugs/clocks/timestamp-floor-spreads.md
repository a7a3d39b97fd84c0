# One node that missed import_mode ended the import on all replicas

**Found by** a model-run test of replication.

**Symptom.** A node was cut off when `import_mode` was set, and for longer than the grace period. After its return, 0 of 100 writes with old timestamps succeeded at any level.

**Cause.** That node raises its timestamp floor by the old policy with each seal. Its peers adopted the floor with their next pull from it.

**Fix.** Only the pull of a snapshot adopts floors. Any other replica needs none: nothing is purged beyond its own seal, and its own floors cover that.

**What remains.** The node itself still refuses those timestamps, and so does a copy that is later filled from it. Passing on only what the source has
purged would be unsafe, because another replica's watermark can be ahead of the source's.

**Test.** `ImportModeTest.importsAtQuorumAfterPullingFromAReplicaThatWasCutOffWhenTheOptionWasSet`.
