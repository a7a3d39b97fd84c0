# Test of seven late fixes, and a review of their test edits

Model-made, by a tester who wrote none of the code. The finds were shown on real processes of 7a215d0a. No run lost an acknowledged write.

## Finds

The first is open, and the second was fixed afterwards. Both need an outage of half a grace period, which the [guarantees](../../docs/reference/guarantees.md#logged-batches) exclude.

### A mark on one replica revives an abandoned batch

Since [a start outranks an abandonment](../bugs/replication/batch-abandoned-while-started.md), so does a mark `STARTED` that no majority acknowledged.

1. Three nodes hold two tables, with grace periods of 30 s and of ten days. A batch writes both, with a timestamp that is 13.5 s old.
2. The coordinator is cut off after the acknowledgement of the entry, so its mark reaches only its own replica. Short pauses of the processes staged that moment.
3. The other two nodes abandon the batch, of which nothing is written.
4. The coordinator returns. Its mark wins, and the replay writes only the table that still accepts the timestamp.

| Build | Timestamp's age | Outage | Partial batches |
|---|---|---|---|
| 7a215d0a | 13.5 s | 24 s | 40 of 40, in two rounds |
| 7a215d0a | 13.5 s | 7 s | 0 of 20 |
| 7a215d0a | 0 s | 24 s | 0 of 20 |
| 077fbff4, before that fix | 13.5 s | 24 s | 0 of 40 |

The fix should stay, because the race that it closed needed no long outage. Closing both needs agreement between a start and an abandonment, such as a Paxos round on the entry.
`LoggedBatchTest.keepsAnAbandonedBatchAtomicWhenAMinorityMarkReturns` reproduces the find in the simulator. It needs the default `cluster.min_grace`:
with the shorter one of most scenarios, the abandonment is backdated too little, and wins.
By reading, any backdated batch is exposed in the same way if it starts seconds before the middle of a table's first grace period, or of the pause after a lowering.

### A lowered grace period abandons an unmarked batch

The [pause after a lowering](../bugs/replication/lowered-grace-leaves-batch-partial.md) protects only an entry that is `STARTED`. For one that is `LOGGED`, `checkStartAge` looks half a period ahead, which is past the pause.

A table had the default grace period and one replica per range. A node was killed during batches with ordinary timestamps, and their coordinator was restarted. After 16 s the period was lowered to 30 s, and the node was started.
Five of 60 batches stayed partial in 7 of 10 rounds, and none in 5 rounds with a new period of an hour. An entry stays `LOGGED` if its replica knows of the failure before the first replay.

The pause [now lasts the whole new period](../bugs/replication/lowered-grace-leaves-batch-partial.md), so the table behaves like a new one. That doubles the delay of purging.

## What held

| Fix | Run | Result |
|---|---|---|
| The pause of purging | 6,190 deletes, and 24,456 accepted writes below them, during constant compaction. Eight changes of the grace period or of `import_mode`, with a node cut off or killed in five | No row appeared. All tombstones were purged in the end, and `tutti verify` passed |
| Acceptors | Joins, kills, departures and an upgrade under TLS, beside nodes of 052ba24f | The nodes reported the same acceptors in each of 28 sampled epochs |
| Acceptors | Three joiners and one of three members were killed | QUORUM reads and `tutti cancel-move` worked |
| Departures | Four under TLS, two of them beside 052ba24f | Each node exited about 2 s after its last epoch |
| Large responses | 36 MB at ONE beside two replicas of 052ba24f | With both down, the read was refused as unavailable. Otherwise it reached the result limit of the small heap. Counts were right. No rebuild was staged |
| A full node's refusal | A full `cluster/`, a TRUNCATE, a restart without the marker, and `--not-restored` while cut off | The node served nothing until it had space, and then no row. No peer had an old disk |
| The order of pulls | Six nodes and 311,124 checked requests, with a backlog of 120 MB, kills, partitions, power losses, an old disk and ring changes | No violation, and the cluster converged after each fault |

## Test edits

**The simulator's [limit on recovery](../bugs/replication/backlog-pulls-exceed-deadline.md#the-limit)** was judged by reading. Against stalls it is as strict as the fixed three minutes, and stricter than
the version of 54c58fbd. The exception is a range that stalls behind two running pulls. Against slowness and repetition it is weaker than both, since it allows up to three further passes per peer. Within that bound it misses:

- a first pull that scans far more than it needs, or that receives one page every few seconds;
- needless versions of a replica set, each of which allows new first pulls;
- one needless repetition per pair, and any number of short ones, while some first pull runs.

Nothing endless passes. The earlier limits failed correct runs, so the replacement is justified.

**`PasswordAuthenticatorTest`** is as strict with distinct guesses. It fails when the call of `promoteTask` is removed. The other edits of existing tests follow changed signatures, or add or tighten assertions.

## Leads not followed

- Each end of `import_mode` starts a new pause. A table with the default grace period that is imported into at least every ten days therefore never purges.
- `correctCreationTimes` does not correct a pause that was set while all clocks were ahead. A further lowering replaces it.
