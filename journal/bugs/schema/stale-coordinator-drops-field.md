# QUORUM writes were acknowledged without a field that had been added

**Found by** a model-run test of CQL.

**Symptom.** A node that had missed `ALTER TYPE ADD` answered a `PREPARE` with the old fields. When its partition healed, up to 199 writes per round were acknowledged without the new field.

**Cause.** `TableAccess` outdated a write only when a field was renamed, assuming that a value built earlier stays right. But the driver had omitted a field that the application had set.

**Fix.** Any change of a type within a written or key column outdates the write, which gets `WriteFailure`. By default the change is also refused while a member is silent.

**Cost.** Writes of such a column that are in flight during `ALTER TYPE ADD` report an unknown outcome.

**Tests.** `StaleMetadataTest.quorumWriteThatMayLackAnAddedFieldIsNotAcknowledged`, `quorumWriteSurvivesAFieldAddedToAnotherColumn`.
