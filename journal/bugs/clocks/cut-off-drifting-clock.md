# A cut-off node with a drifting clock outranked later writes and expired live rows

**Found by** a model-run test of replication on real nodes.

**How it showed.** A node was cut off for 60 s with both clocks 8.3% fast. Its 20 writes at ONE outranked QUORUM writes sent 3 s later, and a row expired 3.7 s early.

**Cause.** An isolated node kept its clock samples without an age limit. They reveal a step of the wall clock, but no error that both local clocks share.

**Fix.** The clock's uncertainty is a tenth of the time since a peer confirmed it, plus any pause. Once that exceeds `cluster.max_clock_offset`, the node assigns
no timestamp and no expiry time. It reads at the earliest possible time, and refuses a result with a value that expires before the latest (`ExpiryGuard`).

**Rejected.** Refusing all requests would end ONE's availability in a partition, although drivers send their own timestamps.

**Cost.** After 10 s without any peer, writes with a TTL or without a client's timestamp get `IsBootstrapping`. That includes the survivor of two nodes.
`now()` and `TTL()` [followed later](isolated-node-stores-drifted-now.md).

**Test.** `ClockDriftTest.isolatedNodeRefusesOnlyWhatNeedsItsClock`.
