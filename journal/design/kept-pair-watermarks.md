# Keeping pair watermarks across versions and restarts

## Problem

While one replica is down, the complete HLC time stands still. A pull without a pair watermark and a matching import token scans from there, and so
compares the whole outage. Two events threw both away:

- **A new version of the replica set** replaced every link and aborted its pulls. Simulator seed 70035967 of commit e085456a converged after 187 s
  against a limit of 180 s, because a cutover fell into a catch-up whose pulls took 40 s each.
- **A restart.** Both survivors then scanned the outage. After two hours at 20,000 writes/s that is 144 million rows, before a rebooted node could serve.

## What the reset was doing

It served three purposes, of which only the first is about the scan.

| Purpose | Now |
|---|---|
| Bound the scan | The token says that the receiver has all that the source holds up to the pair watermark. That is a statement about two disks, and no version changes it |
| Make each proof rest on a pull at the present version. A peer may have imported a departed member's writes, which its totals do not show | `ReplicaLink.getVerifiedHlcTime` and `wasSyncedAs` say nothing until this process has pulled at this version |
| Fail a read repair that a bootstrap of the next version may have overtaken | Pulls of a partition, and audits, still end at a new version |

## Options for a restart

| Option | Result |
|---|---|
| Store only the receiver's side | The restarted node's pull is short, but its peer scans the outage. A second reboot during that scan waits for it |
| Store all links at every tick | Two random tokens for each of 8,192 links are about 180 kB, twice a second, in a healthy cluster too |
| Store the links that are over 10 s ahead, every 5 s | Chosen. A healthy cluster stores nothing. Tokens became a counter from a random start, so that their columns compress |

A stored token must never become valid again after the source has changed below the pair watermark:

- An import from a third replica deletes the whole record first, in log order. Rewriting it for each read repair would cost more than the next periodic save.
- An old disk admits writes below the peer's pair watermark. The peer stores its observed log position before that watermark, so its check reveals such a disk. A restored token
  waits for that check, and the source refuses pulls until then. Answering without the token would have been safe, but would have started the very scan that the token avoids.
- Commit 052ba24f imports without deleting the record. So nothing is stored while a node can still go back to it.

## What failed

- The first version cleared only the kept link's time, not its flags. A retained replica of a shrinking range needs no particular time, so it reported its bootstrap
  from a round of the earlier version. The first sweep lost an acknowledged write at its 96th seed. Both now depend on one check.
- Reads that confirm from memory first added the two tokens of a pair. Counters make such sums collide, so they are hashed.

## Result

In `PairWatermarkTest`, 400 rows are written during an outage. After a restart or a new version both survivors pull each other and scan 0 bytes, and a pull that
is running at the change of version completes. Seed 70035967 cannot be replayed, because any change of the code changes a seed's history; the last scenario stands for it.

A change of the shard count still drops the record, and a change of address drops that peer's links.
