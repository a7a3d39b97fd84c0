# A SERIAL read missed a lease after a jump of both clocks

**Found by** a model-made test on three nodes. One was killed, and 1 s later the wall and monotonic clocks of another jumped ahead by 30 s.

**Symptom.** For about a second, `SERIAL` reads through that node returned no row for a lease that had 20 s left.

**Cause.** The node's time was uncertain, but the round read at that time. The result had no value that could still expire, so the round did not check its clock.
Conditional writes were refused only because their votes had too late an HLC time.

**Fix.** A round reads at the earliest time that its uncertainty allows, as plain reads do.

**Test.** `ExpiringValueTest#endsNoLeaseByAClockThatHasJustJumpedAhead`.
