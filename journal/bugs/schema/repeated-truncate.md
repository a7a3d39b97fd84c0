# One TRUNCATE of the Python driver took effect twice

**Found by** a model-run review of the drivers' retry policies; a model-run test of replication reproduced it.

**Symptom.** A truncation that was decided but not confirmed got `TruncateError`. The driver repeated it, and 68 of 68 QUORUM writes made in between were deleted.

**Cause.** The driver repeats any statement after that error, after `ServerError` and after a broken connection, and each attempt was a new truncation.

**Fix.** The error is now `WriteTimeout`, which is not repeated. For the other two cases, the metadata keeps the client timestamps of the last 256
truncations for 10 minutes. A request with the same table and timestamp is not applied. It gets `WriteTimeout` and not success, since a client with a fixed
timestamp may have meant a second truncation.

A model-run test of the fix reused a timestamp after those 10 minutes, and lost 50 of 50 writes at ONE. The preview of the change had no time, took it for a repeat, and so skipped the check for silent
members and the intent. It now uses the wall clock (`InterruptedChangeTest.requiresAllMembersForTruncateThatReusesExpiredTimestamp`).

**Cost.** Such a client can truncate a table only once in 10 minutes. Repeats are recognized only from protocol version 4, and only with client timestamps, which are the drivers' default.

**Tests.** `SilentMemberTest.appliesATruncationOnlyOnceIfADriverRepeatsItsRequest`, `withTheSettingReportsNoSuccessWhileAQuorumLacksTheChange`.
