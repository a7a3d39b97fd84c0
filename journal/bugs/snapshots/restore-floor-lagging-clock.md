# A restore into a cluster that had been stopped lowered the timestamp floor

**Found by** a model-run test of the [restore of earlier deletes](restore-drops-tombstones.md), on real processes.

**Symptom.** In a standby cluster that had just been started, a replayed write brought back a row whose tombstone the original had purged.

**Cause.** The inherited floor was capped at the cluster clock, which lags after a stop of all nodes.

**Fix.** It is capped at the wall clock, which timestamps follow.

**Cost.** A floor in the future is kept if the wall clocks of the restoring cluster are ahead too.

**Test.** `SchemaChangeTest.inheritsTimestampFloorAboveALaggingClusterClock`.
