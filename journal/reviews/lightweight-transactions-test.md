# Test of lightweight transactions and forwarding

A model-made test of cb80ba5d on real processes, repeated after its fixes. The clients recorded every request and response.
A separate checker looked for two winners, stale results, visible refused writes, and timed-out writes that appeared after a `SERIAL` read had missed them.

## Finds

| Find | Runs that showed it | State |
|---|---|---|
| [A `SERIAL` read missed a lease after a jump of both clocks](../bugs/clocks/serial-read-after-clock-jump.md) | 2 of 2 with reads through that node; not without the jump | Fixed |
| [Steady expiries starved conditional statements](../bugs/cql/steady-expiry-starves-conditions.md) | All 8 conditional statements of one run; none with a long TTL | Fixed |

## What held

| Test | Result |
|---|---|
| Hot, fresh and old keys, beside plain writes, with a grace period of 5 s, on 3 to 5 nodes. Kills, pauses, one-way partitions, reboots of all nodes, isolation beyond the grace period, old disks, replacements, an exclusion, a join, a decommission, and changed replication factors | No violation in 238,361 operations. 143,483 of them ran after the fixes, with expiring values in the rows |
| Leases while one wall clock stepped by 0.9 to 30 s, after the fixes | 161 grants with a TTL of 5 s were at least 3.86 s apart. None of 38,044 reads revived a lease |
| A rolling upgrade from 052ba24f under claims; then a snapshot, `DROP` and restore | Refused until the upgrade ended, and then one winner per key |
| `TRUNCATE` and column changes under claims; values of up to 16 MiB; paging at `SERIAL` | No wrong result |
| Spring Data Cassandra 4.4.5 with `@Version`, `ifNotExists` and `ifExists`, from six threads | All 120 updates kept, and one winner for each of 20 claims |

Seed 93100283 of `OLD_DISKS` had endless writes. They were the promises of a partition that waited for the watermark: 1,808 in its last two minutes.
The build that failed passes that seed with only dc8c1c4d added.

`ReplicaEligibility.canVote` now has a safeguards entry. The replica's read check refuses the same vote, so the entry removes both. `canVote` holds without the other.

## Changed tests

No existing fault test was weakened. The removed assertions expected the refusal of `IF`. One new test's check of list order became stricter.

## Open leads

- A forwarded write takes 4 s to fail when its replica is killed. An earlier answer would break the promise that a later `SERIAL` read shows the outcome.
- No `WriteTimeout` occurred without a fault. A stall of 250 ms can explain the one that was reported: a second replica then proposes, and preempts an accept.
- A scan at `SERIAL` is read at QUORUM, as documented. It was not compared with Cassandra.
- A `SERIAL` read through a coordinator whose clocks have just jumped ahead can wait for its deadline, although it could be refused at once.
- The random workload runs the code for expiries, but only scripted scenarios check when a value expires.
- Not tried on real processes: full or corrupt disks, removal of a node that still runs.
