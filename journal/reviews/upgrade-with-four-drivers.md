# A rolling upgrade from 052ba24f with open sessions of four drivers

A model that wrote none of the code tested 7ba23d08 as separate processes on five shared processors. It followed the changelog and [the upgrade page](../../docs/operate/upgrade.md).
It found no lost write and no wrong answer. It found one open bug that fails requests, and one fault of `tutti rolling-restart`.

## Method

1. Three nodes of 052ba24f get 9,000 writes and 500 range deletions, with collections, static columns and TTLs. These end up in compacted files, flushed files and the log. A snapshot is taken.
2. The Java, Python, Node.js and Go drivers each open two sessions, with the manual's settings. One retries idempotent statements, and the other retries nothing. All stay open to the end.
3. Each session inserts and deletes unique rows, and reads back registers with skewed keys, by prepared statements at QUORUM. All sessions together send about 1,500 requests/s.
   Each also uses a new statement text five times per second.
4. Twice per second, each session tries a conditional write, a logged batch, and tables with a counter and a list. None may succeed before the last node has started with the new release.
5. `tutti rolling-restart` switches the nodes. The same sessions then create those tables and use all four features, and each result is checked. A second rolling restart follows under that load.
6. A scan checks every acknowledged write and delete, every refused write, and the old rows with their timestamps. It and `tutti verify` run before and after `tutti compact`. The old snapshot is restored and compared.

## Results

| Failed requests | Upgrade, plain | Upgrade, TLS and passwords | Restart, plain | Restart, TLS and passwords |
|---|---|---|---|---|
| Java, both sessions | 0 of 29,810 | 0 of 30,974 | 0 of 39,003 | 0 of 36,889 |
| Python with retries | 0 of 13,004 | 0 of 13,987 | 0 of 17,267 | 0 of 16,105 |
| Python without retries | 1 of 13,030 | 2 of 13,979 | 0 of 17,350 | 0 of 16,178 |
| Node.js, both sessions | 0 of 30,191 | 0 of 32,276 | 0 of 40,028 | 0 of 38,346 |
| Go, both sessions | 0 of 30,851 | 0 of 34,554 | 0 of 39,402 | 0 of 40,923 |
| First uses of a statement, Node.js | Not sent | **12 of 724** | Not sent | **9 of 763** |
| First uses of a statement, the other drivers | Not sent | 0 of 2,155 | Not sent | 0 of 2,266 |

Both runs kept all of about 93,000 rows, 10,000 deletes, 4,000 batches and 4,000 conditional writes. None of about 3,000 refused keys appeared, and the other checks of step 6 passed.
Old nodes refused each feature as unsupported, and new nodes named the unfinished upgrade.

## Findings

- [The Node.js driver cannot prepare a statement while its control node drains](../bugs/drivers/nodejs-prepare-during-drain.md). It has since been fixed.
- The Python failures are connections that a draining node of 052ba24f closed. The changelog now says so.
- The command of `tutti rolling-restart` inherited `TUTTI_CLASSPATH`. A local command that ran the old release's launcher therefore started the new release.
  An attempt to go back thus completed the upgrade, which cannot be undone. Commands that use ssh or systemd were not affected. The variable is now removed, and `RollingRestartCommandTest` checks that.
- A Node.js session that kept repeating a refused conditional write got `The types of the statement's bind variables have changed` seven times, while one node was still old.
  By the code, that is the old node's limit on futile attempts to prepare. Nothing was written, and the statement worked after the upgrade. The test at first took this for a failure, and now accepts it while an old node runs.
- In two longer runs, 1 and 2 Node.js requests of the ordinary load also got `No connection available`. The new statement texts had overflowed the driver's cache of 500, so those were first uses again.
  In one of these runs, the driver logged its first eviction in the same second. With a larger `maxPrepared`, a run on 36f7eb25 failed only first uses, 9 of 663 in the restart.

## Going back

One run held the cluster at protocol version 4 with `cluster.max_protocol_version`, switched all nodes, and compacted. It then switched all nodes back to 052ba24f, and upgraded again.
The sessions stayed open, no feature succeeded early, and all data checks passed with 154,399 rows.
After going back, the Node.js driver reported the refusal of a conditional write ten times as `NoHostAvailableError`, because it held an id that the old nodes cannot prepare.

## Logged batches in snapshots and under overload

These runs tried to break 4260cf49 and 4c337203. Five nodes took logged batches over two keyspaces, with inserts, overwrites and deletes, while one node at a time was killed or paused.
Two series of snapshots overlapped. Each snapshot of one series was killed at its first line of output, and resumed later.
Every snapshot was restored. The check looked for partial batches, and for missing ones that were acknowledged before the snapshot began.

| `requests.max_in_flight_count` | Partitions per batch | Acknowledged | Replays | Restored snapshots | Partial or missing batches |
|---|---|---|---|---|---|
| The default | 9 | 22,957 | 3 | 10 | 0 |
| 128 | 33 | 14,628 | 118 | 5 | 0 |
| 40 | 33 | 6,203 | 3,091 | 3 | 0 |
| The default, with unlogged batches as a control | 9 | 4,104 | 0 | 3 | 1,238 in the snapshot that was taken under load |

No batch was overdue 9 s after the load had ended. Under the limit of 40, `tutti restore` failed with an error that names the limit, so that run was repeated with the limit lifted for the restores.
No run compared the replay time with that before 4c337203.

## Review of three changed checks

| Change | Verdict |
|---|---|
| The search of `PartitionChecker` in 92c05eae | Equivalent. Both searches stop only where the running maximum rules out every earlier atom. History indexes are unique, so a write that ended before a read also began before it. Atoms of equal precedence give the same bound |
| `TuttiServerTest` in 1cfaeaaf | As strict for the reloading of passwords. It still requires that the old password is accepted first and refused later. It no longer requires that the very first response names the seed, which nothing promises |
| `DriverTest.exampleLosesNoEdit` since 54c58fbd | As strict for the edits that the example makes, and it also checks three plays. The resume position still identifies its device. The example no longer renames an entry during a move, so that case is no longer covered |

## Not tested

Systemd and ssh, `--by-rack` during an upgrade, faults during an upgrade, and snapshots in a bucket. Clock steps between two overlapping snapshots were not tried either; the deletion of finished batches relies on later retentions expiring later.
