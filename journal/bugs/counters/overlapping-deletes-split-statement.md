# Two overlapping deletes split a statement without any fault

**Found by** a model-run test of [the previous fix](delete-splits-statement.md).

**Symptom.** A delete of the partition and a later one of a row ran through two coordinators, beside `SET total = total + 1, n = n + 1`. Only `n` remained.

**Cause.** Each coordinator executed its own delete, so the first could read before the second's tombstone, and write after it.

**Fix.** All deletes of a partition go to its common writer, which runs one round at a time. [Two writers](../../design/counter-deletes.md#what-remains) can still arise under a fault.

**Cost.** Two of three deletes that a replica coordinates take one more hop. One that is sent to a writer that has just been paused gets an unknown outcome.

**Test.** `CounterAtomicityTest.keepsStatementWholeBesideOverlappingDeletesOfTwoCoordinators`.
