# An old Node.js id makes an unrelated PREPARE fail (open)

**Found by** a model-run test of drivers across an upgrade.

**How it shows.** A session prepared a statement on b18cc03, and its table was dropped. After each execution on an upgraded node, the next new statement waits 2 s and gets "The types of the
statement's bind variables have changed". Nothing is lost, and restarting the client ends it.

**Cause.** The old id has no text checksum, so only a `PREPARE` that yields its key is known to belong to it, and one that fails to compile yields none.

**Why it stays.** Letting any failed `PREPARE` settle the id was considered and not built. If that one was unrelated, the id's own would pass the guard, and the driver would
[encode by the wrong types](bug-nodejs-wrong-variable-types.md).

**Test.** `CqlKnownIssuesTest.preparesForNodeJsAfterOldIdOfDroppedTable`, an expected failure.
