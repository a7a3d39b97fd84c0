# A rebuild never ended during an upgrade

**Found by** a model-run test on real processes. 130 of 200 QUORUM reads still failed after 403 s.

**How it showed.** The only upgraded node of three was restored from an image. It never rebuilt a keyspace with two replicas.

**Cause.** Every rollback needs a [handover](restored-handover-times-out.md), which went only to other nodes. Those of e44a114f write it at QUORUM, which needs the replica that waits for it.

**Fix.** Until `HANDOVERS_OF_MEMBERS` is enabled, the node is its own receiver, and writes at ONE. It has no other receiver then, because a former release would also refuse old cells of counters.

**Cost.** None for requests. No message has changed.

**Test.** `RestoredWritesTest.needsNoPeerToReceiveHandoverBeforeTheUpgrade`.
