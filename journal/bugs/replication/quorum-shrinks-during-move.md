# With fewer nodes than the factor, quorums shrank while ranges moved

**Found by** model-run tests of the ring and of replication, independently.

**Symptom.** After raising the factor from 1 to 5 on two nodes, writes at QUORUM and `ALL` were acknowledged with two copies until the move ended.

**Cause.** `Route` ignored the factor for both replica sets of a moving range. Only the current set may be smaller, since the move may be what enlarges it.

**Fix.** The target set always counts as at least the factor. `QuorumCalculator`, which gives `tutti status` its margins, had the same mistake.

**Cost.** Such requests are refused from the `ALTER KEYSPACE` on, instead of from the end of the move.

**Test.** `RouteTest.keepsQuorumSizeWhileRangeMovesToFewerNodesThanReplicationFactor`.
