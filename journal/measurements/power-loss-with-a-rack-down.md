# A power loss while a rack is down

## The question

A killed process keeps its unsynced writes in the page cache, so only the simulator has dropped them under an [exclusion](../../docs/internals/exclusion.md).
That needs machines whose disks can lose them.

A rack is down and excluded, and then a node of another rack loses power. Do its ranges serve QUORUM within 15 s of its start?
Does every acknowledged write, conditional write, increment and logged batch survive that, and a power loss of all nodes?

Twelve nodes in three racks answer it. They have five metadata acceptors and several replica sets for each node. [Earlier runs](fleet-scale.md) cover scale.

## The answer

Yes to both, in one run of commit 7a215d0a. No answer was wrong, and `tutti verify` found all 623,149 rows identical afterwards.

| Second | Fault | QUORUM requests |
|---|---|---|
| 40 | Rack 1 loses power, and stays down | 15 failed on closed connections |
| 85 | A node of rack 2 loses power | About a quarter failed, until 10 s after its start |
| 130 | A node of rack 3 | The same, until 10 s after its start |
| 175 | Another node of rack 2 | The same, until 13 s after its start |
| 220 | All of rack 2 | **All failed until rack 1 was back**, although rack 2 ran for 40 s of that time |
| 265 | Rack 1 starts | All succeeded from 10 s after its start |
| 325 | All nodes lose power | 94% succeeded after 11 s, and all after 17 s. The last errors were `Overloaded` and timeouts |
| 385 | All nodes lose power, and keep their markers | All succeeded after 11 s |

The outage from second 220 fits a documented limit: two acceptors that reboot together while a third is down [stay fenced](../../docs/internals/exclusion.md#use). The guarantee covers one reboot at a time.

From second 426 to 429, 135 requests failed without an injected fault. One node had a p99 of 6 s then, and logged nothing. **The cause was not found.** The machines were about 95% busy shortly before, and steal was not recorded.

| Load, per second | Checked | Acknowledged |
|---|---|---|
| `tutti bench record`, 2,000 | `tutti bench check` | 331,537 writes and deletes |
| `tutti bench conditional`, 1,000 | Linearizability, and a final read at `SERIAL` | 286,864 applied updates |
| `tutti bench counters`, 1,000 | Each sum lies between the acknowledged and the possible increments | |
| `bench/BatchLoad.java`, 400 | Each batch of three partitions is whole or absent, as its response allows | 136,097 batches |

Another 580 batches had failed with the write type `BATCH`, and all were finished. Of 7,169 with an unknown outcome, 377 appeared whole and the others not at all. None of the 36,154 refused ones appeared.

## Method, and what it does not show

Twelve virtual machines had two processors, one shard and a heap of 1 GiB each. `storage.memtable_size=1MiB` made flushes and compactions frequent.
A node was started 5 s after its power loss. Times are from the start command, so they include the JVM's start. A single node's client port opened after 17 to 19 s, because of its warm-up.

- **The power loss was not a reboot.** It killed the processes and dropped the unsynced writes of the data volume. The kernel kept its boot id and its memory file systems.
  A node recognises a reboot only by the loss of its [marker](../../docs/internals/disk-proofs.md#the-marker), so the start script deleted that.
- In the last fault the markers were kept. A marker that named an unsynced position would have started a rebuild, and no log shows one.
- Each start wrote a file without a sync, as a control. That write was gone after all 35 power losses.
- The log uses `O_DIRECT` and `O_DSYNC`, and this disk keeps such writes. So the run tested the syncs of data files, manifests and metadata, and not a torn log frame.
- This disk tears no block, and any sync saves all earlier creates and renames. So it cannot reveal a missing sync of a directory. Only the simulator covers those cases.
- No power loss fell into the 25 s before the exclusion.
