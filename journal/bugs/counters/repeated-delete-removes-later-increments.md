# A repeated delete of a counter removed later increments

**Found by** a model-run test, with the Node.js driver and one paused node.

**Symptom.** The driver repeated a `DELETE` on another node and reported success. When the paused node resumed, 10 of 30 counters lost all five
increments that had been acknowledged since.

**Cause.** The writer gave each attempt a new timestamp above every stored cell, so each attempt was a new delete. It chose that timestamp after
its reads, so a pause there had the same effect.

**Fix.** A tombstone keeps the request's timestamp, and cells are opened in the past or just above their tombstone. A delete whose timestamp cannot
cover a stored cell is refused. [The design entry](../../design/counter-deletes.md) has the options.

**Cost.** A delete gets `Overloaded` if another delete with a later timestamp, and then an increment, have preceded it. `WRITETIME` of a counter is
now a request's timestamp, and not the node's time.

**Tests.** `CounterDeleteTest`. `AdditionWorkload` sends a second attempt of half of its deletes.
