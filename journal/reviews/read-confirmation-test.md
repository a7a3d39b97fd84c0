# Testing confirmed reads

Model-made, by a tester that wrote none of [the design](../design/read-confirmation.md). It found no wrong answer.

## Real processes

All runs used commit 310f2f7f. One client wrote cold partitions at ONE and QUORUM: rows with range deletions, counters and conditional
writes. Four others read them at QUORUM and ALL through every node. Each read had to return at least what earlier QUORUM reads
and writes had shown.

One node at a time was cut off, and at times linked to one peer alone. Meanwhile the other nodes were killed, paused or rebooted.
Each run ended with a read of every partition through every node, which is about half of the reads below.

| Cluster | Reads | Confirmed | Wrong |
|---|---|---|---|
| Three nodes | 30,498 | 21,441 | 0 |
| Three nodes, with four restores of an old disk | 24,976 | 22,625 | 0 |
| Three nodes upgraded from 052ba24f during a partition, with one restore; plain rows only | 29,106 | 17,856 | 0 |
| Six nodes with three replicas | 75,809 | 72,720 | 0 |
| Five nodes, whose replication factor went from 5 to 4, 3 and 4 | 36,760 | 30,546 | 0 |
| As a control, three nodes of a patched build that ignores the import tokens | 15,028 | 13,068 | 55 |

Of 25 reproduction scripts for earlier disk faults, 23 passed. The other two stopped at commands that now need `--accept-data-loss`.
Both passed with that option.

## The simulator

The simulator compared two copies only if their summaries proved them equal. That never holds for a busy partition, so only
a scenario guarded the import tokens. It now checks every atom against the bound of each other replica's summary. In an eighth of the seeds,
one node's writes also spread only by read repair.

| Build | Result |
|---|---|
| Unchanged | 340 mixed seeds, 150 with old disks and 100 with timed proofs pass |
| The import tokens are ignored | The second seed fails |
| The import tokens are added instead of hashed | 120 seeds pass, so this still relies on its scenario |

The commits for confirmations, kept pair watermarks and exclusion weakened no existing fault test.

## Not tried

- Joins, replacements, handovers, snapshot restores and changes of the shard count, on real processes under this workload.
- Reads that wait for the disk, on real processes. The code gives them the view of their summary.
- Summaries of different moments. The simulator's inspection captures all at once, so only its client reads test that.
- `tutti clear-data-loss` without `tutti repair --full`. Nothing refuses it, and by the code a read then depends on its source until the audit.
  The accepted loss gives up promise 2 for those ranges.
