# Seeds, scripts and CPU after the restructuring

## Simulator

The seeds 70000000 to 70051999 ran in batches, each on the latest commit from 8df26a11 to c5668835. Of those, 10,000 used `OLD_DISKS`, and the last 6,000 ran on c5668835.
Three failed.

| Seed and commit | Failure | Cause | State |
|---|---|---|---|
| 70020781, `OLD_DISKS`, e7b9d66f | A correct client was blamed for its clock | [An uncertain peer confirmed a stale time](../reviews/client-clocks-test.md#a-later-find-of-the-simulator) | Fixed, with a scenario |
| 70038029, dbc52fa2 | A handover never ended | The fault took an old disk's epoch for an exclusion, and retired a member | The fault is corrected. The seed passes with that change alone |
| 70035967, e085456a | No convergence within 180 s | See below | [Fixed](../design/kept-pair-watermarks.md), with a scenario |

In the last seed, a node returned from a pause of 3 minutes while nodes were leaving. Its layout sends one row per page from disks that take up to 20 ms, so a pull of 1,822 rows takes 40 s.
The cutover of a move gave the ranges a new version. That aborted the pulls and reset the pair watermarks, so every replica compared the whole outage with each peer again.
With a longer timeout, as a diagnosis only, the replicas converged after 187 s and every check passed. The timeout is unchanged. The fix is to keep pair watermarks and running pulls across a change of version.

## CPU per operation

```sh
taskset -c 16-27 bin/tutti cluster bench --cpus 0-1:2-3:4-5 --heap-size 4g -- --sessions 4 --listeners 50000 --warm-up 20s --duration 20s
```

The commits ran alternately at saturation on an otherwise idle virtual machine with 32 AMD EPYC processors. No run gave a wrong answer.

| Commit | Server CPU per operation, µs | Median | 052ba24f in the same sitting | Median |
|---|---|---|---|---|
| 8df26a11, with a warm-up of 15 s | 19.3, 18.1, 18.2 | 18.2 | 18.2, 20.1, 16.8 | 18.2 |
| c5668835, with `--seed 77` | 17.1, 26.8 (1.5% steal), 20.7, 19.1 | 19.9 | 19.2, 19.9, 23.6, 20.8 | 20.4 |

No difference shows, but the spread would hide about 5%. The first 15 s after the preload cost more: 33 to 37 µs against 28 to 33.

## Size

The main source of the product grew from 96,500 to 102,800 lines. That includes new features, such as the handover, aggregates and JSON. The restructuring was expected to remove
2,000 lines, and removed none on balance. The compatibility floor and two passes of simplification removed about 1,150. The new components added about 1,700.
