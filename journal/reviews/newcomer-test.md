# Operating a cluster from the manual alone

Model-made, by a tester who had read only the README and the manual, and none of the code.

## Method

Six nodes of the release archive ran in three racks, with TLS and passwords, as processes on three processors. Prometheus 2.42
scraped them with the shipped rules. The schedule took a snapshot to SeaweedFS 4.18 once a minute. Nodes were started with
`tutti node`, so the systemd unit and the container remain untested.

The application used the Python driver 3.25 with its own role, at QUORUM and without retries. Four threads claimed handles with
`IF NOT EXISTS`, edited playlists and incremented play counts, about 160 times a second. It kept the values that each
read may return, and checked every read against them. That load is light: the run tests procedures and messages, not capacity.

## Results

None of 138,280 successful operations got a wrong answer. A final read of 33,852 playlist entries, 1,189 counters and 3,700
handles found every acknowledged write.

| Task | Result |
|---|---|
| Install, roles, monitoring | Worked as written. `promtool test rules` passed on the archive's files |
| Rolling restart by rack | Two minutes, and no failed request |
| Background role | Three exports of 40,000 rows completed. Their effect on latency was not measured |
| Busiest client, largest partition | `tutti requests` named the role and the planted partition, and the documented query returned its key |
| A node lost with its disk | Rebuilt within 25 s of `--replace`. One request got `WriteTimeout` |
| 80 KiB of a data file overwritten | Repaired without an operator in 45 s, and no request failed |
| A dropped table | Recovered with equal rows, but only through a second keyspace and CSV |
| Three of five acceptors lost with their disks | The runbook's steps worked. 861 requests failed while half of the ranges had no quorum. The loss that had to be accepted did not occur |
| Restore from the bucket into four nodes | `tutti verify` found 67,092 identical rows, and the exports of all four tables were equal. The load was stopped for this snapshot, so that the comparison is exact |

## What was fixed

| Obstacle | Change |
|---|---|
| The runbook had no entry for a dropped table. A restore of its keyspace failed at the first live table, and advised dropping that table. The detour through CSV loses timestamps and expiry times | `tutti restore --table`. The nodes already restored any list of tables, so only the command changed |
| A damaged disk raised no alert. Each rebuild ended within seconds, long before `TuttiRangesNotReady` fires | `tutti_storage_damage_total` and `TuttiDiskDamaged` |
| `tutti snapshots` said `index is missing`, and advised another prefix, for a bucket that did not exist and for one without snapshots yet | It reports the missing bucket, or `has no snapshots` |
| Without a metadata majority, `CREATE TABLE` said `1 required but only 0 alive`, and suggested `tutti remove-node`, which needs that majority too | The counts are those of the acceptors. The shell names them if fewer nodes are required than the cluster has |
| `tutti shell` sometimes logged `event executor terminated` at its exit | See below |
| Without credentials, `tutti status` did not name the option that it lacked | It names `--credentials` |
| `tutti verify` failed three times in a row after the damage, each time at another block. The epoch jumped by a million after `recover-metadata`, and snapshot warnings kept quoting the lost majority. Prometheus's user cannot read the generated files | The manual says so |

### The warning at the shell's exit

300 sessions on a healthy cluster did not log it. With one node paused, it appeared 18 times in 14 s of short sessions. The
driver stops its I/O threads and its admin threads at once. A connection attempt that is still pending then fails on an I/O
thread, which reports that to an admin thread that has ended. The driver's quiet period of 2 s hides this, and the shell had
turned it off.

A shorter quiet period would delay every command, and would only make the race rarer. Silencing the logger would hide other
errors. So the sessions now stop their I/O threads first, which needs the driver's internal API.
That alone still left two errors, now from one admin thread to the other, so the sessions also have a single admin thread.
With both changes, 48 sessions beside a paused node logged nothing.

## Open

- A node finds adjacent damaged blocks one at a time. Those 80 KiB caused 14 reports, and five abandoned compactions.
- During such a rebuild, the status once gave the reason `the watermark of ... is ahead of this disk`, which suggests an old
  image. The cause was not examined.
- A restore of 54,200 rows took about 50 s on the busy processors, and printed no progress to a pipe.
- A failed scheduled snapshot is reported once per node, each time with the whole error. After a `DROP`, its advice to
  `start again in a new directory` does not apply to a bucket.
- Without `AWS_REGION`, the error is the SDK's list of providers, of about 700 characters.
- `tutti restore --table` checks all types of the keyspace. If one was altered after the snapshot, it needs `--rename`.
