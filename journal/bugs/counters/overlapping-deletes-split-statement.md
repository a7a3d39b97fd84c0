# Two overlapping deletes split a statement without any fault

**Found by** a model-run test of [the previous fix](delete-splits-statement.md).

**Symptom.** A delete of the partition and a later one of a row ran through two coordinators, beside `SET total = total + 1, n = n + 1`. Only `n` remained.

**Cause.** Each coordinator executed its own delete, so the first could read before the second's tombstone, and write after it.

**Fix.** All deletes of a partition go to its common writer, which runs one round at a time.

**Cost.** Two of three deletes that a replica coordinates take one more hop. One that is sent to a writer that has just been paused gets an unknown outcome.

**Test.** `CounterAtomicityTest.keepsStatementWholeBesideOverlappingDeletesOfTwoCoordinators`.

## Two writers

**Found by** a model's review of that fix. While the common writer is paused or cut off, another executes deletes, and the same statement was split.

**Cause.** `n` was opened just above the row's tombstone, and `total` far below it. The first delete lay between them.

**Fix.** If stored tombstones give the cells of one statement different timestamps, the round puts all its cells at the highest. A writer no longer takes its latest cell, but the one at the timestamp that the statement needs.
Otherwise a later statement on another row would have used the high cell of `total` beside a low one.

**Cost.** Only tables whose statements span rows or columns that are also deleted separately pay. Each such delete adds a cell of 35 bytes to the statement's other counters until a fold. One client that alternated such a delete and statement 4,000 times saw 4.1, 3.1, 3.3 and 3.0 ms per statement in each thousand, in one run on an overloaded machine.
A delete of those other counters with a timestamp below that of the first delete now gets `Overloaded`.

**Tests.** `keepsStatementWholeBesideOverlappingDeletesOfTwoWriters` and `keepsLaterStatementOfAnotherRowWholeBesideOverlappingDeletes`.
