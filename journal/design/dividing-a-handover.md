# Dividing the partitions of a handover

## Problem

A removed node [withheld a whole partition](../bugs/membership/handover-withholds-whole-partitions.md) for one old write, or for its size. The reason was atomicity: an atom
that stays behind may have superseded an atom of a write that is sent.

## Options

| Option | Verdict |
|---|---|
| Stage a large partition as files, and commit them as a restore does | It is atomic, but the members read a restore's files from a snapshot's location, which a former member does not have. Not built |
| Divide by rows | A batch can change any rows |
| Divide by HLC time | Writes stay whole, but a later write can supersede a part of an earlier one, and a backdated one the reverse |
| **Divide by timestamp, where no write lies on both sides, and send the highest first** | Chosen. Whatever superseded an atom has at least its timestamp. It serves both cases |

## Writes with mixed timestamps

The first design missed [a batch whose older atoms were all superseded](../bugs/membership/handover-splits-mixed-batch.md). Its other atoms are byte for byte those of a plain write, so no rule of the
handover alone can tell them apart. These options were compared by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| Withhold the whole partition again | It loses every recent write beside one old one |
| Record in each shard that a table has had such a batch | It needs a log record on the write path, and does not follow rows through hints and repair |
| Add a tombstone with the batch's least timestamp | A delete of the partition supersedes it too |
| **Reserve every 64th HLC time for such writes** | Chosen. Every atom carries it wherever it goes, and no format changes |

The mark does not say how old the lost atoms were, so the cut is above the write. A spread of one microsecond is not marked, since each replacement of a collection has it. Instead, a
backdated partition is never cut just below an atom.

A write that a node of protocol version 5 has coordinated has no mark, and so could appear in part. Every write from before the upgrade to version 6 now counts as marked. A partition with a backdated write
then withholds those too, as e44a114f did. `dividesNoPartitionWhileCoordinatorsMayNotMarkMixedWrites` tests that.

## What remains

- A node that was cut off for longer than the grace period withholds the atoms below the purge horizon. Take two histories in which it writes a cell, and in one of which the members later delete
  that cell and purge the tombstone. Afterwards all disks are equal, and the cell must appear in one history and not in the other. Only keeping every tombstone until the node returns would
  separate them. Most removed nodes never do, and a removal is how an operator lets purging resume. `handsOverWriteOfNodeThatWasCutOffForLongerThanTheGracePeriod` is expected to fail.
- A write with mixed timestamps shares its slice with all older writes of its partition. If they exceed 32 MiB, they stay behind and are reported. Only staging the partition on each replica would end that.
- Over 32 MiB of writes with one timestamp, or over 262,144 of them in such a partition, cannot be divided, and stay behind with all older ones.
- The slices of a large partition of counters can show a part of a statement until the last has arrived, since a cell contains many writes.
