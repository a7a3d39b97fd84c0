# One imported row makes a peer compare a whole backlog again

**Found by** the simulator, as [seeds that exceeded its limit](backlog-pulls-exceed-deadline.md#seeds-that-exceed-the-new-limit). One pull compared 3,313 rows to find one.

## Cause

An import from a third replica replaced the import token. The source then knew only that something had changed, and scanned from the receiver's complete HLC time.
While a replica is down, that is the start of the outage. One row also replaced the tokens of all 512 ranges of its pull.

## Fix

The source records, per range, the least HLC time of the atoms that it imports. It scans above `max(complete, min(pair watermark, least imported - 1))`.
Tokens are replaced as before, so reads confirm by the same rules. No message or stored record changes.

**Safety.** When a pull with token T completes, the receiver has all that the source held when it sent T. Rounds add what the source admits up to the pair watermark.
So the receiver can lack only atoms above the pair watermark, and atoms imported after T was sent. The scan covers both. The remaining cases:

| Case | Why the bound holds |
|---|---|
| An import becomes visible | `RowImporter` reports the atoms in the task that hands them to storage. A snapshot's rows and shipped files count as time 0 |
| An import runs while a pull opens | The source sends no token, and resets no bound. The receiver keeps its older token, whose bound includes that import |
| The pull fails, or its response is lost | `ImportHistory` also keeps the token of the request. Any other token falls back to the complete HLC time |
| The source restarts, rebuilds or loses a write | The history is in memory only, and `revokeImportTokens` clears it |
| The receiver keeps an older token | It equals no later token of the source, so it confirms no read. A source of the previous release treats it as a mismatch |

## Options

| Option | Verdict |
|---|---|
| Use the lower bound of the import's own scan, and parse no atom | A first pull starts at the complete HLC time, even if it brings one recent row. Each rescan would then cause the next. Not built |
| Count only atoms that the importer lacked | Needs a local read per row. A differing row can therefore still lower the bound by an old atom. Not built |

**Cost.** Four longs per link, and one pass over the atom headers of received rows.

**Tests.** Two tests of `BacklogProgressTest` were expected failures: with a backlog of 200 rows they compared 204 and 260 rows, against limits of 30 and 90.
`scansBelowPairWatermarkAfterImportOfOlderRow` fails if the import is not recorded.

A source that finds one damaged block after another had [another cause](each-damaged-block-repeats-backlog.md).
