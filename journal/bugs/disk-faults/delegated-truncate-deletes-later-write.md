# A delegated `TRUNCATE` deleted a write that began after its coordinator had answered

**Found by** a model-run test of [delegation](hung-disk-remainders.md), on real nodes. No release had the bug.

**How it showed.** A node whose disk hung delegated a `TRUNCATE`, lost its connection to the delegate, and answered `WriteTimeout`. The delegate went on, and deleted a later QUORUM write in 4 of 4 such trials.
The writer had no default timestamp, or a clock that was behind. A delegation around a broken link had the same gap.

**Cause.** A coordinator that executes the statement itself answers only when its intent is in force or void. A delegate could begin the intent after that answer.

**Fix.** Once the members have the intent, the delegate asks the origin whether it still waits for the outcome. If it does, the intent delays every write that begins after its answer. Otherwise the delegate ends the intent without the change.

A related mistake was found by reading. `refuseChange` looked for an earlier attempt in the stored metadata, so a node whose disk hung could answer a repeated `TRUNCATE` with `Unavailable` although the first had been applied. It now uses the planning view.

**Cost.** One more request per delegated `TRUNCATE` or `DROP`, concurrent with the survey of writes. Other requests are unchanged.

**Tests.** `keepsWriteThatBeganAfterOriginOfDelegatedTruncationAnswered` and `reportsUnknownOutcomeOfRepeatedTruncationThatCoordinatorHasNotStored` in `UnresponsiveMemberTest`.
