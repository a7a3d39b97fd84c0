# A QUORUM read failed if its two replicas differed and had no link

**Found by** a model-run test on real processes.

**Symptom.** One replica was dead, and the link between the other two was cut. A coordinator that reached both could write at QUORUM, but every read of a row in which they differed got `ReadFailure`.

**Cause.** The lagging replica pulls the partition directly from the other one.

**Fix.** If its latest round with the source has failed, the lagging replica sends the calls of that pull through the read's coordinator, by `RpcRelay`. The source sees the lagging replica as their sender,
so every check of the pull applies as before, and the relay is only a slower network. Sending the merged rows instead was rejected: they can hold a part of a write.

**Cost.** Two hops for each call of such a pull. It needs protocol version 6.

**Limits.** Rounds are not relayed. So the replicas' other partitions still differ until they are read, and the pull is refused if its source has restarted since the link broke.

**Test.** `RelayedRepairTest`.
