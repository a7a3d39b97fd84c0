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

## What remains

- An atom below the purge horizon is still withheld if the members may have purged a delete of it. A purged delete looks like no delete, so no protocol can tell whether it would revive a row.
- That proof does not cover a node that was cut off for less than the grace period. Every delete that it lacks is above its watermark, and so not purged. The replicas therefore check that
  watermark in place of the timestamps of a last replica's rows, which would otherwise lose everything older than ten days. For other nodes the scan skips the tombstones below the watermark, so
  the rule is not safe as it stands. It would only save writes that `USING TIMESTAMP` had backdated to near the end of the grace period, and has not been tried.
- A batch with several `USING TIMESTAMP` values whose older atoms were all superseded looks like a plain write. Its newer atoms then appear without the writes that superseded the others:
  for a moment in a large partition, and for good if those are backdated. Storage keeps no trace of a superseded atom. Losing every recent write of the partition seemed worse.
- Over 32 MiB of writes with one timestamp, or over 262,144 of them in such a partition, cannot be divided, and stay behind with all older ones.
- The slices of a large partition of counters can show a part of a statement until the last has arrived, since a cell contains many writes.
