# `remove-node` skipped its check for a serving node

**Found by** a model-run test of [that check](removed-node-serves.md).

**Symptom.** An operator repeated `remove-node` while it answered "is not down". In 2 of 4 partitions it then removed a cut-off node that still served clients, and up to 54 writes at ONE were lost.

**Cause.** The command asked the node only if the status showed it as down. A status takes the liveness first and then waits 1.5 s for the silent node's report, in which time the node can become down.

**Fix.** The command asks every member that it is to remove. The status only chooses the message.

**Cost.** None.

**Test.** `RemoveNodeCommandTest.refusesServingNodeThatBecomesDownAfterTheStatus`.
