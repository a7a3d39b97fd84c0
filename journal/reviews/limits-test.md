# Test of full disks, large frames, range tombstones and rolling restarts

A model that wrote none of this code tested commit bcfbf415 on real processes, on three shared processors. This report is model-made.
It found no lost data and no wrong answer, and [one loss of availability](../bugs/limits/stalled-peer-frames.md), which is fixed.

## What held

Each scenario ran once.

| Scenario | Result |
|---|---|
| All three replicas reboot, two with full disks. One of those missed writes and deletes | Reads and scans at QUORUM were right once all were up, and refused while one was down |
| The same, and the other full disk is a block image from before those writes | No wrong answer. Most reads were refused until space returned |
| 1,300 overlapping range tombstones with bounds of 60 KB in each of two partitions, while replicas take turns being down | 560 slices matched a model, in both orders, paged and unpaged |
| One coordinator is paused while it sends writes of 12 or 15 MiB, 17 times | No small write failed on the other nodes |
| A rack sends writes of 15 MiB over 200 Mbit/s, with the fix | No small write failed on the other nodes |
| `LIMIT` 1 to 1,000 with four page sizes, behind 9,000 deleted partitions | The right rows |
| `COPY FROM` of 90 generated files with odd quotes, backslashes and formulas, in six column types | The same rows as 052ba24f, and as many refusals for ambiguity |
| `tutti rolling-restart` with asynchronous reboots: three nodes, and six with `--by-rack --pause 0s` | 79,000 pairs of a read and a write from the Python driver, with no error and no stale read |

## Changed tests

| Test | Verdict |
|---|---|
| `replacesFileThatOutgrowsStandbyFiles` | Its replacement stores the large file first, so it is less strict. The original still fails. It is restored as a known issue |
| `freesSpaceOfDeletesWithinLargePartitionOnFullDisk` | It now fills the disk gradually, so it is less strict. The original still fails. It is restored as the known issue `freesSpaceWithinLargePartitionAfterOtherProgramFillsDisk` |
| `LargeReadTest.learnsFromRefusalThatRangeTombstonesAreRepaired` | It expected one complete result, but the replicas now return a part with a boundary instead of a refusal. Its successor resumes there, and requires the row and no further boundary. Replicas of 052ba24f still refuse, so the coordinator's retry stays |
| `reservesMemtableThatScanRetains`, `reservesLargeMessageFromPeer`, `readsKeyUnderManyUnrepairedRangeTombstones` | Their successors are as strict |

## Open leads

- Not run on real nodes: a read of all replicas beside a move, a learner or an exclusion; a large response across an exclusion; growing standby files; the reserve for large partitions.
- The client port stayed closed only during short catch-ups here. The limit of two minutes was not reached.
- A sender that is slow but never stalls keeps its reservation, so its frames can still delay other connections.
- `rolling-restart` does not drain a node whose report is late. If the command returns before that node stops, the step can end before the restart.
- The reserve for a large partition applies at once after an upgrade, so a disk with such a partition can become full without a write.
