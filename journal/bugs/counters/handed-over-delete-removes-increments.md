# A handed-over delete removed increments that had followed it

**Found by** a model-run test, at factor 1, with a node that was replaced while it was only cut off.

**Symptom.** That node acknowledged deletes after its replacement. Its handover then removed all the increments that its successor had acknowledged since, in 18 of 18 counters.

**Cause.** The successor opens its cells above the time of the replacement, which protects them only from earlier deletes.

**Fix.** `HandoverReceiver` reports a partition of counters as not handed over if it has a tombstone from after the replacement, and the node was a last replica or a data loss is on record.
Refusing deletes without a majority of the acceptors was rejected: it costs availability when nobody replaces the node, and depends on a timeout.

**Cost.** That delete, and the former node's increments in its partition, stay in its data directory. If several replicas that formed a quorum were replaced, the rule needs their data loss to be still on record.

**Test.** `CounterHandoverTest.reportsDeleteThatOnlyReplicaAcknowledgedAfterItsReplacement`.
