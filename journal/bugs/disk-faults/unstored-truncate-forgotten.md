# A node whose disk hung forgot a successful `TRUNCATE` or `DROP ROLE` in a reboot

**Found by** a model-run test of [the second fixes for hung disks](hung-disk-remainders.md), on real nodes. No release had the bug.

**How it showed.** Beside a removed node, the rebooted node returned truncated rows, and acknowledged QUORUM writes that were then lost. Beside a restored disk, it served a dropped role.
The [design entry](../../design/hung-disks.md#the-attempt-that-was-undone) has both histories.

**Cause.** `MetadataLease.tryRefuseUntil` counted a member that had stored neither the change nor a refusal.

**Fix.** It again answers only once its refusal is durable. `OverrideGuard`, its message and its effect on `trust-disk` are gone.

**Cost.** `TRUNCATE`, `DROP` and revocations fail while any disk hangs. A replica's write has one volatile read less.

**Test.** `UnresponsiveMemberTest.reportsNoSuccessThatMemberWhoseDiskHangsWouldForget`.
