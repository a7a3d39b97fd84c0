# A SELECT of 296 characters blocked a shard for half an hour

**Found by** a model-run test of limits, on a real node.

**How it showed.** 31 nested hints such as `(text)((text)(...))` kept a loop busy, and all clients of that shard timed out. The node still reported
itself as ready.

**Cause.** An operand with a hint is compiled twice, with the hint and with the type of its receiver, so n hints took 2^n steps.

**Fix.** The check against the hint runs once per operand. Compiling only once would have changed the types of bind markers and the encoding of
constants. `CompilationBudget` also bounds the names and types that the terms of a statement repeat, in proportion to its tokens: 60,000 markers of a
tuple type of 5,000 components took gigabytes. `CollectionType.contains` and `hasLossyOrder` had the same doubling, since they visited the element
type of a list as first and as last type: a type of 30 lists took 2^30 steps. `/health/ready` now asks every shard, and answers 503 if one is silent
for 3 s.

**Cost.** One task per shard for each readiness probe.

**Test.** `StatementCostTest.compilesNestedHintsAndStillChecksEach`, `compilesDeeplyNestedListType`, `refusesManyMarkersOfALongType`,
`answersNestedValuesInProportion`; `TuttiServerTest.isNotReadyWhileAShardIsStuck`.
