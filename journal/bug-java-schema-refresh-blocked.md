# A Java session's schema statements timed out after a rolling restart

**Found by** a model-run test of the upgrade from b18cc03.

**Symptom.** After a restart, every schema statement of an open Java 4.19.4 session was applied, but timed out. It needs no upgrade: a schema
change followed within a second by SIGTERM of the session's control node shows it, also on b18cc03. With 3 s between them it does not.

**Cause.** The driver refreshes its schema 1 s after the latest schema event or result. If the control connection is closed at that moment,
`MetadataManager.startSchemaRequest` fails without clearing `currentSchemaRefresh`. Every later refresh waits for that one, and a schema statement
waits for its refresh. A draining node closed the control connection at once, and the driver takes a little over 1 s to open another.
ScyllaDB's fork of the driver fixed the same defect as its issue 841.

**Fix.**

- After a schema event, a draining node keeps a Java 4 control connection until the driver has read `system_schema`, for at most 2 s.
  So does the close that makes Java 4.0 to 4.14 read new tokens.
- Meanwhile it sends no further schema event, which would postpone the refresh. The driver reads the whole schema on its next connection.
- While any node drains, a schema change result to Java 4 is delayed by 0.5 s, so that its refresh follows the reconnection.

**Rejected.** A `Void` result starts no refresh, but leaves the session's metadata outdated when the statement returns. A node that announces
its own removal avoids most of the gap, but [can leave a session without nodes](draining.md).

**Cost.** The session leaves a draining node up to 2 s later. While a node is draining or drained, its schema statements take 1.6 s instead of
1.1 s. On an overloaded host one took 2.3 s, which is above the driver's default timeout.

**Still open.** No server can keep the connection through a crash or a network fault. The defect also remains for a refresh that the
application requests during the reconnection, and for a schema statement in that second if the reconnection is slow or the session has a shorter
`advanced.metadata.schema.debouncer.window`, as `tutti shell` does. A b18cc03 node that is stopped for its upgrade still closes
the connection at once. A new session works.

**Tests.** In `TopologyEventTest`: `keepsJavaControlConnectionUntilTheSchemaRefreshThatFollowsAnEvent`,
`drainingNodeClosesJavaControlConnectionInsteadOfSendingAnotherSchemaEvent`, `closesEarlyJavaControlConnectionForRingChangeOnlyAfterSchemaRefresh` and
`delaysSchemaChangeResponseOnlyForJavaDriver4WhileANodeDrains`. `DriverKnownIssuesTest` shows the open case.

**Also open.** A model-run test blocked the refresh without a crash: another client changed the schema, the control node got SIGTERM, and the session sent its own schema statement within 0.7 s. No fix has been tried.
