# A failing source kept cancelling the pulls from a slow one

**Found by** a model-run review of the [cancellation of slow pulls](slow-source-holds-catch-up.md), and reproduced in the simulator. No release had it.

**How it showed.** One survivor answered each request for a page after 300 ms, and the other with an error at once. After 120 s, 8 ranges of the returning node were still not ready.

**Cause.** `BacklogPolicy` judged a source only by its response time, so the failing one counted as faster. Each pull from the slow one was cancelled after 4 s, and began again from its start.

**Fix.** A peer whose last pull of a backlog failed is no faster source, so no pull is cancelled or postponed for it. It is still pulled as before, and a success ends the mark.
Counting a failure as slowness would not suffice: a running pull overwrites that mark, so a source that fails late in each pull would still cancel the other.

**Cost.** After a transient failure, a fast source replaces a slow one only once it has completed another pull of a backlog.

**Test.** `CatchUpCostTest.finishesPullsFromSlowSurvivorIfTheOtherOneFails`.
