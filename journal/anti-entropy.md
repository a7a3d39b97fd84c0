# Anti-entropy rounds and transfers

**Problem.** Copies must converge within seconds at a cost that follows change, and purging and readiness must be able
to rely on the result. The starting design had one durable watermark per pair and range, a symmetric round, and sums per
second of stamp. It had been modelled for one cell, without crashes or ring changes. The result is described in
`docs/convergence.md`.

## Choices

| Starting design | Built | Why |
|---|---|---|
| One symmetric round per pair | Two independent directions; the responder only reads memory | No two-sided commit, no initiator election, and one pull serves repair, read repair, fills and the audit |
| Sums per second over `(W, F]` | A running total per range; the puller stores the difference to its peer's | A window of hours needs no more memory than one of seconds: 24 sealed buckets per keyspace |
| Durable pair watermarks | Only the complete stamp and the range watermark are durable | A restart loses the totals and forces a scan anyway. The state is a few runs per keyspace |
| Drop late repair atoms on arrival | The receiver names the lower bound, and pins purging while it pulls | Rows arrive only as responses. Dropping on arrival misses a file that is staged before a purge and committed after it |
| A Merkle tree over the window | Leaves per page, then row hashes for the leaves that differ | One round trip per page and constant memory. 20 missing rows of 2,000 cost under 4,000 digest bytes (`TransferTest`) |
| A separate snapshot protocol | A pull with no lower bound, which adopts the source's complete stamp | The same rule lets a backlog come from one peer |

## Counterexamples found by reasoning

1. **The pair watermark does not bound read repair.** X and Y are synced to 100 while Z, cut off, holds `b` at stamp 95.
   Z returns and X imports `b`. A read of X and Y repairs Y above 100, sends nothing, and returns `b` from a minority.
   The same gap can expose half a write. The source now changes a token per peer on each third-party import, and the
   pair watermark applies only while the token is unchanged.
2. **One round after a restart is not enough.** X acknowledges `w`, is rolled back, restarts and syncs with Y. Then `w`
   reaches Y, the client gets its majority, and X and Z do not have it. Confirmation now needs the peers' seals to pass
   the start time plus the clock offset. That costs about 4 s per restart.
3. **An atom can lose its origin.** X admits `b`, Y imports it, and X's disk is lost. No replica's totals contain `b`, so
   Z never pulls it. Progress over a link now counts only while the peer is known to be intact, and the end of a
   rebuild, like a change of replicas, makes every peer scan again.
4. **A new member can admit what no round looks for.** Its seal may be below the others' complete stamps. It now seals at
   a current replica's seal and discards up to there. It may have acknowledged some of that, so the fill must reach the
   same stamp at its sources.
5. **A rebuild can race with a purge.** A peer that still caches the old complete stamp of the rebuilding replica can
   purge a tombstone that the snapshot did not have. Every pull and round now checks the peer's watermark against the
   receiver's complete stamp, which also detects a rollback without a witness.
6. **Two wrong clocks drag a pair's seal.** "The lower of the two clocks" is a year ahead if both are. The seal now
   follows the monotonic clock.
7. **A changed grace period is not adopted everywhere at once.** Either direction let a write slip under a purged
   tombstone; hence the fence and the floor in `PurgeRules`.
8. **A rebuild could restart forever.** It discarded up to the first peer's watermark, and a second peer's slightly
   higher one then looked like another loss. It now keeps the highest that it has seen.

## Bugs found by running

| Found by | Bug | Fix |
|---|---|---|
| Simulator: "a former owner keeps data" | A transfer committed its file after the range had moved away and been discarded | Running imports are counted per range, beyond the life of the replica, and cleanup waits for them |
| `ReadinessTest` | An idle peer witnessed a writing shard only every 4 s, so a rollback of that length went unnoticed | Round requests carry the position too |
| Debug log of a real cluster | Totals started at random values, so all six pairs of a new keyspace scanned its first 900,000 rows, for 23 s | Copies that have been empty since the keyspace was created start at zero |
