# What broke at 30, 150 and 1,000 nodes

The method and the current figures are in [docs/scale.md](../docs/scale.md). All runs used separate one-core virtual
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
