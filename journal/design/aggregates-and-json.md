# Aggregates, groups and JSON at the coordinator

## Problem

Applications for Cassandra use aggregates, `GROUP BY`, `CAST`, element selection and JSON. They had to come without a new message or stored
format, without work for plain statements, and with [each write shown whole](large-responses.md), although a partition may be read many times.

## Options

| Question | Option | Verdict |
|---|---|---|
| Where to aggregate | At the replicas | Sends less, but differing results cannot be merged, and it needs a new message |
| | At the coordinator, from the reads of a plain `SELECT` | Chosen. The verifier and the memory budget apply unchanged |
| Starting a partition over | Subtract its rows | Impossible for `min` and `max` |
| | Copy the accumulators after each partition | Chosen. Their fields are immutable, so the copy is shallow |
| A page that ends within a group | Put the accumulators in the paging state | The group would join two moments, and the state would be as large as a value |
| | Read the group again on the next page | Chosen. The paging state keeps its format, at the cost of reading one group twice |
| Reading JSON | Jackson's tree | Many times the memory of the text, and fractions become doubles |
| | Jackson's parser, led by the column's type | Chosen. The type bounds the depth, and each value counts in the evaluation budget |
| `1..2`, where `1.` is a float | A predicate in the lexer's rule for floats | ANTLR would not cache the transitions of any number |
| | A token for `1..` that returns its dots to the input | Chosen |

No speed was measured. A plain `SELECT` gains null checks per row, and a plain write one null check.

The features have no cluster feature flag, since only the coordinator knows of them. During an upgrade, a node of the earlier release answers `Invalid`.

## What the comparison with Cassandra 5.0.9 showed

- Its later pages of a `GROUP BY` often fail over protocol version 4, with `ReadFailure` or an invalid paging state. The test compares Tutti's pages with one page of Cassandra.
  That page fails too if a limit is reached within a range tombstone, and the test skips such statements.
- It describes `min` of a `timeuuid` as a custom type, refuses to cast a descending column to its own type, and misorders `SELECT JSON *` with `IN` and `ORDER BY`. Tutti follows none of these.
- Wrong guesses: a zero duration is `""` in JSON, not `"0s"`; `fromJson` fails with `FunctionFailure`, not `Invalid`; and a `timestamp` can be cast to `bigint`.

The JSON of a map's key is a string, so each nested key doubles the escapes: 1,000 quotes within 15 maps would take over 30 MB. The encoder therefore counts its output as it is written.
