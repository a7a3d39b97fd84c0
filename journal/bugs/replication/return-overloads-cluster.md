# The return of a rack overloads the cluster

**Found by** model-run tests on real nodes, in two forms.

## A catch-up lags under ingest

Under ingest at 55% of capacity, the survivors carried the outage. The return then caused over 200,000 refusals, and the copies still differed after 150 s.

**Cause.** A pull had no upper bound, so it also compared every row that was written since the return. The scheduler did not yield on a saturated node.

**Fix.** [A pull skips the times at which both replicas admitted the same writes](../../design/catch-up-under-ingest.md#skipping-the-times-at-which-the-totals-agreed),
and [transfers yield to refusals](../../design/background-scheduler.md#yielding-on-a-saturated-node). Those entries have the runs.

**Cost.** Up to 16 intervals per range and per lagging link, one more request in a round of lagging links, and a slower catch-up on a node that refuses requests.

**Tests.** `CatchUpCostTest.comparesRowsInProportionToTheBacklogUnderIngest` compared 9,750 rows for a backlog of 1,000, and allows 3,000. `SkippedTimesTest` checks what must not be skipped.

## Requests are slow after a partition heals

The healed node was overloaded by [its own read repairs, and then by its catch-up](healed-node-repairs-every-read.md).
