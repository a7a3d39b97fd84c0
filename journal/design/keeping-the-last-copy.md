# When a rebuild may discard its old rows

A rebuild discards its rows because one of them may be deleted, by a tombstone that the damage took and the peers have purged. But a source can lack rows too.
[Model-run tests lost 8 to 17 intact rows](../bugs/disk-proofs/rebuild-discards-for-incomplete-source.md) that way. Beside an overridden source, a row that only the
rebuilding replica has is either intact or deleted, and no node can tell which.

The options were compared by reasoning. Only the chosen ones were built.

| Option | Result |
|---|---|
| Check a source only if no second one is reachable | Keeps the speed of e44a114f. It loses rows that are damaged on both sources, or if the second has just died |
| Always check one source | Misses damage that arises in a sole source after the check |
| Always stage the snapshot before the discard | A replica cannot be pulled before its discard. A peer that reboots would lack its proof, and the range its quorum, for the whole rebuild |
| Stage the snapshot of a sole source, and check one of several | The first choice. It lost the rows if both sources failed between the check and the snapshot |
| Stage the snapshot, unless there are several sources and a peer waits for its proof. Then check one source | The second choice. The loss then also took a reboot during the rebuild |
| **Always stage it, and let peers pull the atoms above the discard's bound meanwhile** | Chosen. That a replica cannot be pulled before its discard was a wrong guess. Only a full disk still checks a source and discards first |
| Keep the discarded files until the rebuild has ended | It would cover the rest, but storage would have to undo a discard, and compactions would free no space meanwhile. Not built |
| Override all replicas in one epoch, or in two phases | Overrides are used when no epoch can be decided. Neither covers a block that is found later |
| Always keep the rows beside an overridden source | Needs no second command, but an old image would revive every row that was deleted since |
| Keep them only after `--all` | Two commands for single nodes would still lose rows |
| **Keep them if nothing can have been purged, or if this disk was overridden too. Otherwise wait** | Chosen. It neither loses nor revives a row unless the operator has accepted that for this disk |

Internal tables purge sooner than the users' tables, and do not count in that test. A kept row of theirs can repeat a logged batch or a conditional write, with its original timestamp.

The marks are one optional column of the stored state, and two bits of a round. e44a114f ignores both, so they need no protocol version.
A node of that release whose only source is unmerged keeps its rows, and waits until it is upgraded.

A first draft let no bootstrap even discard beside an unmerged source. That would deadlock: the merge needs ready peers, and those must first pull the learner. Only its snapshot waits.
