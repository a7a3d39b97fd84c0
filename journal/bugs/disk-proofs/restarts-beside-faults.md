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
| Hold requests during the check | Every kind of request would need that path, and a node that dies during its start would still cost 6 s |

**Cost.** Nothing per request. A start takes two more round trips, or one more round timeout (2 s) beside a node that gossip reports alive and that does not answer.
The queries need protocol version 6.

**Result.** On real nodes, 0 of 100 requests failed beside the broken link, and none in three starts of the down node.

**Tests.** `RestartBesideFaultTest`.

## What remains

A node that returns from a partition does not start again, so it makes no offer. If another replica restarted its process meanwhile, that one's proof
is withdrawn from the first contact until its next query has succeeded, which is about a tick after its connection. That follows from the code, and was not measured.
