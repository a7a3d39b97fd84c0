# A statement's attempts, and one profile per driver

## Problem

A model-made review of 052ba24f found that one class, `Request`, served every concern of a statement: 604 lines, 29
fields and 41 public members.

- Four causes ran a statement again. Three were private exception classes, which `fail` told apart with `instanceof`.
- A retry built a second `Request` and copied 12 fields by hand. Fields that it did not copy were lost: a wait for the
  metadata lease always was, and the statement's kind was except on one path.
- The limit of eight plans was one counter that three of the four causes decremented again.
- Nothing stated that a write must not be repeated. It followed from two error codes, and
  [was wrong once](../bugs/replication/refused-write-was-visible.md). A statement that writes and returns rows, as a
  conditional one does, would have been repeated silently after a schema change.
- The driver's identity was tested 23 times, in six classes of the `connection` package.

## Design

State is divided by its lifetime. `StatementContext` lasts until the response, and `StatementAttempt` for one execution.
A retry creates an empty attempt, so there is nothing to copy. `StatementRunner.retry` has the one switch over the sealed
`RetryReason`. `StatementMemory` owns the reservations. [Statements](../../docs/internals/statements.md) describes the result.

### How code deep in an evaluation asks for a retry

A time function and a growing response both notice the need several calls below the plan.

| Option | Result |
|---|---|
| One exception that carries the `RetryReason` | Smallest change. But a caller without the right `catch` lets it escape into the coordinator, and `ReservingStore.onSuccess` had none. Not built |
| A sealed result from every `Term.evaluate` and row writer | A test or an allocation per value on the hottest path, in about 20 classes. Not built |
| Decide at compilation whether a `SELECT` needs the clock | Does not cover memory, and asks a peer even if no row is evaluated. Not built |
| `retry` ends the attempt, and an ended attempt ignores every call (kept) | Late callbacks needed that rule already. It adds one boolean test per row |

The cost of the last option is that code runs on for a moment after its attempt has ended. So reserving, sending and
responding each test `isEnded`, and the next attempt starts in a later task.

### Never twice

`tryBeginWrite` marks the attempt before anything is sent, and only `recordNothingApplied` clears the mark. Marking when an
answer shows an effect would leave the writes in flight uncovered. While the mark is set, a retry becomes `WriteFailure`.
So does every other error, since drivers repeat a statement after `Overloaded`, `Unavailable` or `ServerError`.

Clients see one difference: an internal error after a write was sent is `WriteFailure`, and was `ServerError`.

### Drivers

| Option | Result |
|---|---|
| One named flag per quirk, in the existing classes | Shortest, but one class would still interleave four drivers' sequences of events |
| A subclass per driver for everything | Most differences in prepared ids are one condition, and would each become an override |
| Subclasses for events and for Node.js ids, named predicates for the rest (kept) | Each driver's sequence reads from top to bottom, and a connection holds only its own driver's state |

`FrameCodec` took the header, compression and custom payloads from three classes. It has one `ProtocolVersion`. Version 5
wraps frames in checksummed segments, and would go there and in `FrameDecoder`.

## Numbers

**The code did not get shorter.** The guess was that removing the copying and the identity tests would pay for the new
classes. It did not: the split added 211 lines, and the drivers and the codec 163, mostly imports, constructors, accessors
and comments. The largest class went from 604 lines to 352, with 13 fields and 31 public methods.

`RequestPathBenchmark` ran before and after these two changes, alternately, three times each. The JIT compiler made each
figure vary by up to 200 bytes between runs, so the table pairs the runs that compiled alike.

| Bytes allocated per request | Before | After |
|---|---|---|
| Prepared `INSERT` | 5,264; 5,464 | 5,264; 5,464 |
| Prepared `SELECT`, 1 row | 1,608; 1,672 | 1,616; 1,680 |

The context and the memory owner are two new objects. `PlanFence` pays for them: it keeps its first access in a field, and
not in a list. A field of `ResultMemory` and one of the context were removed afterwards, for the remaining 8 bytes.

The times show nothing, because the machine was overloaded. The fastest round of a one-row `SELECT` took 627 to 656 ns
before and 677 to 1,194 ns after, and rounds of one process differed by a factor of up to 10.

## What was left

About 70 lines of `NodeJsPreparedIds` served only ids that a release before 052ba24f gave to a Node.js session. They were
[removed later](../bugs/drivers/nodejs-old-id-false-type-change.md).
