# An accepted data loss dropped the whole partition of a damaged block

**Found by** a model-run test of the operator's tools, which followed the runbook for a damaged disk.

**How it showed.** Two replicas of a partition of 3,000 rows each had 16 damaged bytes, in different blocks. After
`tutti trust-disk --all --accept-data-loss` and a full repair, no row was left, although each was intact on a replica.

**Cause.** A damaged block hides all rows of its partitions in that file, so that no write appears in part. That is right while a rebuild
can replace them. Nothing ended it when no replica could, so the repair had nothing to merge, and compaction dropped the rows.

**Fix.** While the cluster has an accepted data loss, each shard marks its damaged blocks as *salvaged* in the manifest. Such a block hides only
its own rows. `trust-disk` does that before it makes a range ready. The other nodes do it at their next periodic check, and compact no such file before.

| Rejected option | Why |
|---|---|
| Always hide only the block | One damaged disk could then publish half of a timed-out write that no other replica has |
| Salvage only on the node that runs the command | The others rebuild from it, and drop their intact copies of the rows that it lacks |
| Salvage only the blocks known at the command | Damage is found one block at a time, mostly during the repair that follows |

**Cost.** Until `tutti clear-data-loss`, damage can leave a write in part if no other replica has it. The manifest's record of a block has one more
field, which e44a114f ignores. A damaged segment index still loses its segment, which is up to 512 blocks.

**Test.** `SalvageTest` corrupts data blocks, indexes and fragments of a large row, and reads in both directions.
