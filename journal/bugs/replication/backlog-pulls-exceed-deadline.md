# Repeated pulls of one backlog exceed the simulator's limit

**Found by** the simulator: seed 72301543 on 43e0032d fails with `no progress: convergence lags`. The seed still fails.

**How it showed.** One of three nodes had a stalled disk for 282 s under load. The layout has pages of 512 bytes and disk accesses of up to 20 ms.
Range 1 then had 6,283 rows to compare, and one pull of it took about 42 s. `ProgressDeadline` ended the wait after 233 s, during the last such pull.
With a longer limit, for diagnosis only, the cluster converged after 261 s and passed every later check.

**Cause.** Convergence is slow, and does not stall. A replica pulls the backlog from each peer in turn, and then compares all of it again.
The stalled node's four pulls of range 1 received 6,103, 561, 82 and 0 rows. `ProgressDeadline` allows three minutes and one disk access per page, whatever the number of pulls.
The trace suggests that the repetition comes from imports: an import from a third replica voids a pair watermark, in `PullResponder.chooseMinHlcTime`.

The failure's message also shows `the source's ranges changed during the transfer`. That ended one pull after about a second, and is not the cause.

**Proposed fix.** Avoid comparing a backlog again after an import. The limit is unchanged.

**Test.** Only the seed.
