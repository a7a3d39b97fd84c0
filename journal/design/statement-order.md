# Statements are ordered by the client's timestamp

## Problem

A `TRUNCATE`, `DROP`, `GRANT` or `ALTER` can arrive after its client has moved on: TCP retransmits it, a driver retries it, or a
speculative execution loses the race. It then deletes later writes or undoes a later change. Likewise a late write reappears in a
truncated table. On 052ba24f, with three real nodes and correct clocks:

| Trigger | Lost |
|---|---|
| The Python driver's first `TRUNCATE` is retransmitted after a successful repeat | 100 of 100 QUORUM writes |
| The Java driver executes `TRUNCATE` speculatively under 15% packet loss | 2 and 4 of 40 |

## Options

| Option | Result |
|---|---|
| Estimate when the request was sent, from the connection's earlier timestamps, and refuse a change that is 1.9 s old | [Built](../bugs/schema/late-truncate.md) in several steps, each of which closed one trigger. It needed errors per driver, and left the two losses above. A delay on a new connection, or below 1.9 s, stayed invisible |
| A table-wide tombstone at the statement's timestamp | Rows with a later `USING TIMESTAMP` survive a `TRUNCATE`. It covers no `DROP`, and frees no space. Not built |
| Compare the cells' timestamps | An import with old `USING TIMESTAMP` values could never follow a `TRUNCATE`. Not built |
| **Compare the requests' default timestamps** | 0 of 100 and 0 of 40 lost. Exact for one client at any delay, and between clients as exact as their clocks |

The wrong guess behind the first option was that a delayed statement cannot be told from a prompt one of a slow client, so that
nothing could be done. The two are indeed alike, but need not be told apart. Refusing both is safe, and a slow client's own
statements are still in order among themselves. It can write, truncate and write again, as long as no other client interferes.

[The internals](../../docs/internals/schema-changes.md) describe the result. `SendTimeEstimator`, `RetryGuard`, `UnpreparedAttempts`,
`LateChangeDetector` and `PropertyDifference` are deleted.

## Decisions within it

**What conflicts.** The first idea was one timestamp per property, and a refusal of any lower one. It would refuse ordinary use
even with perfect clocks: instances of an application run `CREATE KEYSPACE IF NOT EXISTS` and `CREATE TABLE IF NOT EXISTS` together,
and their requests overtake each other. A record therefore says whether the property was set or removed, and to what value. A
statement conflicts only with a later opposite, a later different value, or a later removal of what contains it. A removal also
conflicts with a later change of anything inside it. Types and roles follow the same rule. A swap of two field names is the one
statement whose own repeat undoes it. Refusing an equal timestamp was not enough: the Java driver's speculative executions undid 8 of
10 swaps. The same swap is now refused within 10 s.

At first a removal ignored later removals inside it, since they seemed to commute. Two seeds of the new workload refuted that: a
`DROP` of a column was delayed past a write to that column and a `TRUNCATE`. The truncation had retired the write's timestamp, so
the drop was applied, although the later write had succeeded. A drop now conflicts with a later truncation or drop of its rows.

**No-ops are recorded.** That costs one epoch per `IF [NOT] EXISTS` statement that finds nothing to do. Without it, a timed-out
`CREATE ROLE` could arrive after `DROP ROLE IF EXISTS` had succeeded. The record is in the entry that decides the rejection,
since a second proposal would leave a window.

**Statements without a timestamp** use their arrival. With no tolerance, one such client would be refused whenever two nodes'
clocks differ by more than a round trip. They keep the former 1.9 s, which is below the shortest default timeout of a driver.

**A write that waited for one intent** used to skip all later ones, so that it could not starve. That is wrong once the first
truncation succeeds: the write's timestamp was recorded for the old table id, and a second, older `TRUNCATE` would not see it.
It now skips them only if its table is unchanged. Starvation needs endless truncations with older timestamps, which do not exist.

**Maxima are kept per shard.** Timestamps rise with every write, so one shared maximum would move a cache line between shards
each time. The former detector avoided that by rounding up to 50 ms, which would now refuse a `TRUNCATE` right after a write.

**A restart or a departure** forgets maxima. Persisting them would put a disk write on the write path. The survey assumes the
event's time plus the 2 s that a client may be ahead. The member reports the event's age, because a node that has just started may
not know that its wall clock is wrong. The statement cannot wait this out, because its timestamp is fixed. So the events
end later instead: a restarted node opens its client port after 2 s, and the commands for a departure return after 2 s. A node with
peers took 3.5 s anyway, and a single node starts about 2 s later.

**An unresponsive member** cannot be surveyed, and `cql.allow_changes_with_silent_nodes` proceeds without it. Assuming the present
for its writes would refuse every such statement. At first only one that arrived 1.9 s late was refused. That
[lost QUORUM writes](../reviews/ordering-test.md), also after a longer wait for the acceptors. Each replica now keeps the highest
timestamp per coordinator, at the cost of one map lookup per remote write. The message lacks the request's timestamp, so it takes the
higher of the atoms' timestamp and their HLC time. A maximum per table would compare every writer's HLC time with the client's
clock, and refuse a `TRUNCATE` right after a write whenever a node's clock is ahead.

**Expiry** raises one floor for all properties. At first tables in `import_mode` ignored it for writes. But records expire only when
another is added, so an import with backdated default timestamps stayed refused after a `TRUNCATE`. A write that is older than any
record can be now counts from its arrival, which also protects the import from a delayed `TRUNCATE`.

**The error is `Invalid`.** Drivers repeat `Unavailable` and `Overloaded`, which cannot help with the same timestamp, and the Java
driver discards the text of the first. With the substitutes gone, a Java application sees the plain `Unavailable` while a node is
down. The shell adds the remedy, and the coordinator logs it.

**During an upgrade** no record can be stored. A new coordinator refuses a schema statement that is 1.9 s old, which is at least as
strict as the deleted detector. It reads an old member's idle time as a timestamp, less that member's rounding. On three real nodes
with one, two and three upgraded, 135 alternating statements of one Python session had no refusal in any phase. A `TRUNCATE` that a
write had overtaken by 0.2 s was refused by every new coordinator, whichever node had the write, and by no old one.

## Cost

- A `TRUNCATE` or `DROP` of a table that is being written is refused. So is a write from a client whose clock is still behind the last
  `TRUNCATE`. `cql.statement_order_tolerance` accepts both, and is zero by default because it reopens the loss for shorter delays.
- Every `TRUNCATE` and `DROP` asks all members once more. Its median was 78 ms before and 52 ms after, in one run on a busy machine, so
  the cost is below the noise at three nodes.
- A client that sends sequence numbers or old times as default timestamps must move them to `USING TIMESTAMP`.

## What no design can fix

- **A statement without a timestamp that the network delays.** Its bytes and its time of arrival equal those of a statement that the
  application has just sent. Refusing it would refuse every statement of that client.
- **A retry that draws a new timestamp after the application's next statement.** The nodes see `TRUNCATE`, `INSERT`, `TRUNCATE` with
  rising timestamps, exactly as from an application that means it. The Java driver and gocql draw a timestamp per attempt. It takes an attempt that
  starts after the call has ended, as in a race between the driver's thread and the application's.
- **A `GRANT` or `ALTER` that is under 2 s late during an upgrade.** A coordinator of 052ba24f stores no timestamp, and nothing at all for
  a statement that changes nothing. There is no later statement to compare with.
- **Clients whose clocks differ.** A delay shorter than the difference is invisible, for the same reason as in
  [client clocks](client-clocks.md).
