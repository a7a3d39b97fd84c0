# After an accepted data loss, reads and snapshots trusted a replica that lacked rows

**Found by** a model-run test of the operator's tools, on two real nodes.

**How it showed.** After the steps in the status warning, QUORUM reads through one node missed 8 of 3,000 rows that the other had. A snapshot from before the repair lacked them too.

**Cause.** An override raises a replica's complete HLC time over its missing rows. Only the warning kept reads from relying on that time, and the operator could clear it
at any moment. Its advice repaired one node. Snapshots and the folds of counters ignored the warning.

**Fix.** The override stores a mark with the replica, which a snapshot of it passes on. `ReplicaMerger` audits a marked replica against all peers, and then clears the mark.
Summaries, snapshots, folds and moves wait for that. The warning names `repair --all --full --wait`.

**Cost.** One audit of the overridden ranges. Their snapshots fail, and their moves wait, until it has ended.

**Tests.** `IncompleteSourceTest.trustsNoSingleReplicaUntilItHasMerged`. The other tests of that class start no repair.
