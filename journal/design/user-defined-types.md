# Frozen user-defined types

## Problem

A frozen value is a tuple with names, so cells need nothing new. The difficulty is `ALTER TYPE`: a type changes under stored
keys, under prepared statements, and under coordinators that have not heard of it.

## Keys

A tuple's ordered encoding has one marker per component. With it, a key written before `ALTER TYPE ADD` would differ from the same
key written after, and would not decode.

| Option | Result |
|---|---|
| Refuse `ADD` for a type in any key or set | Cassandra allows it for all but partition keys, and sets of types are common |
| Escape each field, so that an unknown one can be skipped | Zero bytes double at each of 32 levels |
| **End the encoding after the last non-null field** | Cassandra's order, in which trailing nulls do not count. Chosen |

A coordinator that meets a key with an unknown field cannot skip it. It fails the statement, and the plan fence then plans it again
if the node has learned of the change, as it has after a quorum read.

The key drops trailing nulls, and a decimal field may be added later, which must not change the format of cells. So a
user-defined type always counts as lossy: a set element is stored in its cell's path and again in its value, and a clustering value
with trailing nulls gets a cell with its exact bytes. That costs space, and returns the bytes that Cassandra returns.

## Dependencies

Checks at compile time would race: one node drops a type while another creates a table with it, and every node then fails to
resolve that table. A proposal's precondition does not help, since it sees the epoch before a whole batch. So `TypeEditor` checks
in the log's state machine, and reads references from the canonical text, in which one is always `frozen<name>`.

A depth limit is not enough. Eleven types with two fields of the previous one expand to 2,047 definitions, and the protocol
repeats them at every use. Hence limits on the expanded length of a type, checked for every container when an inner type grows, and
of a statement.

## Prepared statements

The id was a hash of the variables' full types, so `ALTER TYPE ADD` would have broken every running Java application. Keeping the
id, as Cassandra does, is wrong too: Python, Node.js and gocql encode by the prepared fields and silently drop a new one. The hash now
takes a type's identity instead of its fields, and the id ends with a number that grows with added fields. With an outdated number:

| Driver | Treatment | Why |
|---|---|---|
| Java | Accepted | Its values carry their type, so nothing is dropped |
| gocql | `Unprepared` | It takes the new id |
| Node.js | `Unprepared` until the values have all fields | It takes the new fields but keeps the old id. A flag per connection would admit requests encoded while the `PREPARE` was in flight |
| Python | `Unprepared`, which ends in its id mismatch error | It never updates a statement's variables. An error was preferred to a lost field |

Node.js retries without a limit, with the old id, and resends a batch unchanged. So it gets `Invalid` once preparing again has not
helped. The first version (26f1cf91) told a changed type from an unknown statement by giving the types their own part of the id.
That changed every id, which would have broken each client that stays up during an upgrade.

A rename changes the identity for everyone: after a swap, no server can tell which names the application means.

## Checks

The differential test now draws from twelve nested types, and its script has 70 statements on types. The only difference was that
Cassandra refuses a field of a descending key as a function's argument.
