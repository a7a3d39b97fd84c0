# A Java session's schema statements timed out after a rolling restart

**Found by** a model-run test of the upgrade from b18cc03.

**Symptom.** After a restart, every schema statement of an open Java 4.19.4 session was applied, but timed out. It needs no upgrade: a schema
change followed within a second by SIGTERM of the session's control node shows it, also on b18cc03. With 3 s between them it does not.

**Cause.** The driver refreshes its schema 1 s after the latest schema event or result. If the control connection is closed at that moment,
`MetadataManager.startSchemaRequest` fails without clearing `currentSchemaRefresh`. Every later refresh waits for that one, and a schema statement
waits for its refresh. A draining node closed the control connection at once, and the driver takes a little over 1 s to open another.
ScyllaDB's fork of the driver fixed the same defect as its issue 841.

**Fix.**

- While another node serves, a draining node sends `REMOVED_NODE` for itself to Java 4.15 and later. The driver then opens its next control connection before it closes this one.
  `UP` for port 0 follows, so the driver adds the node again even if no other accepts it, and is not [left without nodes](../../design/draining.md).
- A refresh also fails in the instant in which the control node is removed. So the latest schema event is repeated 0.2 s before, which postpones any refresh past it.
- Otherwise, a node closes a Java 4 control connection only after the refresh that follows a schema event, waiting at most 2 s, and sends no further one.

**Failed attempt.** The first fix had only the last rule, and delayed each schema change result by 0.5 s while any node drained. A model-run test still blocked the refresh in 5 of 5 rounds, by a
statement of the session within 0.7 s of SIGTERM. And 13 of 40 statements exceeded the default timeout while a node stayed drained.

Moving the connection of Java 4.9 made it replace its control connection every second from then on, so versions before 4.15 have only the last rule.

**Rejected.** A `Void` result starts no refresh, but leaves the session's metadata outdated when the statement returns.

**Cost.** A schema statement that overlaps the move takes up to 0.2 s longer, plus the time to connect.

**Still open.** No server can keep the connection through a crash, a network fault or the stop of the last node, and no message clears the driver's state. A b18cc03 node that is stopped
for its upgrade still closes the connection at once. Before 4.15, the session's own statement in the first second of a drain can still block it. A new session works.

**Tests.** In `TopologyEventTest`: `movesJavaControlConnectionAndPostponesTheSchemaRefreshBeforeClosing` and the six before it. `DriverKnownIssuesTest` shows the open case.
