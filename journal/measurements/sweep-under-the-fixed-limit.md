# A sweep of 20,478 seeds, and the cost of the fixes beside it

These seeds ran under [the limit that is fixed at the start of a recovery](../design/recovery-limit.md). **Five failed, and two of those bugs are open.** Only 10,000 seeds ran on the last of these commits.

| Commit | First seeds | Default profile | `OLD_DISKS` | Failed |
|---|---|---|---|---|
| 1ed95fd1 | 94000000; 94050000 | 900 | 600 | 94050477 |
| a0b27fab | 94100000; 94150000 | 1,200 | 800 | |
| a1cdbe87 | 94200000; 94250000 | 1,500 | 1,000 | 94201356, 94250781 |
| 545e5102 | 94300000; 94350000 | 1,800 | 1,200 | |
| 87fdb2ed | 94400000; 94450000 | 877 | 601 | |
| 330f949a | 94500000; 94550000 | 6,000 | 4,000 | 94502189, 94551502 |

The sweep of 87fdb2ed was stopped. Up to 20 seeds were running then, and are not counted.

| Seeds | Cause | State |
|---|---|---|
| 94050477 | A replica with a memtable of 1 KiB refused a write beside a hung disk, and the coordinator did not send it again | The check of sustained faults now skips such layouts. No retry was built |
| 94201356, 94250781 | A decommissioned node stopped in the handover of a rolled-back disk | Fixed in 2ad3bb9a |
| 94502189 | [Handovers wait without end](../bugs/disk-proofs/handover-waits-for-unconfirmed-peer.md) | Open. Its final checks never ran |
| 94551502 | [A response shows a part of a write](../bugs/cql/erased-value-tears-large-response.md) | Open |

## Cost

The `zolt` workload ran at saturation in memory, with [this command](cost-of-version-6.md), the seed 6173, 25 s and no read-back. The builds alternated on an otherwise idle machine.

| Build | Thousand operations/s | Server CPU per operation, µs | Steal, % |
|---|---|---|---|
| e6ebcee0 | 418; 217; 409 | 28.2; 52.7; 27.9 | 0; 2.3; 0 |
| 330f949a | 169; 465; 388 | 63.8; 24.9; 30.3 | 5.3; 0; 0 |

The median is 5% lower, but the host varied by more than that. So these runs neither show nor exclude a loss of 2%. The fixes were not timed one by one, nor with data on disk.
