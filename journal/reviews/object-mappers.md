# Object mappers against Tutti and Cassandra

The same two model-written programs ran at QUORUM against three nodes of Tutti and one of Cassandra 5.0.9. Their outputs were equal in every step.

| Mapper | Steps | Covered |
|---|---|---|
| Spring Data Cassandra 4.4.5 | 19 | Schema creation; `@Version` with stale saves and four racing threads, which kept 60 of 60 updates; `ifNotExists`, with one winner for each of 20 keys; `ifExists` and `ifCondition`; list operations and 100 concurrent appends; logged batches over two tables, with TTL and timestamp; unlogged and conditional batches; slices |
| cqlengine of the Python driver 3.25 | 22 | `sync_table` with tuning options, which a second call finds unchanged; `if_not_exists`, `if_exists` and `iff`; edits of lists, sets and maps; user types and tuples; logged, unlogged and conditional batches; counters; filtering |

A versioned delete in Spring Data was not covered: the repository's `delete` removed the row with a stale version on both servers.
