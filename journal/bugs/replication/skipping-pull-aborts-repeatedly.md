# A pull that skipped equal times was aborted repeatedly

**Found by** a model-run test of a catch-up on real nodes, while the link between the two survivors was reset every 2.5 s. It is a regression of 90481aa02.

**How it showed.** The returning node's pulls failed 37 to 49 times with "has imported atoms at an HLC time that the scan skips". It received up to 65,000 rows for a backlog of 12,000,
and needed 105 s in the one run of three that was not stopped. e44a114f needed 25 and 46 s. No data was lost.

**Cause.** A range keeps only its latest 16 intervals of counted times. Each further import or merged hint dropped the earliest one, although it had no new atom.
A running scan was checked against that truncated set, so it failed. The next attempt skipped the earliest remaining interval, and failed at the next hint.

**Fix.** `RangeTotal` keeps the times that each peer's latest scan skips, and forgets them only when an uncounted atom may lie in them. Every uncounted atom still passes through
`recordUncountedAtoms`, so a scan fails for the same atoms as before. The test's catch-up took 25 s with no aborted pull, in three runs with the resets and one without.

**Rejected.** Repeating a failed pull without skipped times is safe too. But it leaves the false failure, and the repeat's cost [grows with the writes since the return](../../design/catch-up-under-ingest.md).
An atom that does arrive at a skipped time therefore still fails the pull, and the next one skips the remaining times.

**Cost.** A range that has served such a scan keeps a small map, with at most 31 intervals per peer. They stay after the scan, until the peer's next such scan or an uncounted atom among them.
An import or a merged hint is compared with them. Plain reads and writes do no more work. No message changed.

**Tests.** `SkippedTimesTest.failsNoPullWhileSourceAdmitsHintsAtLaterTimes` fails without the fix. `RangeTotalTest` checks that an atom in a dropped interval still invalidates the scan.
