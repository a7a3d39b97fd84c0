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

- [The Node.js driver cannot prepare a statement while its control node drains](../bugs/drivers/nodejs-prepare-during-drain.md). This is open.
- The Python failures are connections that a draining node of 052ba24f closed. The changelog now says so.
- The command of `tutti rolling-restart` inherited `TUTTI_CLASSPATH`. A local command that ran the old release's launcher therefore started the new release.
  An attempt to go back thus completed the upgrade, which cannot be undone. Commands that use ssh or systemd were not affected. The variable is now removed, and `RollingRestartCommandTest` checks that.
- A Node.js session that kept repeating a refused conditional write got `The types of the statement's bind variables have changed` seven times, while one node was still old.
  By the code, that is the old node's limit on futile attempts to prepare. Nothing was written, and the statement worked after the upgrade. The test at first took this for a failure, and now accepts it while an old node runs.
