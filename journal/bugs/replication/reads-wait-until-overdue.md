# Reads waited until they were overdue, although a hedge would have won

**Found by** a model-run review of [stale replicas](../../design/stale-replicas.md) and of [the limit on hedges](../../design/read-coordination-cost.md), and reproduced in the simulator. No release had either form.
A read is overdue after an eighth of its timeout, which is 250 ms by default. Neither fix was measured on real nodes.

## The spare replica is stale

**How it showed.** With one replica stale and another just paused, a QUORUM read took 312 ms.

**Cause.** Only an overdue read hedged to a stale replica, to avoid the read repair that follows.

**Fix.** Such a hedge is deferred by eight further hedge delays, the silence that makes a peer unresponsive. That is 13.5 ms in all, or 27 medians if that is more.
Hedging at once was rejected: up to a tenth of the reads would then go to the stale replica whenever the others are slightly late.

**Cost.** One timer per deferred hedge, and a read repair for some reads that are that slow. `HedgePolicy` still limits them.

**Tests.** `StaleReplicaTest.hedgesToStaleReplicaIfCurrentOneIsPaused` and `readsNoStaleReplicaIfCurrentOneIsBrieflyLate`.

## Useless hedges have spent the credit

**How it showed.** All disks stalled for 8 ms during 20 reads, and then one disk stalled for long. The next 20 reads were not answered within 150 ms.
With credit left, one stalled disk delayed no read that long. A paused second replica needs no such credit.

**Cause.** `SourceHedgeLimiter` got credit only from reads. A client with few requests in flight sends no more while they wait, so no hedge ran that could have proved useful.
An overdue hedge earns nothing, so about 100 reads had to wait in this way.

**Fix.** While reads wait, the limiter raises its credit to the cost of one hedge every 50 ms. A useful hedge then pays for the next.
Crediting the overdue hedges instead would still leave the first reads waiting for 250 ms.

**Cost.** At most 20 further hedges per second and shard while all disks are busy.

**Tests.** `HedgeTest.hedgesReadsOfStalledDiskAfterUselessHedgesHaveSpentTheCredit`. `hedgesEveryReadOfPausedReplica` passes without the fix too.
