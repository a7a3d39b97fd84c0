# Node.js stored values encoded by another type

Found twice by a model-run test of CQL. After `int` was changed to `float` and back, writes of 5 stored 1084227584. With one node
cut off during the change, they stored 7e-45, at QUORUM and through healthy nodes.

## Cause

The server took an id as proof of the types by which a client encodes. After `Unprepared`, the Node.js driver keeps its id, but
takes the variable types of the next `PREPARE` result, for all nodes.

## Fix

That driver never gets such a result with other types, or with fewer fields than its id stands for.

| The node | Answer |
|---|---|
| Has the id in its cache | `Invalid` at once |
| Does not know the id | `Unprepared`, and `Invalid` to the `PREPARE` of the same text. The driver's ids hold a checksum of the text in place of the result version, which it never needs |
| Does not know an id from b18cc03, which has no checksum | [`Invalid` at once](nodejs-old-id-false-type-change.md). At first, a `PREPARE` that yielded another key waited up to 2 s for one that yielded this key |

A table version in the id was rejected: it does not help when the id is current and the node is behind, and b18cc03 accepts no
longer id, so sessions would not survive an upgrade or a rollback.

The same reading found that the Python driver stores a `PREPARE` result's columns under its old id even after an id mismatch. It now
gets no columns from a `PREPARE` that may be such a repeat.

## Cost and limits

A client that took wrong types from b18cc03 keeps them until it restarts. No node can notice that, since the id is current and the values are valid, so the changelog has an upgrade step.

## A stalled client

A later model-run review found that the match relied on time. If the client's `PREPARE` arrived after the 2 s had refused another one, or after its report
had expired at 30 s, it got the new types. A pending report of this driver now stays until the connection closes.

## Test

`DriverSchemaChangeTest`: `refusesAChangedTypeWithoutARetry`, `givesNodeJs...` and `givesPython...`.
