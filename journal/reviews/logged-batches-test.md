# A test of logged batches and tracing

Model-made, by a tester who had not written the code. Nodes were separate processes on three shared CPUs.

## Found and fixed

- [A large batch stayed partial without any fault](../bugs/limits/large-batch-never-finished.md).
- [A backdated batch stayed partial after a short outage](../bugs/replication/backdated-batch-abandoned.md).
- [A batch appeared after the Python driver had reported `Unavailable`](../bugs/drivers/batch-log-retry.md).
- [Three faults in a snapshot's export](../bugs/snapshots/batch-export.md).

## What held

| Test | Result |
|---|---|
| 39,773 batches of list appends with TTLs over three keyspaces, at ONE, QUORUM and ALL. For 150 s, one or two of four nodes were killed, paused or cut off, and a fifth joined | None was partial, and no element was doubled. All 24,682 successes and all 116 errors of type `BATCH` appeared. None of 14,879 refused batches did |
| Three directory snapshots during that run, one continued after a failed export | Each restore had only whole batches, and every batch acknowledged before it |
| Batches of 15 MB on heaps of 512 MiB, whose coordinator was killed | Whole or absent, and no node ran out of memory |
| Traces after a promotion, a demotion, and a role's drop and re-creation, through two nodes | Only the owner and superusers saw them. The trace of `CREATE ROLE` had no password in its parameters |
| 4,680 requests in bursts of 520, nearly all traced | Each succeeded or got the documented `Overloaded` |

The first two rows ran with all fixes but that of the large batch.

## Changed tests

| Test | Verdict |
|---|---|
| `ReadWriteTest` | It lost only the refusal of the feature that now exists |
| `OutcomeTest` | It gained a case. It had none for a timeout of the batch log, and now has one |
| `SeededRun` | It gained a workload and its check. Its new draw changes what each seed runs |
| The check for open ballots | As strict: it scans the same tables, and accepts no cell |

## Open leads

- A replay starts at the first mutation and stops at the first refusal. Under lasting overload, a large batch may need many replays, and each rewrites the entry.
- One replay can abandon an entry at half the grace period while another marks it as started. That was later [reproduced and fixed](../bugs/replication/batch-abandoned-while-started.md).
- Lowering `gc_grace_seconds` or ending `import_mode` can make a table refuse the mutations of an unfinished batch. That was later [reproduced and fixed](../bugs/replication/lowered-grace-leaves-batch-partial.md).
- A snapshot lacks tables that were created after it began, and so their part of a batch.
- An abandoned entry causes the warning of a partial batch even if nothing was written.
- Not run: full disks, a rolling upgrade, concurrent snapshots, keyspaces of different replication factors under faults, and the rescan of ballots on real nodes.
