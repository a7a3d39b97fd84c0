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
design and at first kept out of the generator; see [the execution entry](../design/cql-execution.md).

## What it found in Cassandra

Each was first suspected to be Tutti's fault. The clearest case: `c0 IN (-1, -1) AND (c1, c2) > (...) AND (c1) <= (...)`
returned two rows where `c0 = -1` with the same bounds returned four. Tutti does not copy these; `docs/reference/cql.md` lists
them, and the generator avoids them or the comparison skips them. About 0.4% of statements are skipped, for example
because Cassandra answers with an internal error.

With filters, it also matched deleted elements of a static collection in `CONTAINS`, and ignored inverted token bounds beside an equality on the key.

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

With filters, 120 seeds on three nodes (58,907 statements) differed in no row. Tutti answered four statements that Cassandra refused: two filters by a
multi-column bound, which are now skipped, a tuple of nulls beside a multi-column bound, and an invalid value beside an empty token range.

## Review of the exclusions

A second reading, by a model that had not written the test, went through every skip and every case that the generator avoids.

| Exclusion | Finding |
|---|---|
| Cassandra answers with an internal error | The same outcome stood for "no node answered", so a run against a dead Cassandra skipped everything and passed. A run now fails above 2% skips; the rate is 0.1% to 0.2% |
| Validity differs with an empty `IN`, or with an empty key beside contradictory bounds | Such a statement selects nothing, so the stores cannot diverge. Documented |
| Bound collections are sorted with Tutti's own code first | Literals are not, so a wrong order would still differ from Cassandra's |
| The generator's five avoided cases | Each is narrow and has a row in `docs/reference/cql.md` |

No exclusion hid a difference. Two gaps are in the generator: no TTL ever expires, and with default settings all data stays
in one memtable, with at most one partition per range. The second is closed by starting Tutti with tiny limits.

| Three Tutti nodes, after scans began to carry rows | Seeds | Differences |
|---|---|---|
| 16 ranges, 16 KiB memtables, 256-byte blocks, an 8 KiB cache | 9000 to 9149 | 0 |
| Defaults; 30,089 statements, 32 skipped | 9200 to 9259 | 0 |
| As the first, with 64-byte blocks, after large rows got their own; 30,049 statements, 72 skipped | 9400 to 9459 | 0 |
| Defaults, with user-defined types; 25,103 statements, 10 skipped | 31000 to 31049 | 0 |
| As the first, with user-defined types; 24,998 statements, 115 skipped | 32000 to 32049 | 0 |
