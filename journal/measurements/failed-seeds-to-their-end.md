# The failed seeds of the last sweep, run to their final checks

In [that sweep](final-sweep.md), 25 seeds missed the limit of a recovery, and eight were never run further. Two [earlier seeds](../reviews/simulator-findings.md) had ended with "the ring is changing".
**None of them loses data or gives a wrong answer.**

Each ran again on the commit on which it had failed. A patch printed the time at which that commit's limit passed, and let the step go on for up to two virtual hours.
Nine seeds had not been written down. They were found by repeating the sweeps of 55efc17b and a23202a1 for the layouts with disks of 20 ms. That of 55efc17b was stopped once they were found.

| Commit | Default profile | `OLD_DISKS` |
|---|---|---|
| 43e0032d | 72302881: 269, 270 | 72203124: 304, 411 |
| 382ff033 | | 72204533: 181, 273 |
| 54c58fbd | 80000123: 306, 328; 80003841: 377, 464; 80005929: 442, 593; 80012805: 414, 487 | 80004890: 279, 402; 80008540: 570, 863; 80008996: 459, 483 |
| 55efc17b | 81000250: 333, 334; 81000308: 289, 418; 81000546: 290, 318 | 81101885: 429, 626 |
| a23202a1 | 81201068: 257, 274; 81202212: 683, 1,399; 81204059: 261, 294; 81205233: 957, 972 | 81300263: 538, 1,067; 81303073: 317, 419; 81303923: 383, 544 |
| 7a215d0a | 81603441: 180, 1,560; 81604718: 574, 800; 81607044: 180, 227 | 81700045: 430, 719; 81700924: 273, 287; 81702673: 354, 396 |

Each seed has the limit and the duration of its slow step, in virtual seconds. All of them then passed every check.
The repetition found one more seed on 55efc17b than the sweep had counted. It may have been running when that sweep moved on.

The other two seeds are real stalls, which did not end in two hours. They pass every check on their commits with only the fix applied, although the fix can change a run's course:

| Seed | Commit | Fix |
|---|---|---|
| 81001560 | 55efc17b | 5ad5f3b8: [a node left before any member knew of it](../bugs/membership/departure-known-only-to-leaver.md) |
| 81602332 | 7a215d0a | ed19ab5c: [hidden blocks started a second rebuild](../bugs/disk-faults/hidden-partition-rebuilds-again.md) |
