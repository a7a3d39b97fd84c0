# Slow disks that had stalled once stayed hung

**Found by** a model-run test on real nodes. No release had the bug.

**How it showed.** All syncs of three nodes took 850 ms, and stalled once for 4.5 s. From 15 to 35 s afterwards, 537 of 537 increments got `Unavailable`. Without the stall, all succeeded.

**Cause.** `DiskHealth` ended a hang only after two samples, 375 ms apart, without an older sync. A disk that always syncs for more than 750 ms never gives those.

**Fix.** The hang also ends once the syncs have stayed below seven eighths of the timeout for two timeouts. The last eighth is what the sampling can miss.
A limit of half the timeout would only have moved the bug to syncs of 1.5 s.

**Cost.** None on a request's path. A busy, slow disk counts as hung for 6 s after a stall. One whose syncs all take 2.6 to 3 s can stay hung, but those exceed the default request timeout anyway.

**Test.** `DiskHealthTest`.
