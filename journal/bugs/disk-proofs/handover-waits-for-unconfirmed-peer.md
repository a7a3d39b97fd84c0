# The handovers of rolled-back disks wait without end

**Found by** the simulator: seed 94502189 on 330f949a fails with `no progress: the ring is changing`.

**How it showed.** A cluster grew from one node, and the operator's override ran on several disks. Two nodes then each retried the handover of a rolled-back disk for three minutes, because a third replica took no write.
That range served no QUORUM, and the ring change did not end.

**Likely cause.** The third replica waits for the others to confirm its disk, and they rebuild only after their handovers. Those [no longer time out](restored-handover-times-out.md), so the fix of that loss probably caused this wait. The cause was not traced further.

**Open.** No fix was tried.

**Test.** `SeedKnownIssuesTest.endsHandoverOfRolledBackDiskBesideUnconfirmedPeer` is an expected failure.
