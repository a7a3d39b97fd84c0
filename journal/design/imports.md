# Imports with original timestamps

## Problem

A table older than its grace period refuses timestamps older than that period, because their deletes may be purged. The guide told
users to guess a long enough `gc_grace_seconds`. A late import then failed for good, and a table with a short period could not
import at all.

## Options

| Option | Result |
|---|---|
| Accept old timestamps on request, as Cassandra does | The copy of a row that was deleted and purged during the import brings it back |
| A rule of its own: a flag that compaction and replicas check | Needs a second fence and floor for replicas that adopt it at different times |
| Admit everything if no replica has actually purged | Needs a durable record from every replica that ever existed, and under live deletes the answer is no anyway |
| **`import_mode`: an endless grace period** | Turning it on raises the period, and turning it off lowers it. The floor and the fence already make both safe. Chosen |

So a table that has outlived its period keeps refusing what it refused, with the cause, until a `TRUNCATE`. The cost is disk space,
which is why status, a metric and an alert show the option.

One guess was wrong: that an `ALTER` within the first period admits everything on every replica. A node that misses it and restarts
after the period seals once by the old policy, and its floor then refuses old timestamps for good. It cannot tell locally that its
peers had stopped purging in time. The import still succeeds at QUORUM and converges, so the floor was left as it is, and the guide
sets the option at creation.

## Runs

`ImportModeTest` covers deletes and expiry many periods before the import, a replica that misses the end, and the refusal.

The guide ran from one node of Cassandra 5.0.9 to three of Tutti, through the Python driver at QUORUM, with `gc_grace_seconds = 0`.

| | |
|---|---|
| Schema | Cassandra's `DESCRIBE` output: a user-defined type as clustering key, cell and set element; a map; a static column |
| Data | 12,000 rows, 400 days old, some with TTLs and some without cells; 92,298 copied cells and keys |
| Live | 5,673 inserts, updates, and cell, row, range and partition deletes. The copy was written 45 s after its scan, following a full compaction; one node was killed and restarted during it |
| Result | All 9,250 remaining rows had equal values and timestamps, before and after the option was turned off and the 5,017 tombstones of one node were purged |

The earlier guide copied cells with `INSERT`, which leaves a row marker where Cassandra may have none, and skipped rows without
cells. A marker's timestamp cannot be read; any time before the first dual write loses to every live delete, as it must.

## Size estimates

Spark's connector divides the rows' bytes in `system.size_estimates` by the share of the ring that they cover, and does not read
`table_estimates`. The rows come from the files' summaries, on demand and off the loops, so an idle table costs nothing; Cassandra
recomputes them on a timer. Memtables are left out, as in Cassandra. Spark was not run; [DSBulk's unload](csv-dialects.md#verification) was.
