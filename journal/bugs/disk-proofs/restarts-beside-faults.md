# Restarts beside another fault ended QUORUM

**Found by** model-run tests on real nodes. The reboots beside an excluded rack have [their own entry](../../design/reboots-beside-an-excluded-rack.md).

| How it showed | Cause |
|---|---|
| Two of three nodes had no link. One restarted its process, and refused 100 of 100 QUORUM requests a minute later | The marker's proof waits for the check of every observer that gossip reports alive. Only a round could make that check, and gossip needs no direct link |
| A down node started, and 5 to 15 requests failed, because another replica had restarted meanwhile | Its first round withdrew that replica's proof on all shards, until each had run a round in return |

**Fix.** `ObserverChecks` fetches an observer's position with a query of its own, and checks the disk as a round does.

- At each tick, a shard queries its unchecked live observers directly, through a reachable peer, and through any live member.
- A starting node first asks the shards that it observes to query it. None of its shards sends a round before all of those have answered or timed out.

The proof is as strong as before: it still waits for the same positions. A fetched position ends only that wait, and counts for no other proof.

| Rejected | Why |
|---|---|
| Regard an observer as unreachable after some failed rounds | The observer behind the broken link may be the only one that refutes a restored marker |
| Put the position into the first round | That checks one pair of shards, while the contact withdraws the proof of all. It also misses the observers in the rack |
| Only hold requests during the check | Not enough by itself: a node that dies during its start would still cost 6 s |

**Cost.** Nothing per request. A start takes two more round trips, or one more round timeout (2 s) beside a node that gossip reports alive and that does not answer.
The queries need protocol version 6.

**Result.** On real nodes, 0 of 100 requests failed beside the broken link, and none in three starts of the down node.

**Tests.** `RestartBesideFaultTest`.

## A return from a partition

Such a node does not start again, so it makes no offer. With six real nodes, a rack that returned from a partition failed 14, 40 and 6 requests within 0.4 s, because a replica had restarted its process meanwhile.
Withdrawing the proof later would weaken it. So `DiskCheckWait` holds the reads, writes, acknowledgements and forwarded statements of a provisional replica for up to three ticks, and they are then judged again.
The same three heals then failed no request.

**Cost.** If the check does not come, requests that need this replica wait for up to 1.5 s before they fail, once per withdrawal.

## What remains

By the code, a counter's round, a vote or a read repair that is between two steps at the moment of the withdrawal can still be refused. Three heals under increments and conditional inserts showed no such refusal.
