# An override says what it risks

**Problem.** `tutti trust-disk` had one form for two jobs. After a power loss it confirms a restart, which is routine and loses nothing. On a damaged disk it gives up rows. It printed the same success
in both cases, and also when it changed nothing, as for a rebuilding node.

| Option | Result |
|---|---|
| One confirmation flag | It would become a habit through the routine case |
| A prompt | Scripts and the admin API bypass it |
| `--not-restored` and `--accept-data-loss`, enforced by the node | Chosen |

**Design.** `--not-restored` states a fact that only the operator knows. It overrides nothing that the node knows to be incomplete: a rebuilding replica, a damaged vote, a detected rollback, or an epoch that it has heard of
and lacks. `--accept-data-loss` alone makes no such statement, so everything that it overrides is recorded as a possible loss. With both, only what is known to be incomplete is recorded.

The node lists its waiting replicas, records the loss, and overrides only the listed ones. So no loss takes effect without its warning. The command exits with 1 if anything is left waiting.

**Wrong guess.** `recover-metadata` first recorded its loss in an ordinary epoch. That epoch selected three acceptors again, of which one was lost and one had a full disk, and so undid the recovery.
The forced epoch now carries the record.

Two more were [found by a test](../reviews/founding-test.md). `--not-restored` confirmed a directory that the node knew to be a copy. And a node of 052ba24f ignored both options,
so the commands now use paths that it lacks. They refuse it even with `--accept-data-loss`, because it would neither list nor record the loss.

**What no design can fix.** An operator's `--accept-data-loss` serves what the remaining disks have, and the rest exists nowhere. A false `--not-restored` is an old image that nothing reveals: if the node could tell, it would not need the statement.
Damage to the last frames of a log looks like a write that a power loss interrupted. Only a peer that has those writes reveals it, and the override skips that peer.

**Tests.** `OverrideTest` asserts each mode's effect, report and record. A random fault of the simulator runs `--not-restored` on every node that was never restored, and the checker excuses nothing for it.
