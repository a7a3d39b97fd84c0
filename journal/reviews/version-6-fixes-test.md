# Tests of the fixes of protocol version 6

Models that wrote none of the code tested on real processes, on a busy machine. Three tested e44a114f, and others then tried to break each group of fixes. Each find has its file in `bugs/`.

| Subject | Finds | What held |
|---|---|---|
| e44a114f: the core | Two losses in rebuilds, a deadlock of rebuilds, dead joiners in a new keyspace | Five recorded histories with 500,000 requests under kills, partitions, clock steps and disk faults. They could not show latency, overload, security, backups or a whole rack's outage |
| e44a114f: clients | A paging state that repeats increments, abbreviated years, gocql in a drain | 25,000 statements beside Cassandra 5, 55,796 writes of four drivers under faults, the rights of 42 statements |
| e44a114f: the operator's tools | Increments lost in a restore, two losses and a wrong answer after `trust-disk`, a deadlock of replacements, a false difference, a snapshot's owner | 13 restores, and four recoveries from two lost disks |
| Counters, handovers, conditional writes | Four, all in deletes of counters; later a gap in one of their fixes | 21,267 conditional writes and 34,642 increments through an upgrade and faults |
| Lists, repetitions, scans, `rolling-restart` | Three, all caused by the fix of lists | 38,086 statements of the Python driver, 897 of them retried |
| Logged batches | A full disk that stayed full, a forgotten promise, a refusal in `import_mode`, and the old bug in a mixed cluster | 23,700 batches through an upgrade, a downgrade and another upgrade |
| Admission | A crash, and four needless refusals | 104,967 requests through a rack's kill and return |
| Rebuilds, the log, storage | A loss in a compaction, and a stalled join | 22 disk faults under load, with 38,000 checked reads |
| Hung disks | Three outages that e44a114f has too | 170,000 operations beside hanging disks, and 14 restores |
| The second fixes of counters, lists and batches | The gap after `clear-data-loss`. Errors for Node.js processes that share an `id` | 28,000 racing counter operations, 16,800 appends, 1,416 replays of lists across an upgrade |
| The second fixes of admission, and the salvage | Cold nodes refused 423 to 644 of 5,000 batches in 3 of 3 runs, and e44a114f 175 in 1 of 3. Up to 5,695 of 24,000 schema queries got `Overloaded` | 25 shapes of bursts; seven runs with two or three damaged replicas |

Most of the later finds were caused by a fix. The simulator's random seeds had found none of them.

## Replaced tests that were judged weaker

| Test | What it lost | Since then |
|---|---|---|
| `CounterScenarioTest`, the repeated append | A retry on an open connection, which hid a bug | Restored |
| `LoggedBatchTest` | The delayed mark of protocol version 5 | Restored in `BatchUpgradeTest` |
| `Scenario.passGrace` | It waited for only one node's release | It waits for every serving node's |
| `ReadConfirmationTest.mergesOverriddenReplicas` | Its safeguard, since the replicas now merge by themselves | The safeguard names a case of `IncompleteSourceTest` |
| `ResultMemoryTest`, the long queue | A check of the length, and values of 300 KiB | The check is back. The values stay at 70 KiB |
| `CompactFilesTest` | Power loss while files of version 2 are rewritten, since their writer is gone | **Open.** Only the fixtures cover those files |
| `AdditionWorkload` | Repeated appends | **Open.** It also has no distinct deletes with one timestamp, and excuses a statement that overlaps a delete |
| `NodeRemovalTest`, the large partition | The report of a partition that cannot be divided | **Open.** It worked on real nodes |
| `WithholdingRules` | It counts the grace period that the cut-off node knows, which no receiver uses | **Open.** It also lacks an excuse for withheld deletes of counters |
