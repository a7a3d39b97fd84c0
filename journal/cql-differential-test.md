# Comparing CQL with Cassandra

## Problem

The subset has to give Cassandra 5's results and error classes, and its corner cases are defined only by Cassandra's
behaviour. `CassandraDifferentialTest` sends both servers the same statements through the Java driver and compares
metadata, row bytes and error classes. The reference was Cassandra 5.0.9.

## What it found in Tutti

| Difference | Wrong guess |
|---|---|
| `SELECT *` listed non-frozen collections last | That is Cassandra's storage order; results are by name |
| `k IN (1)` with `ORDER BY` could not be paged | One value makes `IN` an equality |
| `ORDER BY` over several partitions was paged if `LIMIT` fitted the page, and allowed with `COUNT` and `DISTINCT` | Cassandra refuses all three |
| Selecting only static columns with a clustering restriction succeeded | The rule applies to reads too |
| `toTimestamp` took a timestamp; `minTimeuuid` took a date or timeuuid | They have no such overloads |
| A type hint decided a constant's encoding | It only adds a check |
| `'2020-1-2'` was a date; `ALTER KEYSPACE` needed `replication` | |
| Five error classes, and the precedence of the syntax error for conflicting assignments | |

No difference in stored data or order was traced to Tutti. Decimal keys lost their scale, which was known from the
design and at first kept out of the generator; see [the execution entry](cql-execution.md).

## What it found in Cassandra

Each was first suspected to be Tutti's fault. The clearest case: `c0 IN (-1, -1) AND (c1, c2) > (...) AND (c1) <= (...)`
returned two rows where `c0 = -1` with the same bounds returned four. Tutti does not copy these; `docs/cql.md` lists
them, and the generator avoids them or the comparison skips them. About 0.4% of statements are skipped, for example
because Cassandra answers with an internal error.

## Runs

| Tutti | Seeds | Statements | Errors among them | Rows | Differences |
|---|---|---|---|---|---|
| CQL layer on an in-memory store that ends reads early at random | 400 | 196,937 | 28,576 | 281,171 | 8 |
| Three nodes, three copies, `QUORUM` | 120 | 58,620 | 8,976 | 88,975 | 4 |

Of these twelve, seven were an equality with the token of an empty key, for which Cassandra returns the whole table; one
was a misread bound on a tuple column; one an empty key that Cassandra overlooks beside contradictory bounds. Three were
values in a map with collections as keys: in the one replayed, two differently written keys of a literal were equal, and
Cassandra keeps either value from run to run. The generator and the comparison now exclude all four kinds.

Afterwards, 60 seeds on three nodes (29,958 statements) with the fixed script, and 70 on the in-memory store (35,067),
showed no difference.
