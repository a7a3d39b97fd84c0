# The status permitted a reboot before the replicas were durably covered

**Found by** seed 319 of the simulator's MIXED profile, once `OutageFaults` rebooted every rack that the status permits.

**Symptom.** Seven nodes were in two racks, and one node was excluded. The other rack had both remaining replicas of one range, and lost power as soon as the status permitted it.
The range then had no quorum until the excluded node returned.

**Cause.** A replica counted as covered once its mark was in memory, but the log gets the mark only at the next tick. The replay showed that both replicas restarted without it.
Unconfirmed replicas cover nobody, so they were right to wait. The reboot of one node hid the mistake, because its covered peer covers it again.

The status had a second such gap, which was found by reading the code. A node that had not applied the exclusion yet reported no uncovered range, and so counted as covered.
The simulator's check compared the epochs, but `tutti status` did not.

**Fix.** A shard reports a range as uncovered until the log has synced its mark. A node's report has the epoch that its shards have applied, and the status permits no reboot while that is behind.
The proofs are unchanged: they still use the mark in memory, which is true of the replica whether or not it is logged.
Logging each mark at once would only have shortened the gap.

**Cost.** Nothing per request, and no further sync. The status permits a reboot up to one tick later, and says `would not yet survive` while any epoch is on its way to a replica.
A replica takes 8 more bytes of heap. The comparison of epochs needs protocol version 6.

**Tests.** `RebootToleranceTest.servesQuorumAfterRackRebootAsSoonAsStatusPermitsIt` and `StatusSummarizerTest.permitsNoRebootUntilEveryReplicaHasAppliedTheExclusion`.
A first draft of the scenario passed without the fix, because one of the two marks had been logged. It now delays the rounds within the rack, so that both are set within one tick.
