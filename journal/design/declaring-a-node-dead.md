# Declaring a node dead

## The problem

Three ways to give up a node lost acknowledged writes or access control without a word. Model-made scripts showed the
first two on real processes of 052ba24f.

| Case | Result |
|---|---|
| A running node is cut off from its peers and the operator, and removed | 107 of 107 writes at ONE lost, 21 of them from its first 10 s |
| Both holders of QUORUM writes are replaced, as the runbook advised when `remove-node` refused | 27 of 200 QUORUM writes lost, and no warning |
| A removed machine keeps its certificate | It can join again, and is sent a share of all data |

The first script now loses 0 of 106 writes. In the second, the second replacement is refused.

## A node that was running after all

| Option | Verdict |
|---|---|
| A lease: stop serving after 10 s without a peer | Rejected. It saves at most 86 of the 107 writes, and ends ONE on the last live replica |
| Ask the node's admin port before the removal | Kept from before, but the operator is often cut off from it too |
| `--node-is-stopped` | Chosen, since only the operator can stop the node's outdated reads. It does not help if the operator is wrong |
| The new owners pull from the node, as in a repair | Rejected on paper. The atoms lie below the owners' closed timestamps and watermarks, so no round would spread them, and they could arrive under a purged tombstone |
| The node writes its atoms again, as a restore does | Chosen. A new HLC time keeps the watermarks true, and the refusal of backdated timestamps already protects purged deletes |

The earlier entry on this bug called a handover unsafe, because a late write could revive a deleted row. That was a wrong
guess for any write within the grace period: no tombstone that covers it can have been purged.

**In the running process, or after a restart?** A handover must also survive a kill, so a start has to do it anyway. The
running process therefore only starts again, which also ends its client connections before the scan.

**The excluding epoch destroys the evidence.** A shard that applies it retires its replicas, overwrites their watermarks and
discards their ranges, in a race with the node's exit. A check in each shard would miss an epoch that arrives while storage
recovers. So the log withholds that epoch from everything.

**A leaving node** that was removed while cut off may see only a later epoch without it, and took that for the end of its
decommission. The metadata now lists the disks that were declared dead.

**Splitting a partition** would save more: its recent writes beside one that is too old, or more than 32 MiB in pieces. In
descending order of timestamps each piece contains whatever superseded its atoms, except for a batch with several timestamps.
The atom that would reveal such a batch is the superseded one, which is gone. So a partition stays whole.

**The first checker was nearly blind.** It excused every handover that left anything behind, and with the simulator's grace
periods of a few seconds, 29 of 32 did. A receiver that dropped all writes took 433 seeds to catch. The node now reports the
tokens that stay behind, which an operator needs too, and the checker excuses only those. That receiver is now caught by the fourth seed.

**The last replica.** A watermark says that the replicas of that time had an atom. It says nothing once all of them are
declared dead. The first version read everything only if the keyspace's factor was 1 at the time of the handover. A model-made
test raised the factor after the replacement, and lost 107 of 107 writes; another replaced both of two replicas, and lost 131 of 131.
Both nodes reported success, and told the operator to empty the only copy. The excluding epoch now records the keyspaces of which
the disk was the last replica. A record by range would send less, but would put up to 8 KiB per keyspace into the metadata.

**The end of the grace period.** The receiver judged a write's age by its closed timestamp, which is 2 s behind the coordinator's
time. It retried the writes in between for 1.5 s per batch, while later ones became too old as well. With a grace period of 30 s,
a handover took 33 s and saved 955 partitions. It now uses the coordinator's clock.

**Not done.** The original of a copied directory is still a member, at another address. It exits when it learns that, and
says that it keeps its writes at ONE. Its peers have seen later log positions of the same disk id, so it may begin a rebuild
before it could hand anything over.

## Replacements

`RemovalGuard` as it was would refuse every replacement while another replica is down, and after every power loss. Those are
safe, because a rebuild waits for all other replicas. So for a replacement, a replica counts unless it is known to be empty.

That leaves a first replacement that is down again before the end of its rebuild.

| Option | Verdict |
|---|---|
| Count no replica that is down and was ever a replacement | Refuses safe replacements for the rest of that node's life |
| Ask the live peers whether their watermark has passed its admission | No answer if all peers wait to record a shard count, for which replacing the lost acceptor is the remedy |
| The replacement reports the end of its rebuild in an epoch | Chosen. It costs one epoch per replacement |

A precondition sees only the epoch before its entry, so two replacements in one entry would each count the other's old disk.
The guard remembers which nodes it has passed for that epoch.

A seed of 052ba24f admits any replacement. In a mixed cluster, a model-made test replaced the second holder through such a seed,
and QUORUM reads missed 144 of 144 writes. A replacement therefore asks by a method that those seeds lack, and goes on to its
next seed. A replacement that itself runs 052ba24f is still unchecked there.

A replica that is down and damaged still counts, since nobody knows of the damage. That is the loss of two disks of a range.

## Accepted data loss

Overrides are used when no epoch can be decided, and during upgrades. So the record goes to a local file first, and into the
metadata when it can. It precedes the override, whose outcome may stay unknown. A warning that never ends would hide later
ones, hence `tutti clear-data-loss`.

## Certificates

`tutti init` issues a new key and certificate at each call, so the remedy is one command. Each member reports the fingerprint
that it uses, and a seed compares that of the candidate's TLS handshake with those of former members.

- Refusing such a certificate at the handshake was rejected. The node could neither learn of its removal nor hand over, and a
  certificate that names all nodes' addresses would stop the cluster. This is therefore no revocation.
- A fingerprint is recorded with the node id and address. `--replace` keeps both, so a machine with a new disk keeps its certificate.
- A node that died before the upgrade, or within seconds of joining, has reported none.

## Copied directories

With peers, a copy counts only after all of them have fenced the original. Without any, both would serve. Requiring the
confirmation for every copy would stop each restore from files, although no original can run at the same address. Requiring
it for every new address would stop each single node in a container. So it takes a copy, a new address and no peer. A
block-level clone keeps its inode numbers, and looks like a moved disk.

## What no design can fix

A write at ONE is acknowledged by one disk. If that disk is destroyed in the next instant, no other node has seen the write.
Waiting for a second copy is TWO. `ReplacementTest.losesWriteAtOneWithItsOnlyDisk` shows it.

A node that is cut off receives the same messages whether it was removed or its peers have died. It must serve ONE in both
cases or in neither, so its reads are outdated until the operator stops it. `ExclusionTest` shows that.
