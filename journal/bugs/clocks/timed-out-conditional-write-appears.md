# With one wrong clock, a timed-out conditional write appeared after a SERIAL read had missed it

**Found by** a model-run review. The guarantees named the exception, and the simulator stopped checking timeouts after any clock fault.

**How it showed.** In the simulator, a coordinator whose clocks jump ahead answers `WriteTimeout` at once. A `SERIAL` read finds no row, and the delayed statement is then applied.

**Cause.** Only the proposer's clock decided whether the coordinator still waited. The bound of 4 s after the arrival also left out a pause of the coordinator under 0.5 s.

**Fix.** After its promises, the proposer [asks the coordinator](../../design/late-conditional-writes.md). That confirms for at most 3 s by its own monotonic clock, which leaves 1 s for an undetected pause.

**Cost.** One round trip without a sync for a forwarded conditional write, and two new messages from protocol version 6 on.

**Tests.** `LateUpdateTest.appliesNoUpdateAfterTimeoutOfCoordinatorWhoseClockRaces` and `appliesUpdateOnceIfItsReplicaIsPausedWithItsClocks`. `TransactionWorkload` checks every timeout, whatever the clocks do.
