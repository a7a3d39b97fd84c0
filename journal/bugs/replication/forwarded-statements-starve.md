# Four ways in which a forwarded statement waited or timed out without a fault

**Found by** model-run reviews of the code. Only the last had been seen on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A round applied one update with a static condition, if the partition had two rows | Any limited read was taken to be outdated by the round's earlier updates | It is outdated only if they have deleted the row that filled it | `ConditionalAvailabilityTest.appliesStaticConditionsOfWidePartitionInOneRound` |
| The updates that a round deferred were served in reverse order | Each was put at the head of the queue in turn | They return together | `keepsOrderOfDeferredUpdates` |
| A statement that 4,096 later ones overtook got `WriteTimeout` | `ReplayWindow` kept one bit for each recent sequence number | It keeps the last 4,096 gaps | `ReplayWindowTest` |
| 8 of 278 `SERIAL` reads of 1 MB timed out on busy processors | A reply to a prepare, or a statement's result, was dropped if its connection was full | Both are sent again for up to 1 s, like the result of an ordinary read | None: simulated connections never fill |

**Cost.** None without those conditions.
