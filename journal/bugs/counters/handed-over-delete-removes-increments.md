# A handed-over delete removed increments that had followed it

**Found by** a model-run test, at factor 1, with a node that was replaced while it was only cut off.

**Symptom.** That node acknowledged deletes after its replacement. Its handover then removed all the increments that its successor had acknowledged since, in 18 of 18 counters.

**Cause.** The successor opens its cells above the time of the replacement, which protects them only from earlier deletes.

**Fix.** `HandoverReceiver` reports a partition of counters as not handed over if it has a tombstone from after the replacement, and the node was a last replica or a data loss is on record.
Refusing deletes without a majority of the acceptors was rejected: it costs availability when nobody replaces the node, and depends on a timeout.

**Cost.** That delete, and the former node's increments in its partition, stay in its data directory.

**A gap in the first fix.** After `clear-data-loss` the rule no longer applied, and a second model-run test lost 33 of 33 counters. That command now marks the handover periods, which outlast it.

**Test.** `CounterHandoverTest.reportsDeleteThatOnlyReplicaAcknowledgedAfterItsReplacement`, `reportsDeleteOfReplacedQuorumAfterTheDataLossIsCleared`.
