# An old Node.js id makes an unrelated PREPARE fail

**Found by** a model-run test of drivers across an upgrade.

**How it showed.** A session prepared a statement on b18cc03, and its table was dropped. After each execution on an upgraded node, the next new statement waited 2 s and got "The types of the
statement's bind variables have changed". Nothing is lost, and restarting the client ends it.

**Cause.** The old id has no text checksum, so only a `PREPARE` that yields its key is known to belong to it, and one that fails to compile yields none.

**First fix.** The driver sends its `PREPARE` as soon as it reads `Unprepared`. Once it reuses the stream id of a later request, it has read that response too, so no further `PREPARE` belongs to the id.
A `PREPARE` that was sent within that round trip still failed.

**Rejected.** Letting any failed `PREPARE` settle the id. If that one was unrelated, the id's own would pass the guard, and the driver would [encode by the wrong types](nodejs-wrong-variable-types.md).

**Fix.** Rolling upgrades now start at 052ba24f, whose ids have the checksum. An id without one gets `Invalid` instead of `Unprepared`, so no `PREPARE` has to be matched with it.

**Cost.** A Node.js client that has run since before the upgrade to 052ba24f needs a restart.

**Tests.** In `DriverSchemaChangeTest`: `preparesForNodeJsConcurrentlyWithIdOfDroppedTable` and `refusesANodeJsIdWithoutATextChecksumWithoutARetry`.
