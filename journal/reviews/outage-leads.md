# Five suspected outages of conditional statements and prepared statements

A model listed these by reading e44a114f. They were checked by reading the present code, and none was run again.

| Suspicion | Finding |
|---|---|
| `ReplicaServer.serveOperations` sends a large reply once | Fixed. Votes answer through the same resending path as large reads |
| Votes need disk space | Fixed. A round whose updates only delete may use the reserve |
| One static-only condition per round, and a requeue in reverse order | Fixed. Such conditions share a round, and `PartitionQueue.requeue` keeps the order |
| `WriteGate` records unset values | [Fixed](../bugs/schema/json-blocks-column-drop.md) |
| `UnpreparedReports` keeps one id per statement | True. If one connection sends two ids of one statement to a node that knows neither, the `PREPARE` that follows names only the text. The request with the other id can then get the driver's error for a changed id. From then on the node knows the statement and accepts both ids, so this is no outage |
