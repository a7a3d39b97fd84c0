# From a CQL request to row lists and back

## Problem

The target leaves a few microseconds of CPU per operation. The budget for the CQL layer was 1 µs per prepared request
plus 30 ns per returned row. It also has to agree with Cassandra on a large surface, with little code.

## Design

- A statement compiles once, straight from ANTLR's typed parse tree, to a plan. There is no second syntax tree: a plan
  that a schema change has outdated is compiled again from its text.
- Each type has a prefix-free, order-preserving encoding, so storage compares bytes and knows no types. Descending
  columns are inverted. A multi-column bound on columns of mixed order is a union of one slice per column.
- System tables are built in the stored row format and go through the same `SELECT` code, which gives them projection,
  `IN` and paging. `system.peers_v2` with 999 peers is 190 KB and takes 2.4-4.8 ms once compiled, decoding included.
- A read continues from the coordinator's boundary until the page is full. On three loaded nodes with 512 MB heaps, a
  partition of a million rows paged in 1.3-3.0 s in either direction, and `LIMIT 1` behind 999,998 rows under one range
  tombstone took 0.6 s.

## Speed

`RequestPathBenchmark`, ZGC, medians in ns. The machine was shared, and whole runs came out in one of two modes about
1.6 times apart, so only large differences mean anything. Three alternating runs each:

| Version | `INSERT` | 1 row | 50 rows |
|---|---|---|---|
| One virtual call and one array copy per value | 567, 568, 479 | 684, 720, 550 | 9,437, 9,285, 5,900 |
| Flat slots per column, short values copied as two words (kept) | 467, 577, 554 | 574, 618, 664 | 6,955, 6,403, 8,188 |
| That, plus a fast path for plain cells in `AtomCursor` (dropped) | 481, 589, 462 | 712, 659, 521 | 8,549, 7,933, 5,927 |

The per-request budget is met. **The per-row budget is missed**: about 90 ns in the fast mode, against 30. The slots
gained at most a quarter, which is within the noise; they stay because they need no clearing between rows. The guess
that parsing atoms dominates was wrong, and so was the guess that ZGC's barriers do: the parallel collector gave 6,418 ns
beside an `INSERT` of 427. The profile is flat, spread over cursors whose positions live in fields.

What is left is one fused loop with local variables, which would be a second parser of the row format. In the `zolt`
workload 15% of operations return about 20 rows, so reaching 30 ns would save about 0.2 µs per operation, 1% of the
21 µs measured end to end. It was not built.

## Simple statements

A hand-written scanner replaces constants by `?`, and the result is the key of a plan cache; constants are then
converted like bound values. On any error the original text is compiled instead, so the scanner can only be fast or give
up. A five-column `INSERT` takes 1.9-2.5 µs. A test that compares the scanner with the lexer on random fragments found
four disagreements, all on malformed tokens such as `0xP1D` and `-P1D1.5`.

## Decimals as keys

1.5 and 1.50 must be one row, so the ordered encoding drops the scale, and at first a price of 19.90 came back as 19.9.
Appending the scale to the key would have made them two rows. Now a clustering value that does not survive decoding is
also stored as a cell of its own column, which does not keep the row alive, and collection cells with decimal keys start
with the exact key. If that cell expires before the rest of its row, the value shows without trailing zeros.

## Hostile input

Two million mutated frames and statements gave no internal error. Timing large repetitive inputs found what mutation
did not:

| Input | Fault | Fix |
|---|---|---|
| `/* ` 300,000 times | The lexer scanned to the end from each one: no answer in over two minutes | A token for an unterminated comment: 7 ms |
| Seven million constants in one `IN` | The scanner copied them all before the parser refused: 0.9 s | It gives up after 65,535: 0.1 s |
| A valid batch of 10,000 statements | Parsing took 0.2-0.7 s of the shard's loop | Text over 4,096 characters compiles on another thread |

## Cost of the layer

Time in this layer from request bytes to response bytes, without sockets, replication or storage. The ranges are the
medians of three runs on a shared AMD EPYC virtual machine with JDK 25 and ZGC, whose speed varied with other load.

| Request | Time | Allocated |
|---|---|---|
| Prepared `INSERT`, 5 columns | 0.33-0.55 µs | 0.8 KB |
| Prepared `SELECT`, 1 row | 0.39-0.66 µs | 0.8 KB |
| Prepared `SELECT`, 50 rows of 4 columns | 4.8-8.1 µs | 0.7 KB |
| `INSERT` with constants, plan cached | 1.9-2.5 µs | 1.9 KB |

```sh
mvn -q test-compile dependency:build-classpath -pl cql -am -Dmdep.outputFile=target/classpath
java -XX:+UseZGC -cp "cql/target/test-classes:cql/target/classes:$(cat cql/target/classpath)" dev.tutti.cql.RequestPathBenchmark
```
