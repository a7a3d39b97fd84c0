# What broke at 30, 150 and 1,000 nodes

The method and the current figures are in [docs/internals/scale.md](../../docs/internals/scale.md). All runs used separate one-core virtual
machines with a tunnelled network. Each figure is from one run.

## Run 1: 30 and 150 nodes side by side, commit d93cee7

Formation, schema changes, failure detection and idle cost met their targets at the first attempt. Three things did not.

### A returning rack never caught up

Rack 1 lost power for 120 s under 800 operations/s per node, which keeps the machines about 90% busy. At both sizes it
did not converge while the load ran. At 150 nodes, 160 of a node's 164 ranges were still unready after 60 s, on average.
A node received about 150 rows/s. A partition of the same rack followed at 90 s, and half of the ranges were unready 170 s
after the restart. Everything finished within about 20 s of the load's end.

The first guess was the scheduler's pacing or a retry backoff. `ps -L` showed otherwise: the background threads ran at
nice 19 and had used under a second of CPU each in four minutes. Nice 19 gets 1.5% of a contended core, so the scheduler's
floor of a fifth of a core meant nothing. Machines with a spare core hide this.

| Background threads | Commit | Convergence after the restart command, 150 nodes |
|---|---|---|
| Nice 19 | d93cee7 | Not under load: 197 s, 20 s after the load ended |
| Set to nice 0 with `renice` | 6d9b10a | 58.6 s, of which about 30 s is start-up |

The second commit also gives repair a larger part of the background share, so the gain is not the priority's alone.

### Throughput per node fell to 76%

| Saturation | 30 nodes | 150 nodes | Ratio |
|---|---|---|---|
| Uniform, operations/s per node | 2,050 | 1,548 | 76% |
| Zipf, operations/s per node | 2,450 | 1,861 | 76% |
| Tutti's share of the core, uniform | 32% | 29% | |

The rest of the core went to the tunnel and the kernel, whose cost is per packet. A probable cause, not isolated: each
driver spreads the same requests over five times as many connections, so fewer share a packet.

### Errors after a rack's power loss

At 30 nodes only the requests on the dead connections failed. At 150, 23,000 more timed out, nearly all within 30 s: 0.6%
of the requests in that time. The survivors were 91 to 95% busy, and one reported 877 errors/s against a mean of 24. An
overloaded node times requests out instead of refusing them early, and drivers do not retry a timeout.

## Run 2: 150 nodes and 15 joiners, commit 6d9b10a, background threads set to nice 0

| Finding | Figure |
|---|---|
| Timeouts after the rack's power loss | 2,900 |
| The JIT warm-up at a restart gains little on one core | In run 1, 6.6 s of its 8 s were setup, and it timed out on 16 of 50 nodes |
| Joiners had their data after about 25 s, but the cutover took 90 s | 708 ranges in about 145 epochs |
| Requests failed in the first 15 s of the move | 4,000 `ReadFailure` and 2,400 timeouts of 1.8 million. Joiners were uncompiled, and reported up to 44 ranges unready |

No run gave a wrong answer, and `tutti verify` found the copies identical after each.

## Run 3: 1,000 nodes, commit 595d334

The background threads now run at nice 5, and the scheduler charges CPU time. Fill reports are batched.

| Finding | Evidence |
|---|---|
| Formation took 69 s, of which about 45 s were spent on the seeds | 997 nodes retried their admission against three one-core seeds, which were 100% busy. All then joined in one epoch |
| The plan to offer 190,000 operations/s failed: generators reached 450 each | Three thread dumps all showed `ArrayUtils.rotate` under the driver's `DefaultLoadBalancingPolicy.newQueryPlan`. It moves one element at a time, so it is quadratic in the node count |
| The rack's power loss has no clean error count | The generators were restarted at 500 operations/s each just as it happened. From then until the restart, no request failed; 13 timed out when the rack returned |
| The rack converged 26 s after its restart | Sampled lag. `tutti status --require-converged` did not succeed for 122 s: it needs every node's answer, and one node missed its reports |
| After the partition healed, one replica set took 65 s to converge, against 12 s for the rest | The network reported missing links to one of its nodes during that time. `tutti verify` found two differing rows there after 30 s, and none after 70 s |
| Detection took 9 to 12 s, with no false alarm before it | The network had missing or silent links to at least five nodes at various times |

The partition took 15 s to reach all machines and was complete for only 7 s, so it was not judged for false
acknowledgements. In those 7 s the minority's recorder succeeded at ONE only. One machine stopped answering commands in the
last minute; its node still served.

## Run 4: 150 nodes and 15 joiners, commit b1ea11f, unmodified

The load is that of runs 1 and 2. The outage lasted 149 s.

| | Run 1 | Run 2 | Run 4 |
|---|---|---|---|
| Convergence after the restart | never under load | 58.6 s | 42.7 s |
| Timeouts after the power loss | 23,000 | 2,900 | 73,000 |
| From starting 15 joiners to the last cutover | | 111 s | 59 s |
| Errors during the join | | 6,400 | 19,000 |

Catch-up and cutover are fixed. The timeouts are not: survivors and joiners near 100% of their one core let requests wait
until they expire. The counts vary 25-fold between runs at the same load. Whether the code or a few slow machines made
run 4 worse was not isolated.

## Runs 5 and 6: finding the causes, nodes at commit bf91161

The sampler gained CPU per thread, packets, retransmissions and the collector's log. At saturation the tunnel runs at nice
-10 and, with the hypervisor, takes about 65% of the core. The shard gets 15 to 20%, and for the first 90 s under load the C2
compiler takes as much again. A node that has just started is therefore much slower than its peers.

### The timeouts after a power loss did not reproduce

| Run | Size | Load before the fault | Operations/s per node | Timeouts |
|---|---|---|---|---|
| 5, unchanged nodes | 30 | 50 s at saturation | 1,100 | 0 |
| 6, unchanged nodes | 150 | 90 s at saturation | 800 | 0 |
| 8, with the changes below | 150 | 25 s at 800, so still compiling | 800 | 0 |

So no single change can claim this fix, and the cause of the 2,900 to 73,000 timeouts of runs 1, 2 and 4 is not isolated. The
likely one is a few slow or uncompiled survivors that were offered more than they could serve: 800 operations/s per node
leaves a compiled survivor about 10% of its core. Two guesses were wrong. Requests did not wait for gossip: reads avoid a
silent replica at once, and writes never wait for the third one. Nor was it the collector: it started each cycle at 92% of the
heap and needed 0.6 s, but no log had an allocation stall. Since then a shard that is overloaded refuses early
([overload](../design/overload.md)); that was never triggered in runs 7 to 9.

Holding internode messages for some milliseconds, so that more share a packet, was considered and not built. About 60% of a
survivor's packets belong to clients, and its internode messages already travelled two to a packet.

### The throughput ratio is client fan-in

| Run 6, the same 150 nodes and 30 generators | Operations/s per node | Packets per operation |
|---|---|---|
| Every generator connected to every node | 1,520 | 3.9 |
| Each generator on one slice of the ring (`--ring-slices`, cf6a464) | 2,600 | 2.6 |

This confirms run 1's guess. With all-to-all clients, the comparison between sizes changed two things at once: the node
count and the connections per node. Slices hold the second constant, and also avoid the driver's quadratic query plan without
replacing any part of the driver. The all-to-all ratio stays in the results, and is still a miss: 75% in run 8.

### Join errors came from the planner

Run 6 had 12,300 errors during the join. About 1,110 copies moved, but in only 710 ranges: the three replicas of a run of
ranges each donated its last ranges, so many ranges got two or three new replicas. Their quorums needed a joiner, which was
uncompiled and busy filling. The errors came in two bursts: when the moves began, and when drivers started to use the joiners.

| Option | Outcome |
|---|---|
| Move one replica per epoch, whatever the plan | Not built. The second step still needs the first joiner for its quorums |
| Warm a joiner up before it gets ranges | Not built. The warm-up gained little on one core (run 2) |
| Donors prefer ranges without another move (5c7dfc6) | **0 errors** in run 7, in 70 s from start to the last cutover |

Run 7's build also had the probes below and the admission control, but neither refused a request during the join.

### An isolated node timed out instead of refusing

Only gossip made a replica count as down, after 12 s, and a node whose own links fail may never hear it. Now the coordinator
probes a replica that is late or has disconnected (c115b3f). The probe has the request's timeout. A shorter one would refuse
sooner, but with a rack down it would turn every one-second stall of a survivor into errors. In run 7 the isolated rack's
timeouts stopped within about 4 s of the partition, which took 4 s to apply.

### Status

The first `tutti status` on a machine took 3.4 s and later ones 0.8 s: it recorded the class archive before it exited. It now
records in the background (fc95af4), and loads the JSON library beside the HTTP client. Reports come through one relay per 32
nodes (41d80b0). A tree along the gossip links would reuse open connections, but is up to ten hops deep, and each level needs
its own timeout margin.

## Run 7: 30 and 150 nodes, sliced, commit fc95af4

The rehearsal of run 9. The launch script returned before the nodes served, so the first saturation phase failed and was
repeated after the faults, which therefore ran on tables that were mostly not preloaded. One new defect: when the partition healed, 146 requests got `ReadFailure` or `WriteFailure` from the
healed rack. Gossip had reconnected before the shards, whose connection attempts were still backing off. A replica that has been
down now needs a successful probe (2e2a8e2). In run 9 the healed rack counted one such failure.

## Run 8: 30 and 150 nodes, all-to-all

Run 4's load, with the power loss 25 s after it began. No node returned an error, and the rack converged 37 s after its
restart. The figures for one hot listener and for idle cost at 150 nodes are from this run.

## Run 9: 1,000 nodes, sliced, commit 221f7f0

| Finding | Evidence |
|---|---|
| 2.6 million operations/s, and 1.3 million through the loss of 334 nodes | No timeout from a surviving node. These JVMs had run under load for about a minute when measured, and those of run 7 for eight |
| The slowest restarted node caught up after 52 s, the median after about 30 s | Sampled lag. Near the limit of 60 s; one node was still only vouched for after 47 s |
| `tutti status` still misses: 2.6 s at first and 3.5 s under load | Every node reported each time, and the answering node held at most 100 sockets, not 1,000. The time probably goes to decoding 1,000 reports and encoding them again, in uncompiled code on a busy core; it was not profiled |
| `tutti shell` took 10.2 s under load, against 3.5 s in run 3 | The driver connects to all 1,000 nodes. Its machine also ran a recorder, and the rack had just restarted |
| 33,500 timeouts while the partition was being applied | The isolated rack counted 41,000 timeouts and 2.3 million `Unavailable` in 30 s, as its links failed one by one. Clients saw none of the latter: drivers retried them on the other racks |
| All generators stalled for about a second, 30 s into the fault run | Their own send delay rose while the nodes' CPU use fell. The cause was not found. 12 generators dropped 100,690 requests unsent |

## Zolt's rate on 30 nodes of 8 cores, at about commit a8c94aa

30 machines with an 8 GiB heap served 1.1 million operations/s from 15 sliced generators with Zipf keys, while a rack lost power for 100 s.
No answer was wrong. **p99 misses its target**: the network's own round trip exceeds 5 ms under this load.

| | Healthy | Rack down | Rack returning |
|---|---|---|---|
| Read p50; p99, median generator, ms | 23; 65 | 22; 60 to 67 | 26; 67 to 73 |
| Cores per node: mean; busiest | 1.9; 2.5 | 2.2; 2.7 | 1.9 to 2.3; 2.7 |
| Errors | 0 | 7,124 in flight at the dead rack, 1 timeout | 60 `Overloaded` |

The rate held through the rack's power loss, and the
latency was the network's: a bare TCP connect took 3 ms idle and 6 to 7 ms under the load, with a p99 of 18 ms, and a QUORUM request
needs two round trips in a row through queues that carry its whole batch. Reads were as slow as writes, and the nodes used a quarter of
their cores. The 5 ms limit cannot be met or refuted there, so 150 nodes were not run.

- `tutti verify` reported four differences while the load ran, and none a minute later. The two that were kept are in a generator's hot partitions,
  which at 20 ms per request probably always have a write in flight, so that no recheck finds the copies equal. See [verify.md](../design/verify.md).
- Sixty requests got `Overloaded` while the rack returned. That build took a new peer's disk for full, which may be the cause.
- The restarted JVMs took 40 s before `main`, probably to touch 8 GiB of heap on a machine whose memory had been dropped.
- In 12 of 40 warm-ups the audit stopped a scratch node's loop while its storage closed.

## What clients saw in runs 7 to 9

- **Power loss.** Requests in flight on the dead rack's connections fail: 13,600 at 1,000 nodes and 1.3 million operations/s,
  and 80 more reached the driver's timeout. When the rack returns, no QUORUM request fails, and the survivors' mean socket count
  returns to its earlier level.
- **Partition.** Requests that a driver sends across the partition wait for its own timeout. Both sides serve ONE. The
  isolated rack times QUORUM out for [about two seconds](../../docs/internals/metadata.md#liveness), and then answers `Unavailable`. At 1,000
  nodes the partition took over 20 s to reach all machines; clients could still reach the isolated nodes then, and got
  33,500 timeouts. The other racks counted 111 timeouts, which include the recorder's requests at ALL.

All-to-all, a node had 60 client connections at 150 nodes and 12 at 30, and an operation took 4.2 packets against 3.1. The faults ran at
about half of the saturation rate, which kept two racks 85 to 90% busy. At 1,000 nodes the partition was complete for only 74 s.
