# Three outputs of commands were misleading

**Found by** a [model-run review as a user](../../reviews/user-review.md) and the [runs at fleet scale](../../measurements/fleet-scale.md).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The total of a move fell while it ran | A shard forgot its counts when its own ranges had cut over | It reports them until no replica of the keyspace is unfilled | `MoveProgressTest` |
| `status --require-converged` said for 122 s that repair had not passed, on a converged cluster | One node's reports did not reach `--host` in time | The command asks such a node directly, and names one that is down or silent | `StatusCommandTest` |
| `bench --duration 5s` ran for 10 s | Phases were whole windows | The windows of a timed phase are shortened to fit it | `BenchmarkTest.endsPhaseThatIsShorterThanAWindowAfterItsDuration` |

**Cost.** None. A receiver that restarts still counts from zero.
