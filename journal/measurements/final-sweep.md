# A sweep of 50,595 seeds

The goal was 100,000 new seeds without a failure. **It is missed.** A seed costs [about 1.6 s of CPU](simulator-cpu.md), and the machine also ran other tests.
No seed gave a wrong answer, but 25 missed the time limit of a recovery. The sweep moved to a new commit after each group of fixes.

| Commit | First seeds | Default profile | `OLD_DISKS` | Failed |
|---|---|---|---|---|
| 54c58fbd | 80000000 | 10,000 | 4,000 | 7 |
| 55efc17b | 81000000; 81100000 | 2,859 | 2,395 | 4 |
| a23202a1 | 81200000; 81300000 | 6,124 | 4,964 | 7 |
| 4203bb37 | 81400000; 81500000 | 370 | 336 | 0 |
| 7a215d0a, which replaced the limit | 81600000; 81700000 | 7,922 | 6,842 | 7 |
| ed19ab5c, the last change of the product | 81800000; 81900000 | 2,611 | 2,172 | 0 |

Up to 28 seeds were running at each change of the commit. They are not counted, and slow seeds are likelier than others to be among them.

| Failed seeds | Cause | State |
|---|---|---|
| 81001560 | [A node left before any member knew of it](../bugs/membership/departure-known-only-to-leaver.md) | Fixed |
| 81602332 | [A read of hidden blocks started a second rebuild](../bugs/disk-faults/hidden-partition-rebuilds-again.md) | Fixed |
| Nine before 7a215d0a | [Slow pulls](../bugs/replication/backlog-pulls-exceed-deadline.md), for which the limit allowed only one pass | They passed all checks under the new limit, two of them under its draft |
| Six on 7a215d0a | [Slow or repeated pulls, and three faults of the new limit](../bugs/replication/backlog-pulls-exceed-deadline.md#seeds-that-exceed-the-new-limit) | Open. They pass all checks without the limit |
| 81101885, and the seven on a23202a1 | Probably slow pulls: each trace has a long pull that ends in its last 16 s | They [pass their final checks](failed-seeds-to-their-end.md) without the limit |

The new limit [is weaker against slow and repeated pulls](../reviews/late-fixes-test.md#test-edits) than both earlier ones.

## Reproductions of earlier bugs

The 111 scripts that reproduce earlier bugs on real processes ran beside the sweep. On 8ad9e109, 106 passed, and on ed19ab5c, 104.

| Scripts | Result on ed19ab5c |
|---|---|
| Five that follow an earlier manual or omit a new option | They fail on both commits. Their adapted copies pass. That of the migration guide is weaker in two of three cases, since the guide now stops late writes before the scan |
| A catch-up over 90 million deleted rows, limited to 150 s | It failed at a load average near 85, and had taken 145 s on 8ad9e109 under similar load. Without the sweep it took 41 s. While it scans, `tutti status` reports "stalled" |
| A snapshot of a shared, damaged file | The script did not get the file layout that it needs. It passed in one further run |
