# Starting at a new address

## Problem

A node refused to start at another address than the recorded one. One node could be replaced with an empty disk, but if all
addresses changed, the acceptors could not reach each other to record anything.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Ask a seed to propose the change, as for a join | Needs a majority of acceptors that have not moved |
| An offline tool that rewrites the metadata from a list | Nodes at different epochs would get different content for one epoch, and a typing error is permanent |
| Gossip addresses and never record them | Shards name peers by address, and nothing would fence a coordinator that sends to a swapped one |
| Run only the control loop at the new address, find the others through the seeds, then decide an epoch | Chosen |

Votes and pings name their receiver's id, so the control loop may use unconfirmed addresses. Shards do not start until the
epoch is decided, and it raises the version of every replica set concerned. One change carries all known moves, because a swap
is valid only as a whole. A copy of a running node's directory is refused by asking the recorded address; if the original is cut
off then, it stops when it learns of the epoch.

A new address has no marker, so moved acceptors are fenced, and their shards cannot prove the disk before the epoch. With one
acceptor down, nothing could start them; `trust-disk` now works on a waiting node, and lifts only that fence.
