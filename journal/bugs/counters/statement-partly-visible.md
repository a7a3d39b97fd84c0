# A read at ONE showed one of a statement's two increments

**Found by** a model-run test on three real nodes.

**Symptom.** A replica missed `SET a = a + 1000000, b = b + 1000000`, and then got `SET a = a + 1`. It answered `(1000001, null)` in 44 of 170 reads.

**Cause.** A version of a cell contains its earlier increments, and the writer sent only the cells that the current statement changed.

**Fix.** `UnconfirmedWrites` sends such a statement's cells again until the live replicas have them. It withholds writes and hints from a replica for
which it has not kept them, and changes the writer's id before it resumes. [The design entry](../../design/counter-statements.md) has the options.

**Cost.** Each such write is copied once, and kept until all replicas have answered. A replica that is down gets no hints for ranges with such statements,
so repair brings it those rows. Each busy counter gains one cell when it returns.

**Tests.** `CounterAtomicityTest`. `AdditionHistory` checks two counters of a row against each other, at every level. Without the fix, 2 of about 300 seeds fail, and none of about 250 did before the workload preferred one writer and read after each increment.
