# Shrinking the cluster and replication modules

**Problem.** The restructuring left the main source longer, not shorter. These two modules had 36,028 lines. The goal was 1,200
fewer, with the same behaviour, formats and tests, and without denser layout or fewer comments. The result is 490 fewer.

## How candidates were found

| Search | Found |
|---|---|
| Methods that no main class references, from the class files of all modules | 2 unused methods, 2 unread status fields, and about 10 methods and constructors that only tests call |
| Fields that nothing reads | None |
| Parameters that get the same constant from every caller | `acceptsEmptyPages`, and tuning constants that belong to their callers |
| Runs of 5 equal lines | Withers and parameter lists. No algorithm is written twice |
| Reading most of both modules | The plumbing below |

The wrong guess was that there would be much dead or repeated logic. Nearly every branch here handles a distinct fault, and has a
test or a safeguard entry.

## What was done

| Change | Lines |
|---|---|
| Dropped the fallbacks for peers below the compatibility floor. `RemoteSession` replaces `PageFetcher`, `SessionRenewer` and two copies of the close. One `Tally` replaces twelve getters | −105 |
| Merged the interface `Convergence` with its only implementation. Shortened the withers, and moved test-only code into the tests | −225 |
| `MemberContext` carries liveness and time, which 15 classes each took and stored. Classes without state became records | −160 |

`PullRequest.acceptsEmptyPages` stays on the wire, always true, because a source of protocol version 4 reads it. Two test cases
went with the code that they tested: a receiver that refuses empty pages, and a digest request without a scan id.

**Check.** Forty simulator seeds gave the same number of events, writes and reads before and after each landed step. That check
and the module's tests caught one mistake before it landed: a scripted edit had overwritten a handler's registration.

## What was rejected

| Option | Lines | Why not |
|---|---|---|
| Generate or reflect the withers | About −100 | It needs an annotation processor, or loses the compiler's check of names |
| Make the fields of `PeerShard` and `ReplicaLink` public | About −120 | Several setters keep invariants, and the rest would look the same |
| Remove the narrow storage accessors of the three contexts | About −45 | They show which part of the engine a class uses |
| Move the short constructors of `SchemaChange` and the tiny settings into tests | About −50 | Tests of several modules use them, so each module would need a copy |
| One class for the four delayed checks, such as `Activator` | About 0 | Their delays and end conditions differ |
| Split `ClusterMember`, 451 lines | About +30 | It wires the protocols and hops to the control loop. Only its 60 lines about termination are a second job |
| Split `RangeReplica`, 560 lines | About +40 | Its one job is the invariants between a replica's state and its HLC times. Two classes would share the setters that are now private. Only the loops over its links moved out later, to `ReplicaLinks` |

The line counts of rejected options are estimates. A larger cut needs a feature to go, such as timed disk proofs or hints.

## The manual

A first reading of docs/internals, before any code, stopped at these places:

| Page | Obstacle | Fix |
|---|---|---|
| architecture | No reading order. "Anti-entropy", "hints" and "audit" were not defined, and `stamp` had another name elsewhere | Added or renamed |
| write | "Closed timestamp", "grace period", "mutation" and "rebuilding" were used before any definition | A table of terms |
| read | "Pull", "incarnation" and "grace period" were not defined | Defined at first use |
| schema-changes | "Member", "publish" and "control loop" were not defined | Added to its table |
| anti-entropy | Five kinds of time without an example, no class names, and "copy" for replica | [A repair round](../../docs/internals/repair-round.md) |
